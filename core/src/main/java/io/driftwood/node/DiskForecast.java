package io.driftwood.node;

import static io.driftwood.storage.DiskBudget.FULL_SPEED_FACTOR;

import io.driftwood.storage.DiskBudget;
import io.driftwood.wire.DiskStats;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node's disk means for its objects: how many it can hold, and how long until it holds no more. */
final class DiskForecast {
    private static final Logger LOG = LoggerFactory.getLogger(DiskForecast.class);
    private static final long SAMPLE_EVERY_NS = 1_000_000_000;

    /** Long enough to span several cycles, each of which gives room back. */
    private static final int SAMPLES = 60;

    private static final int RECENT_SAMPLES = 15;

    private record Sample(long atNs, long roomBytes) {}

    private final Supplier<DiskBudget.Figures> logs;
    private final long sizeBytes;
    private final long settingBytes;
    private final long memoryBytes;
    private final List<Sample> samples = new ArrayList<>();

    /** @param logs the figures of all its logs together */
    DiskForecast(Supplier<DiskBudget.Figures> logs, long sizeBytes, NodeSettings settings) {
        this.logs = logs;
        this.sizeBytes = sizeBytes;
        settingBytes = settings.storage().diskBytes();
        memoryBytes = settings.memoryLimitBytes();
    }

    /** As {@link DiskBudget#limitBytes}, for the whole node. */
    private long limitBytes() {
        DiskBudget.Figures now = logs.get();
        return Math.min(settingBytes + now.setAsideBytes(), now.usedBytes() + now.freeBytes());
    }

    /**
     * What the node tells the directory that it can hold. So a disk that is too small refuses allocations, as a full heap
     * does, while there is still room to log the unlinking and collecting that get it out. Free space has no part in
     * this: one node's full disk must not make its shards refuse what the other members can take. Each leader
     * sees to that, by {@link io.driftwood.raft.Group#stateLimitBytes}.
     */
    long offeredBytes() {
        return Math.min(memoryBytes, DiskBudget.stateLimitBytes(sizeBytes));
    }

    void warnIfSmall() {
        if (limitBytes() / FULL_SPEED_FACTOR >= memoryBytes) return;
        LOG.warn(
                "this node has too little disk for its memory: {} MB, and {} MB of objects need {} to run at full speed."
                        + " It has room for {} MB of objects",
                limitBytes() >> 20,
                memoryBytes >> 20,
                FULL_SPEED_FACTOR * memoryBytes >> 20,
                Math.min(memoryBytes, stateLimitBytes()) >> 20);
    }

    private long stateLimitBytes() {
        return Math.min(
                DiskBudget.stateLimitBytes(limitBytes()),
                logs.get().stateBytes() + logs.get().growthBytes());
    }

    private long roomBytes() {
        return stateLimitBytes() - logs.get().stateBytes();
    }

    void tick(long nowNs) {
        if (!samples.isEmpty() && nowNs - samples.getLast().atNs < SAMPLE_EVERY_NS) return;
        if (samples.size() == SAMPLES) samples.removeFirst();
        samples.addLast(new Sample(nowNs, roomBytes()));
    }

    DiskStats stats(long nowNs) {
        return new DiskStats(
                logs.get().usedBytes(),
                limitBytes(),
                logs.get().stateBytes(),
                stateLimitBytes(),
                stateLimitBytes() < memoryBytes,
                leftMs(nowNs));
    }

    /** By the recent rate, so that a load which has ended is soon forgotten; but only if the longer trend agrees. */
    private long leftMs(long nowNs) {
        long roomBytes = roomBytes();
        if (roomBytes <= 0) return 0;
        if (samples.isEmpty() || samples.getFirst().roomBytes <= roomBytes) return DiskStats.NOT_FILLING;
        Sample recent = samples.get(Math.max(0, samples.size() - RECENT_SAMPLES));
        if (recent.roomBytes <= roomBytes) return DiskStats.NOT_FILLING;
        return (long) ((nowNs - recent.atNs) / 1e6 * roomBytes / (recent.roomBytes - roomBytes));
    }
}
