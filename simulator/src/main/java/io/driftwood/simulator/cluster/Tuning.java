package io.driftwood.simulator.cluster;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.US;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.LeaseRange;
import io.driftwood.gc.CollectorSettings;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.raft.ReplicationSettings;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.storage.StorageSettings;

/**
 * The nodes' settings, and how fast their machines are.
 *
 * @param turnNs the most that a turn of a loop takes
 * @param diskNs the most that a disk operation takes
 * @param budgetBytes each node's {@link MemoryBudget}
 */
public record Tuning(
        long memoryLimitBytes,
        long turnNs,
        long diskNs,
        DirectorySettings directory,
        CollectorSettings collector,
        ReplicationSettings replication,
        StorageSettings storage,
        long budgetBytes) {
    public static final Tuning PRODUCTION = new Tuning(
            1L << 30,
            100 * US,
            1 * MS,
            DirectorySettings.DEFAULT,
            CollectorSettings.DEFAULT,
            ReplicationSettings.DEFAULT,
            StorageSettings.SMALL,
            MemoryBudget.DEFAULT_BYTES);

    /** With a disk whose operations take this long in the mean, and a log that is seldom trimmed, as a real one is. */
    public Tuning withSync(long meanNs) {
        var large = new StorageSettings(256 << 10, 2, StorageSettings.DEFAULT.pendingBytes(), 64 << 10);
        return new Tuning(
                memoryLimitBytes, turnNs, meanNs * 8 / 5, directory, collector, replication, large, budgetBytes);
    }

    /** With cycles that wait this long for the silent, as those of a very large cluster do. */
    public Tuning withPatience(long absentNs) {
        var patient = collectorWith(collector.sliceWork(), absentNs, collector.idleCycleNs());
        return new Tuning(memoryLimitBytes, turnNs, diskNs, directory, patient, replication, storage, budgetBytes);
    }

    /** With one object marked in a turn, and turns of up to so long, so that a small shard takes as long as a real one. */
    public Tuning withSlowMarks(long longTurnNs) {
        var slow = collectorWith(1, collector.absentNs(), collector.idleCycleNs());
        return new Tuning(memoryLimitBytes, longTurnNs, diskNs, directory, slow, replication, storage, budgetBytes);
    }

    /** Each node's cache of entries is allocated at once, which is too much for one JVM with 1,000 nodes. */
    public Tuning withEntryCache(int bytes) {
        var smaller = replication.withSizes(
                replication.appendBytes(), replication.checkpointLogBytes(), replication.chunkBytes(), bytes);
        return new Tuning(memoryLimitBytes, turnNs, diskNs, directory, collector, smaller, storage, budgetBytes);
    }

    public Tuning withElection(long ns) {
        var patient = replication.withElectionNs(ns);
        return new Tuning(memoryLimitBytes, turnNs, diskNs, directory, collector, patient, storage, budgetBytes);
    }

    /** So that a small heap's log is trimmed, and a new member must be sent a copy. */
    public Tuning withCheckpointsAfter(int logBytes) {
        var sooner = replication.withSizes(
                replication.appendBytes(), logBytes, replication.chunkBytes(), replication.cacheBytes());
        return new Tuning(memoryLimitBytes, turnNs, diskNs, directory, collector, sooner, storage, budgetBytes);
    }

    public Tuning withMemory(long limitBytes) {
        return new Tuning(limitBytes, turnNs, diskNs, directory, collector, replication, storage, budgetBytes);
    }

    public Tuning withShardCap(long bytes) {
        return withDirectory(directory.withShardCapBytes(bytes));
    }

    public Tuning withDirectory(DirectorySettings other) {
        return new Tuning(memoryLimitBytes, turnNs, diskNs, other, collector, replication, storage, budgetBytes);
    }

    public Tuning withDisk(long limitBytes) {
        return withStorage(storage.withDiskBytes(limitBytes));
    }

    public Tuning withStorage(StorageSettings other) {
        return new Tuning(memoryLimitBytes, turnNs, diskNs, directory, collector, replication, other, budgetBytes);
    }

    /** Slices so small, and cycles so close together, that local traces, marks, sweeps and checkpoints all overlap. */
    public Tuning withCrawlingTraces(SeededRandom random) {
        var crawling = collectorWith(random.oneOf(1, 2), collector.absentNs(), random.oneOf(50, 100) * MS);
        return new Tuning(
                memoryLimitBytes,
                random.oneOf(100, 300) * US,
                random.oneOf(100, 1000) * US,
                directory,
                crawling,
                replication,
                storage,
                budgetBytes);
    }

    public Tuning withBarrierQueue(int refs) {
        var bounded = collectorWith(collector.sliceWork(), collector.absentNs(), collector.idleCycleNs(), refs);
        return new Tuning(memoryLimitBytes, turnNs, diskNs, directory, bounded, replication, storage, budgetBytes);
    }

    private CollectorSettings collectorWith(int sliceWork, long absentNs, long idleCycleNs) {
        return collectorWith(sliceWork, absentNs, idleCycleNs, collector.maxRemoteSatb());
    }

    private CollectorSettings collectorWith(int sliceWork, long absentNs, long idleCycleNs, int maxRemoteSatb) {
        return new CollectorSettings(
                sliceWork,
                collector.resendNs(),
                absentNs,
                idleCycleNs,
                collector.garbagePercent(),
                collector.minGarbage(),
                maxRemoteSatb,
                collector.filterSize(),
                collector.directShards(),
                collector.deepHops(),
                collector.progressNs());
    }

    /** Sizes so tiny that a few hundred requests meet every bound, slice, checkpoint and copy. */
    public static Tuning draw(SeededRandom random) {
        var directory = new DirectorySettings(
                random.oneOf(1, 1, 1, 1, 1, 2),
                1L << 30,
                250 * MS,
                random.oneOf(1000, 1500, 3000, 30_000) * MS,
                new LeaseRange(1200, 2000),
                DirectorySettings.DEFAULT.programsPerToken());
        var collector = new CollectorSettings(
                random.oneOf(1, 1, 2, 8, 8192),
                random.oneOf(60, 100, 200) * MS,
                random.oneOf(500, 700, 1000, 4000) * MS,
                random.oneOf(100, 200, 400) * MS,
                random.oneOf(5, 42),
                random.oneOf(1, 4, 20),
                // G11: under the middle bound, a write that cuts over 64 references leaves the rest unsorted.
                random.oneOf(10, 1 << 14, 1 << 14, 1 << 14, 1 << 20),
                random.oneOf(2, 4, 64),
                random.oneOf(1, 24, 24),
                random.oneOf(1, 2, 4, 64),
                // Marks here take a tenth of a second or less.
                MS);
        ReplicationSettings usual = ReplicationSettings.DEFAULT;
        var replication = new ReplicationSettings(
                usual.heartbeatNs(),
                usual.electionNs(),
                random.oneOf(0, 10, 10, 30) * MS,
                usual.hedgeNs(),
                random.oneOf(300, 1000) * MS,
                random.oneOf(1, 2, 4),
                random.oneOf(256, 2 << 10, 256 << 10),
                random.oneOf(1 << 10, 4 << 10, 16 << 10, 1 << 20),
                random.oneOf(128, 1 << 10, 16 << 10),
                random.oneOf(200 << 10, 100 << 20),
                random.oneOf(1 << 10, 8 << 10, 1 << 20));
        var storage = new StorageSettings(
                random.oneOf(4 << 10, 32 << 10),
                random.oneOf(0, 2),
                random.oneOf(16 << 10, 1 << 20),
                random.oneOf(512, 4 << 10));
        long memoryLimitBytes = random.oneOf(12 << 10, 1 << 28, 1 << 28, 1 << 28, 1 << 28, 1 << 28);
        long turnNs = random.oneOf(20, 100, 100, 1000) * US;
        long diskNs = random.oneOf(100, 1000, 4000) * US;
        int scarcity = random.oneOf(1, 1, 1, 1 << 13, 1 << 15);
        return new Tuning(
                memoryLimitBytes,
                turnNs,
                diskNs,
                scarcity == 1 ? directory : directory.withTableBytes(16 << 10),
                collector,
                replication,
                storage,
                MemoryBudget.DEFAULT_BYTES / scarcity);
    }
}
