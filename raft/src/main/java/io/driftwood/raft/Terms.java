package io.driftwood.raft;

/** A term is the epoch in its high half and Raft's count of elections in its low half, so a new epoch outranks all. */
final class Terms {
    private Terms() {}

    static long of(int epoch, int count) {
        return (long) epoch << 32 | count;
    }

    static int epoch(long term) {
        return (int) (term >>> 32);
    }

    static int raftTerm(long term) {
        return (int) term;
    }
}
