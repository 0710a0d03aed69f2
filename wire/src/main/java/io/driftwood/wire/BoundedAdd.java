package io.driftwood.wire;

/** The last three operands of an {@link Op#ADD_WITHIN}. A sum that does not fit in a long is outside any bounds. */
public record BoundedAdd(long delta, long least, long most) {
    public static BoundedAdd read(Reader in) {
        return new BoundedAdd(in.i64(), in.i64(), in.i64());
    }

    public boolean isTooLowFrom(long value) {
        return overflows(value) ? delta < 0 : value + delta < least;
    }

    public boolean isTooHighFrom(long value) {
        return overflows(value) ? delta > 0 : value + delta > most;
    }

    private boolean overflows(long value) {
        return delta > 0 ? value > Long.MAX_VALUE - delta : value < Long.MIN_VALUE - delta;
    }
}
