package io.driftwood.wire;

/**
 * X9: a crowded shard has room for the locks of only one large transaction, or a few. Those that each took it at some of their shards
 * would all lose, again and again. So they claim it as if it were an object, and take turns.
 */
public final class LockRoom {
    /** What a claim names in place of an object. */
    public static final long CLAIMED = Refs.NULL;

    /** How {@link Outcome#BUSY} begins for a large transaction that does not fit. These words are part of the protocol. */
    public static final String TAKEN = "a large transaction must wait: ";

    /** All that it says if others are waiting for the room already. */
    public static final String QUEUED_FOR = TAKEN + "others are queueing for room for their locks";

    private LockRoom() {}
}
