package io.driftwood.wire;

/**
 * F7: a place in a group's log that is committed, in few enough bytes to go with every frame.
 *
 * @param past tells apart logs that have gone on from different recoveries, and so use the same indexes
 */
public record Milestone(int past, long index) {
    /** Every log has it. */
    public static final Milestone NONE = new Milestone(0, 0);

    public boolean isAfter(Milestone other) {
        return index > other.index;
    }

    public void write(Writer out) {
        out.i32(past).i64(index);
    }

    public static Milestone read(Reader in) {
        return new Milestone(in.i32(), in.i64());
    }
}
