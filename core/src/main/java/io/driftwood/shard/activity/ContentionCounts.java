package io.driftwood.shard.activity;

import io.driftwood.wire.Outcome;

/** What one member has counted, in all the terms in which it has led. Only its loop writes them. */
public final class ContentionCounts {
    /** Requests that found that something had changed. */
    public long conflicts;

    /** Requests that were turned down for a transaction's lock. */
    public long lockWaits;

    /** Requests that gave way to queueing transactions (X9). */
    public long queueWaits;

    /** Prepared transactions that ended without committing. */
    public long aborts;

    public void add(Outcome refusal) {
        if (refusal == Outcome.CONFLICT) conflicts++;
        else if (refusal == Outcome.LOCKED) lockWaits++;
        else if (refusal == Outcome.CLAIMED) queueWaits++;
    }
}
