package io.driftwood.wire;

/** What {@link Op#PROBE} finds. */
public enum Presence {
    GONE,
    HERE,
    /** Here, and frozen by a migration. */
    MOVING,
    /** A forwarder is here, and the location is where it points. */
    FORWARDED;

    private static final Presence[] ALL = values();

    public static Presence read(Reader in) {
        return in.oneOf(ALL);
    }
}
