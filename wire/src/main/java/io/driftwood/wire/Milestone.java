package io.driftwood.wire;

/**
 * F7: a place in a group's log that is committed, in few enough bytes to go with every frame.
 *
 * @param past tells apart logs that have gone on from different recoveries, and so use the same indexes
 */
public record Milestone(int epoch, int past, long index) {
    /** Every log has it. */
    public static final Milestone NONE = new Milestone(0, 0, 0);

    public boolean isAfter(Milestone other) {
        return epoch != other.epoch ? epoch > other.epoch : index > other.index;
    }

    public void write(Writer out) {
        out.u8(epoch).i32(past).i64(index);
    }

    public static Milestone read(Reader in) {
        return new Milestone(in.u8(), in.i32(), in.i64());
    }
}
