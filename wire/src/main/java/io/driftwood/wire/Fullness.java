package io.driftwood.wire;

/** How near a shard is to its limit. It is coarse, so that the map need not change whenever a size does. */
public enum Fullness implements Coded {
    ROOMY(0),
    /** What is left is best kept for the objects that are there, which may grow. */
    CROWDED(1),
    FULL(2);

    private static final Codes<Fullness> CODES = Codes.of(Fullness.class);

    private final int code;

    Fullness(int code) {
        this.code = code;
    }

    public static Fullness read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }

    public boolean isFullerThan(Fullness other) {
        return code > other.code;
    }
}
