package io.driftwood.wire;

/** How a request ended, and what follows in the reply. Any outcome but OK means that it had no effect (R6). */
public enum Outcome implements Coded {
    /** The results of its operations, in order. */
    OK(0),
    /** {@code target:i64 location:i64}. Ask again at the location, which is a hint and not held (T4). */
    MOVED(1),
    /** The target is being migrated. It can be read meanwhile; ask again shortly to write. */
    FROZEN(2),
    /**
     * {@code [string]}. The shard has too many replies, moves or tickets, or has not heard of a shard that a move names.
     * Ask again. The string, if there is one, names the limit.
     */
    BUSY(3),
    /** {@code i64}: the shard's limit, in bytes. */
    HEAP_FULL(4),
    /** {@code i64}: the channel's capacity. */
    CHANNEL_FULL(5),
    /** {@code [culprit]}. An EXPECT did not hold. From version 11 this, LOCKED and CLAIMED end with a {@code Culprit}. */
    CONFLICT(6),
    /** {@code i64}: a reference that names no object. If it was a location hint, ask again at the object's home. */
    FREED(7),
    /** The ticket was redeemed already, or its life has ended. */
    NO_TICKET(8),
    /** {@code string}: what was wrong. */
    BAD_ARGUMENT(9),
    /** {@code string}: an EXPECT_TYPE did not hold. */
    WRONG_TYPE(10),
    /** {@code rank:i64}: transactions have locks that are in the way, and this is the highest of their ranks (X5, X7). Ask again shortly. */
    LOCKED(11),
    /** An object is a blank, whose image is on its way from another shard (X4). Ask again shortly. */
    UNDELIVERED(12),
    /** There is no room for another shard's put (X3). Send it to that shard instead. */
    OUTBOX_FULL(13),
    /** The DECIDE came too late: a participant has been told that the transaction aborted (X7). */
    ABORTED(14),
    /** The request was in an IMMUTABLE_READ, and its answer might be stale (I2). Ask again in a READ. */
    UNCONFIRMED(15),
    /** It would write an object that transactions are queueing for (X9). */
    CLAIMED(16),
    /** The lease that an ACKNOWLEDGE or an EXPECT_LEASE names has ended, so the message has been delivered again or will be (T2). */
    LEASE_ENDED(17),
    /**
     * {@code target:i64 field:i64 value:i64}. The sum of an ADD_WITHIN would be outside its bounds, whichever of the prepared adds to that
     * field commit (X10). The value is the field's if none does.
     */
    OUT_OF_BOUNDS(18),
    /** {@code name:string}. It would change a root that programs rely on without asking. Recall that, and ask again (D2). */
    DELEGATED(24),
    /** An EXPECT_DELEGATED did not hold. */
    RECALLED(25);

    private static final Codes<Outcome> CODES = Codes.of(Outcome.class);

    private final int code;

    Outcome(int code) {
        this.code = code;
    }

    public static Outcome read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }
}
