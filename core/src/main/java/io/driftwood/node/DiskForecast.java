package io.driftwood.node;

import static io.driftwood.storage.DiskBudget.FULL_SPEED_FACTOR;

import io.driftwood.storage.DiskBudget;
import io.driftwood.wire.DiskStats;
import java.util.ArrayList;
import java.util.List;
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

    private final DiskBudget budget;
    private final long memoryBytes;
    private final List<Sample> samples = new ArrayList<>();

    DiskForecast(DiskBudget budget, long memoryBytes) {
        this.budget = budget;
        this.memoryBytes = memoryBytes;
    }

    /**
     * What the node tells the directory that it can hold. So a disk that is too small refuses allocations, as a full heap
     * does, while there is still room to log the unlinking and collecting that get it out. Free space has no part in
     * this: one node's full disk must not make its shards refuse what the other members can take. Each leader
     * sees to that, by {@link io.driftwood.raft.Group#stateLimitBytes}.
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
        return Math.min(DiskBudget.stateLimitBytes(budget.limitBytes()), budget.stateBytes() + budget.growthBytes());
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
