package io.driftwood.simulator.check;

import io.driftwood.simulator.disk.SimulatedDisk;
import io.driftwood.simulator.world.World;
import io.driftwood.storage.Disk;
import io.driftwood.storage.DiskBudget;
import io.driftwood.storage.Quarantine;
import io.driftwood.storage.Storage;
import java.util.Objects;

/**
 * S8 and S9, for one life of one node. By the disk's own count its files never grow to more than its setting. And it never
 * accepts so much that the setting has to stop a write of its log or of a checkpoint.
 */
public final class DiskBoundCheck {
    private final World world;
    private final String machine;
    private final Storage storage;
    private final SimulatedDisk disk;
    private final long limitBytes;

    /** A node may start with more, if a copy was set aside in an earlier life. */
    private final long startBytes;

    private long setAsideBytes;
    private long lastBytes;
    private boolean wasPressed;

    public DiskBoundCheck(World world, String machine, Storage storage, SimulatedDisk disk, long limitBytes) {
        this.world = world;
        this.machine = machine;
        this.storage = storage;
        this.disk = disk;
        this.limitBytes = limitBytes;
        startBytes = disk.usedBytes();
        lastBytes = startBytes;
    }

    public void afterTurn() {
        if (limitBytes == Disk.Space.UNLIMITED_BYTES) return;
        long bytes = disk.usedBytes();
        // Writes that were allowed while a copy was set aside may land after it has been given up.
        setAsideBytes = Math.max(quarantinedBytes(), bytes > limitBytes / 2 ? setAsideBytes : 0);
        if (bytes > lastBytes && bytes > Math.max(startBytes, limitBytes + setAsideBytes))
            world.fail("a node takes more disk than it may", machine + ": " + bytes + " bytes of " + limitBytes);
        lastBytes = bytes;
        if (storage.budget().refusedWrites() > 0)
            world.fail("a node has no room to checkpoint and trim", machine + ": " + bytes + " bytes of " + limitBytes);
        boolean isPressed = storage.budget().pressure() != DiskBudget.Pressure.NONE;
        if (isPressed && !wasPressed) world.count("disks: short of room for the log");
        wasPressed = isPressed;
    }

    private long quarantinedBytes() {
        Quarantine quarantine = storage.quarantine();
        return quarantine.groups().stream()
                .flatMap(group -> Objects.requireNonNull(quarantine.of(group)).files().stream())
                .distinct()
                .mapToLong(disk::bytesOf)
                .sum();
    }
}
