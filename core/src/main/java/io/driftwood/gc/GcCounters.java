package io.driftwood.gc;

import io.driftwood.wire.ShardStats;

/** What the collector has done on this member, for {@link ShardStats}. */
public final class GcCounters {
    // Replicated.
    public long freedBySweeps;
    public long freedLocally;

    public long marksSent;
    public long marksReceived;
    public long collectorNs;
    public long slowSlices;

    private final TurnBudget turn;

    public GcCounters(TurnBudget turn) {
        this.turn = turn;
    }

    /** Counts work that was done on the loop. */
    public void slice(long startNs, long endNs, long cpuNs) {
        collectorNs += endNs - startNs;
        if (turn.spend(startNs, endNs, cpuNs)) slowSlices++;
    }
}
