package io.driftwood.raft.config;

/** A term is the epoch in its high half and Raft's count of elections in its low half, so a new epoch outranks all. */
public final class Terms {
    private Terms() {}

    public static long of(int epoch, int count) {
        return (long) epoch << 32 | count;
    }

    public static int epoch(long term) {
        return (int) (term >>> 32);
    }

    public static int raftTerm(long term) {
        return (int) term;
    }
}
