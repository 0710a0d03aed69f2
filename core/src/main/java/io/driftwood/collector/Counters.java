package io.driftwood.collector;

import io.driftwood.wire.Longest;

/** What the collector has done on this member, for {@link ShardStats}. */
final class Counters {
    private static final long SLOW_SLICE_NS = 5_000_000;

    // Replicated.
    long freedBySweeps;
    long freedLocally;

    long marksSent;
    long marksReceived;
    long collectorNs;
    final Longest slices = new Longest();
    final Longest sliceCpu = new Longest();
    long slowSlices;

    void slice(long startNs, long endNs, long cpuNs) {
        long tookNs = endNs - startNs;
        collectorNs += tookNs;
        slices.add(tookNs, endNs);
        sliceCpu.add(Math.min(cpuNs, tookNs), endNs);
        if (tookNs > SLOW_SLICE_NS) slowSlices++;
    }
}
