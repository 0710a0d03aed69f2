package io.driftwood.wire;

/** What {@link Op#LOCATE} finds. */
public enum Presence implements Coded {
    GONE(0),
    HERE(1),
    /** Here, and frozen by a migration. */
    MOVING(2),
    /** A forwarder is here, and the location is where it points. */
    FORWARDED(3);

    private static final Codes<Presence> CODES = Codes.of(Presence.class);

    private final int code;

    Presence(int code) {
        this.code = code;
    }

    public static Presence read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }
}
