package io.driftwood.node;

import static io.driftwood.storage.DiskBudget.FULL_SPEED_FACTOR;

import io.driftwood.storage.DiskBudget;
import io.driftwood.wire.DiskStats;
import java.util.ArrayDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node's disk means for its objects: how many it can hold, and how long until it holds no more. */
final class DiskForecast {
    private static final Logger LOG = LoggerFactory.getLogger(DiskForecast.class);
    private static final long SAMPLE_EVERY_NS = 1_000_000_000;

    /** Long enough to span several cycles, each of which gives room back. */
    private static final int SAMPLES = 60;

    private record Sample(long atNs, long roomBytes) {}

    private final DiskBudget budget;
    private final long memoryBytes;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    DiskForecast(DiskBudget budget, long memoryBytes) {
        this.budget = budget;
        this.memoryBytes = memoryBytes;
    }

    /**
     * What the node tells the directory that it can hold. So a disk that is too small refuses allocations, as a full heap
     * does, while there is still room to log the unlinking and collecting that get it out. Free space has no part in
     * this: one node's full disk must not make its shards refuse what the other members can take.
     */
    long offeredBytes() {
        return Math.min(memoryBytes, DiskBudget.stateLimitBytes(budget.sizeBytes()));
    }

    void warnIfSmall() {
        if (budget.limitBytes() / FULL_SPEED_FACTOR >= memoryBytes) return;
        LOG.warn(
                "this node has too little disk for its memory: {} MB, and {} MB of objects need {} to run at full speed."
                        + " It has room for {} MB of objects",
                budget.limitBytes() >> 20,
                memoryBytes >> 20,
                FULL_SPEED_FACTOR * memoryBytes >> 20,
                Math.min(memoryBytes, stateLimitBytes()) >> 20);
    }

    private long stateLimitBytes() {
        return DiskBudget.stateLimitBytes(budget.limitBytes());
    }

    private long roomBytes() {
        return stateLimitBytes() - budget.stateBytes();
    }

    void tick(long nowNs) {
        if (!samples.isEmpty() && nowNs - samples.getLast().atNs < SAMPLE_EVERY_NS) return;
        if (samples.size() == SAMPLES) samples.removeFirst();
        samples.addLast(new Sample(nowNs, roomBytes()));
    }

    DiskStats stats(long nowNs) {
        return new DiskStats(
                budget.usedBytes(),
                budget.limitBytes(),
                budget.stateBytes(),
                stateLimitBytes(),
                stateLimitBytes() < memoryBytes,
                leftMs(nowNs));
    }

    /** By the trend since the oldest sample. */
    private long leftMs(long nowNs) {
        if (roomBytes() <= 0) return 0;
        Sample oldest = samples.peekFirst();
        if (oldest == null || oldest.roomBytes <= roomBytes()) return DiskStats.NOT_FILLING;
        return (long) ((nowNs - oldest.atNs) / 1e6 * roomBytes() / (oldest.roomBytes - roomBytes()));
    }
}
