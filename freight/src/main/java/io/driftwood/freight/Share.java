package io.driftwood.freight;

/** One of several equal parts of a job, for one of several processes to do. */
public record Share(int index, int of) {
    public static final Share ALL = new Share(0, 1);

    /** How many of some pieces of work are this share's. */
    public long count(long pieces) {
        return first(index + 1, pieces) - first(index, pieces);
    }

    /** The number of this share's {@code nth} piece. */
    public long piece(long nth, long pieces) {
        return first(index, pieces) + nth;
    }

    private long first(int share, long pieces) {
        return pieces * share / of;
    }
}
