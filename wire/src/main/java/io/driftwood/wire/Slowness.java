package io.driftwood.wire;

/** The way in which a node has been found to be much slower than its peers, if it has. */
public enum Slowness implements Coded {
    NONE(0),
    /** Its timers fire late, as when it is throttled, swapping or pausing. */
    PROCESSOR(1),
    DISK(2),
    NETWORK(3);

    private static final Codes<Slowness> CODES = Codes.of(Slowness.class);

    private final int code;

    Slowness(int code) {
        this.code = code;
    }

    public static Slowness read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }
}
