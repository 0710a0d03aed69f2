package io.driftwood.client.internal.rpc;

/** What the {@link AdmissionQueue}s of one program know together. */
final class Backlog {
    /**
     * A1: the most new work that a turn begins. Otherwise a loop that can't keep up makes each turn longer than the last, and
     * what is under way outgrows the processor's cache.
     */
    static final int MAX_NEW_WORK_A_TURN = 512;

    int newWorkThisTurn;

    /** Those that have been submitted and have not ended, for any shard. */
    int requests;

    /** By how many requests the shards that have queues are over their windows, together. */
    int excess;

    /** The longest wait at any shard that is full of work which has begun, as of the last tick. */
    long crowdedOutNs;

    /** Until when the program is known to be in an overload, since one of the queues has shed. */
    long overloadedUntilNs;

    Backlog(long nowNs) {
        overloadedUntilNs = nowNs;
    }

    boolean isOverloaded(long nowNs) {
        return nowNs - overloadedUntilNs < 0;
    }
}
