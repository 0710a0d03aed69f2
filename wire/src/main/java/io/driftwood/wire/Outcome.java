package io.driftwood.wire;

/** How a request ended, and what follows in the reply. Any outcome but OK means that it had no effect (R6). */
public enum Outcome {
    /** The results of its operations, in order. */
    OK,
    /** {@code target:i64 location:i64}. Ask again at the location, which is a hint and not held (T4). */
    MOVED,
    /** The target is being migrated. It can be read meanwhile; ask again shortly to write. */
    FROZEN,
    /** The shard has too many replies, moves or tickets, or has not heard of a shard that a move names. Ask again. */
    BUSY,
    HEAP_FULL,
    CHANNEL_FULL,
    /** An EXPECT did not hold. */
    CONFLICT,
    /** {@code i64}: a reference that names no object. If it was a location hint, ask again at the object's home. */
    FREED,
    /** The ticket was redeemed already, or its life has ended. */
    NO_TICKET,
    /** {@code string}: what was wrong. */
    BAD_ARGUMENT;

    private static final Outcome[] ALL = values();

    public static Outcome read(Reader in) {
        return in.oneOf(ALL);
    }
}
