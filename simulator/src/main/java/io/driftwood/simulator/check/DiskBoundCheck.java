package io.driftwood.simulator.check;

import io.driftwood.simulator.disk.SimulatedDisk;
import io.driftwood.simulator.world.World;
import io.driftwood.storage.Disk;
import io.driftwood.storage.DiskBudget;
import io.driftwood.storage.DiskPart;
import io.driftwood.storage.Quarantine;
import io.driftwood.storage.Storage;
import java.util.List;
import java.util.Objects;

/**
 * S8 and S9, for one life of one node. By the disk's own count its files never grow to more than its setting. And it never
 * accepts so much that the setting has to stop a write of its log or of a checkpoint.
 */
public final class DiskBoundCheck {
    private final World world;
    private final String machine;
    private final List<Storage> logs;
    private final SimulatedDisk disk;
    private final long limitBytes;

    /** A node may start with more, if a copy was set aside in an earlier life. */
    private final long startBytes;

    private long setAsideBytes;
    private long lastBytes;
    private boolean wasPressed;

    public DiskBoundCheck(World world, String machine, List<Storage> logs, SimulatedDisk disk, long limitBytes) {
        this.world = world;
        this.machine = machine;
        this.logs = logs;
        this.disk = disk;
        this.limitBytes = limitBytes;
        startBytes = disk.usedBytes();
        lastBytes = startBytes;
    }

    public void afterTurn() {
        if (limitBytes == Disk.Space.UNLIMITED_BYTES) return;
        long bytes = disk.usedBytes();
        long quarantinedBytes = 0;
        boolean hasRefused = false;
        boolean isPressed = false;
        for (Storage log : logs) {
            if (!log.quarantine().isEmpty()) quarantinedBytes += quarantinedBytes(log);
            hasRefused |= log.budget().refusedWrites() > 0;
            isPressed |= log.budget().pressure() != DiskBudget.Pressure.NONE;
        }
        // Writes that were allowed while a copy was set aside may land after it has been given up.
        setAsideBytes = Math.max(quarantinedBytes, bytes > limitBytes / 2 ? setAsideBytes : 0);
        if (bytes > lastBytes && bytes > Math.max(startBytes, limitBytes + setAsideBytes))
            world.fail("a node takes more disk than it may", machine + ": " + bytes + " bytes of " + limitBytes);
        lastBytes = bytes;
        if (hasRefused)
            world.fail("a node has no room to checkpoint and trim", machine + ": " + bytes + " bytes of " + limitBytes);
        if (isPressed && !wasPressed) world.count("disks: short of room for the log");
        wasPressed = isPressed;
    }

    private long quarantinedBytes(Storage storage) {
        Quarantine quarantine = storage.quarantine();
        return quarantine.groups().stream()
                .flatMap(group -> Objects.requireNonNull(quarantine.of(group)).files().stream())
                .distinct()
                .mapToLong(file -> disk.bytesOf(file + DiskPart.ending(logs.indexOf(storage))))
                .sum();
    }
}
