package io.driftwood.simulator.cluster;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.US;

import io.driftwood.collector.CollectorSettings;
import io.driftwood.directory.DirectorySettings;
import io.driftwood.replication.ReplicationSettings;
import io.driftwood.simulator.world.Dice;
import io.driftwood.storage.StorageSettings;

/**
 * The nodes' settings, and how fast their machines are.
 *
 * @param turnNs the most that a turn of a loop takes
 * @param diskNs the most that a disk operation takes
 */
public record Tuning(
        long memoryLimitBytes,
        long turnNs,
        long diskNs,
        DirectorySettings directory,
        CollectorSettings collector,
        ReplicationSettings replication,
        StorageSettings storage) {
    public static final Tuning PRODUCTION = new Tuning(
            1L << 30,
            100 * US,
            1 * MS,
            DirectorySettings.DEFAULT,
            CollectorSettings.DEFAULT,
            ReplicationSettings.DEFAULT,
            StorageSettings.SMALL);

    /** Sizes so tiny that a few hundred requests meet every bound, slice, checkpoint and copy. */
    public static Tuning draw(Dice dice) {
        var directory = new DirectorySettings(
                dice.oneOf(1, 1, 1, 1, 1, 2),
                1L << 30,
                250 * MS,
                dice.oneOf(1000, 1500, 3000, 30_000) * MS,
                600_000,
                DirectorySettings.DEFAULT.programsPerToken());
        var collector = new CollectorSettings(
                dice.oneOf(1, 1, 2, 8, 8192),
                dice.oneOf(60, 100, 200) * MS,
                dice.oneOf(500, 700, 1000, 4000) * MS,
                dice.oneOf(100, 200, 400) * MS,
                dice.oneOf(5, 42),
                dice.oneOf(1, 4, 20),
                dice.oneOf(10, 1 << 20, 1 << 20, 1 << 20, 1 << 20),
                dice.oneOf(2, 4, 64),
                dice.oneOf(1, 24, 24));
        ReplicationSettings usual = ReplicationSettings.DEFAULT;
        var replication = new ReplicationSettings(
                usual.heartbeatNs(),
                usual.electionNs(),
                dice.oneOf(0, 10, 10, 30) * MS,
                usual.hedgeNs(),
                dice.oneOf(300, 1000) * MS,
                dice.oneOf(1, 2, 4),
                dice.oneOf(256, 2 << 10, 256 << 10),
                dice.oneOf(1 << 10, 4 << 10, 16 << 10, 1 << 20),
                dice.oneOf(128, 1 << 10, 16 << 10),
                dice.oneOf(200 << 10, 100 << 20),
                dice.oneOf(1 << 10, 8 << 10, 1 << 20));
        var storage = new StorageSettings(
                dice.oneOf(4 << 10, 32 << 10),
                dice.oneOf(0, 2),
                dice.oneOf(16 << 10, 1 << 20),
                dice.oneOf(512, 4 << 10));
        long memoryLimitBytes = dice.oneOf(12 << 10, 1 << 28, 1 << 28, 1 << 28, 1 << 28, 1 << 28);
        return new Tuning(
                memoryLimitBytes,
                dice.oneOf(20, 100, 100, 1000) * US,
                dice.oneOf(100, 1000, 4000) * US,
                directory,
                collector,
                replication,
                storage);
    }
}
