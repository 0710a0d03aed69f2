package io.driftwood.collector;

/** What the collector has done on this member, for {@link ShardStats}. */
final class Counters {
    private static final long SLOW_SLICE_NS = 5_000_000;

    // Replicated.
    long freedBySweeps;
    long freedLocally;

    long marksSent;
    long marksReceived;
    long collectorNs;
    long longestSliceNs;
    long slowSlices;

    void slice(long tookNs) {
        collectorNs += tookNs;
        longestSliceNs = Math.max(longestSliceNs, tookNs);
        if (tookNs > SLOW_SLICE_NS) slowSlices++;
    }
}
