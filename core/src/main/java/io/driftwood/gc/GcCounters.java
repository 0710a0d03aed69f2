package io.driftwood.gc;

import io.driftwood.wire.RecentMax;

/** What the collector has done on this member, for {@link ShardStats}. */
public final class GcCounters {
    private static final long SLOW_SLICE_NS = 5_000_000;

    // Replicated.
    public long freedBySweeps;
    public long freedLocally;

    public long marksSent;
    public long marksReceived;
    public long collectorNs;
    public final RecentMax slices = new RecentMax();
    public final RecentMax sliceCpu = new RecentMax();
    public long slowSlices;

    public void slice(long startNs, long endNs, long cpuNs) {
        long tookNs = endNs - startNs;
        collectorNs += tookNs;
        slices.add(tookNs, endNs);
        sliceCpu.add(Math.min(cpuNs, tookNs), endNs);
        if (tookNs > SLOW_SLICE_NS) slowSlices++;
    }
}
