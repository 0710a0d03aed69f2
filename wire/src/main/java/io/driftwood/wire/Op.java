package io.driftwood.wire;

/**
 * One step of a request. A request is a list of these on one shard, and happens wholly or not at all. Each is its code
 * and then the arguments shown; its result follows the arrow. {@code target} and {@code ref} are references or {@link
 * Refs#name names}, and {@code field} is an {@code i32}.
 */
public enum Op {
    /** {@code target -> image}. It is also a visit. */
    READ,
    /** {@code target ->}. Gives FOLLOW somewhere to start. A request's visits are numbered from 0. */
    VISIT,
    /**
     * {@code visit:u16 field -> ref present:bool [image]}. Reads what a visited object points to, and is a visit to
     * it. The image is absent if that is null, on another shard or has moved. The ref is null, too, if the earlier
     * visit was absent or its object has no such field.
     */
    FOLLOW,
    /** {@code target field -> ref} */
    GET_REF,
    /** {@code target field -> i64} */
    GET_LONG,
    /** {@code target field -> bytes} */
    GET_BYTES,
    /** {@code i64 -> presence:u8 location:i64}. See {@link Presence}. The location is a hint, and not held. */
    PROBE,
    /** {@code target field ref ->}. The request ends in CONFLICT unless the field has this value. */
    EXPECT_REF,
    /** {@code target field i64 ->} */
    EXPECT_LONG,
    /** {@code name:string -> ref}. Named roots live on {@link ClusterMap#rootShard}. */
    GET_ROOT,
    /** {@code after:string limit:i32 -> count:i32 string...}. Names in order. */
    LIST_ROOTS,

    /** {@code image -> ref}. The image may hold the names of objects that the request creates later. */
    ALLOCATE,
    /** {@code count:u16 -> ref...}. Makes blank objects, so that others can point to them before they are filled. */
    RESERVE,
    /** {@code target image ->}. Gives a blank object its fields. */
    FILL,
    /** {@code target refs:i32 longs:i32 blobs:i32 ->}. Adds empty fields until the object has at least so many. */
    GROW,
    /** {@code target field ref ->} */
    SET_REF,
    /** {@code target field i64 ->} */
    SET_LONG,
    /** {@code target field bytes ->} */
    SET_BYTES,
    /** {@code target field ref -> old:ref} */
    SWAP_REF,
    /** {@code target field i64 -> old:i64} */
    SWAP_LONG,
    /** {@code target field bytes -> old:bytes} */
    SWAP_BYTES,
    /** {@code target field expected:ref ref -> old:ref}. The request goes on whether or not it matched. */
    CAS_REF,
    /** {@code target field expected:i64 i64 -> old:i64} */
    CAS_LONG,
    /** {@code target field expected:bytes bytes -> old:bytes} */
    CAS_BYTES,
    /** {@code target field i64 -> old:i64} */
    ADD,
    /** {@code name:string ref -> old:ref}. Null removes the root. */
    SWAP_ROOT,
    /** {@code name:string expected:ref ref -> old:ref} */
    CAS_ROOT,
    /** {@code capacity:i32 -> ref}. A channel is a queue of references. It cannot migrate. */
    OPEN_CHANNEL,
    /** {@code target ref ->}. The message is any object, usually one that this request has allocated. */
    SEND,
    /** {@code target -> ref present:bool [image]}. The ref is null if the channel is empty. It is also a visit. */
    TAKE,
    /** {@code ref ticket:i64 lifeMs:i64 ->}. Pins an object of this shard under a number that the program made up. */
    ISSUE_TICKET,
    /** {@code ticket:i64 -> ref} */
    REDEEM_TICKET,
    /**
     * {@code target home:i64 destination:u16 ->}. Starts a move (T4), and must be alone in its request. Home is the
     * reference that the program holds; the target is where the object is now. PROBE tells when the move is over.
     */
    MIGRATE;

    private static final Op[] ALL = values();

    public static Op read(Reader in) {
        return in.oneOf(ALL);
    }

    /** Whether it may only be sent in a WRITE frame. */
    public boolean writes() {
        return ordinal() >= ALLOCATE.ordinal();
    }
}
