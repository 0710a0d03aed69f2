package io.driftwood.wire;

/**
 * One step of a request. A batch is a list of these on one shard, and happens wholly or not at all. Some are also the guards and
 * edits of a {@link CommitWriter commit}. Each is its code
 * and then the arguments shown; its result follows the arrow. {@code target} and {@code ref} are references or {@link
 * Refs#name names}, and {@code field} is an {@code i32}.
 */
public enum Op implements Coded {
    /** {@code target -> image} */
    READ(0, Access.READS),
    /** {@code target ->}. It only requires the object to be here, and so ties the request to its shard. */
    VISIT(1, Access.READS),
    /**
     * {@code target flags:u8 path -> [image] found...}. Reads the target, if the flags say so, and what a {@link
     * PathLayout path} leads to from it. For each object the result is {@code ref present:bool}, and if it is present, its
     * image and the results of the edges below. An edge of one field has these until one is absent or it has had its
     * {@code times}; an edge of each field has a {@code count:u16} of them. An object is absent if it is null, is on another
     * shard, has moved, or has been passed by the same chain already. A field that an object lacks is null.
     */
    FOLLOW(2, Access.READS),
    /** {@code target field -> ref} */
    GET_REF(3, Access.READS),
    /** {@code target field -> i64} */
    GET_LONG(4, Access.READS),
    /** {@code target field -> bytes} */
    GET_BYTES(5, Access.READS),
    /** {@code i64 -> presence:u8 location:i64}. See {@link Presence}. The location is a hint, and not held. */
    LOCATE(6, Access.READS),
    /** {@code move:i64 -> outcome:u8}. The {@link MoveOutcome} of a migration from this shard. */
    GET_MOVE(61, Access.READS),
    /** {@code target field ref ->}. The request ends in CONFLICT unless the field has this value. */
    EXPECT_REF(7, Access.READS),
    /** {@code target field i64 ->} */
    EXPECT_LONG(8, Access.READS),
    /**
     * {@code target field least:i64 most:i64 ->}. The request ends in CONFLICT unless the long is within the bounds. One that the
     * object lacks is 0. Unlike EXPECT_LONG, it waits for prepared adds only if the answer depends on them (X10).
     */
    EXPECT_WITHIN(62, Access.READS),
    /** {@code target field bytes ->} */
    EXPECT_BYTES(53, Access.READS),
    /** {@code target type:u16 ->}. The request ends in WRONG_TYPE unless the object is of this type. */
    EXPECT_TYPE(33, Access.READS),
    /** {@code target image ->}. The request ends in CONFLICT unless the object has exactly this image. */
    EXPECT_IMAGE(34, Access.READS),
    /** {@code name:string i64 ->}. The same for a named root. In a PREPARE it also takes a shared lock on the name. */
    EXPECT_ROOT(35, Access.READS),
    /**
     * {@code root:i64 since:i64 ->}. The request ends in RECALLED unless this shard knows that no recall after that one was of the root
     * with this {@link Refs#claimOnRoot key}. Any shard can be asked.
     */
    EXPECT_DELEGATED(63, Access.READS),
    /**
     * {@code target key:bytes shown:bool path -> tag:i64 entries:u8 ref present:bool [image found...]}. Looks up a key in a
     * {@link TableLayout table}. If the value is to be shown, it is read as the end of an edge is, and the path goes on from
     * it. Later operations may take it for their target, as {@link Refs#FOUND}.
     */
    GET_ENTRY(40, Access.READS),
    /** {@code target key:bytes ref ->}. The request ends in CONFLICT unless the key has this value, or for null, none. */
    EXPECT_ENTRY(41, Access.READS),
    /**
     * {@code target key:bytes header:i64 ->}. The request ends in CONFLICT unless the key has no value, or one that is on this shard, is
     * of the header's type, and has no more fields of any kind than the header says.
     */
    EXPECT_ENTRY_FITS(60, Access.READS),
    /** {@code name:string -> ref}. Named roots live on {@link ClusterMap#rootShard}. */
    GET_ROOT(9, Access.READS),
    /** {@code after:string limit:i32 -> count:i32 string...}. Names in order. */
    LIST_ROOTS(10, Access.READS),

    /** {@code image -> ref}. The image may hold the names of objects that the request creates later. */
    ALLOCATE(11, Access.WRITES),
    /** {@code target refs:i32 longs:i32 blobs:i32 ->}. Adds empty fields until the object has at least so many. */
    GROW(14, Access.WRITES),
    /** {@code target field ref ->} */
    SET_REF(15, Access.WRITES),
    /** {@code target field i64 ->} */
    SET_LONG(16, Access.WRITES),
    /** {@code target field bytes ->} */
    SET_BYTES(17, Access.WRITES),
    /** {@code target field ref -> old:ref} */
    SWAP_REF(18, Access.WRITES),
    /** {@code target field i64 -> old:i64} */
    SWAP_LONG(19, Access.WRITES),
    /** {@code target field bytes -> old:bytes} */
    SWAP_BYTES(20, Access.WRITES),
    /** {@code target field expected:ref ref -> old:ref}. The request goes on whether or not it matched. */
    CAS_REF(21, Access.WRITES),
    /** {@code target field expected:i64 i64 -> old:i64} */
    CAS_LONG(22, Access.WRITES),
    /** {@code target field expected:bytes bytes -> old:bytes} */
    CAS_BYTES(23, Access.WRITES),
    /** {@code target field i64 -> old:i64} */
    ADD(24, Access.WRITES),
    /**
     * {@code target key:bytes capacity:u8 ref -> old:ref entries:u8}. Null removes the entry. Anything else is a CONFLICT
     * if the table has as many entries as the capacity, so that a full one stays still for whoever is splitting it.
     */
    SWAP_ENTRY(42, Access.WRITES),
    /** {@code target key:bytes capacity:u8 ref ->} */
    SET_ENTRY(46, Access.WRITES),
    /** {@code target image ->}. Replaces all of an object's fields. It stays of the same type, and mutable. */
    SET_IMAGE(43, Access.WRITES),
    /** {@code name:string ref -> old:ref}. Null removes the root. */
    SWAP_ROOT(25, Access.WRITES),
    /** {@code name:string expected:ref ref -> old:ref} */
    CAS_ROOT(26, Access.WRITES),
    /**
     * {@code capacity:i32 -> ref}. A channel is a queue of messages. It cannot migrate. To other operations it looks like
     * an object with no references and two longs that can't be written: how many messages wait to be leased, and its capacity.
     */
    OPEN_CHANNEL(27, Access.WRITES),
    /**
     * {@code target name ->}. The message is an object that this request has allocated. From then on only LEASE can show it,
     * and nothing can change it or move it. In a commit it is one of the puts. If it is prepared, it joins the queue when the transaction commits.
     */
    SEND(28, Access.WRITES),
    /**
     * {@code target most:u16 leaseMs:i64 -> count:i32 (cell:i64 attempt:i32 image)...}. Leases the first messages that have no
     * lease, which stay in the channel (T2). With a time of 0 the lease ends only by a release or a fence. A cell is not held.
     */
    LEASE(49, Access.WRITES),
    /**
     * {@code target cell:i64 attempt:i32 ->}. Removes a message that this program has leased, or ends in LEASE_ENDED. In a
     * PREPARE it holds the message until the decision.
     */
    ACKNOWLEDGE(50, Access.WRITES),
    /** {@code cell:i64 attempt:i32 ->}. Ends this program's lease, if it has not ended, and the message can be leased again. */
    RELEASE(51, Access.WRITES),
    /** {@code target cell:i64 attempt:i32 ->}. The request ends in LEASE_ENDED unless this program still has that lease. */
    EXPECT_LEASE(52, Access.READS),
    /** {@code ref ticket:i64 lifeMs:i64 ->}. Pins an object of this shard under a number that the program made up. */
    ISSUE_TICKET(30, Access.WRITES),
    /** {@code ticket:i64 -> ref} */
    REDEEM_TICKET(31, Access.WRITES),
    /**
     * {@code target home:i64 destination:u16 -> move:i64}. Starts a move (T4), and must be alone in its request. Home is the
     * reference that the program holds; the target is where the object is now. The result is for GET_MOVE, or 0 if it is there already.
     */
    MIGRATE(32, Access.WRITES),
    /**
     * {@code claim:i64 timestamp:i64 lifeMs:u16 count:i32 (object:i64 use)... -> timestamp:i64 turnsToWait:i32}. Queues for
     * these objects, in place of the program's earlier claim of that number (X9). With a timestamp of 0 it goes last.
     * See {@link ClaimedUse}.
     */
    CLAIM(44, Access.WRITES),
    /** {@code ->}. The rest of the request may write objects that are claimed. It takes two if a claim is {@link ClaimedUse#FIRM firm}. */
    IGNORE_CLAIMS(45, Access.WRITES),
    /** {@code name:string ref ->}. Null removes the root. */
    SET_ROOT(54, Access.WRITES),
    /** {@code target field delta:i64 least:i64 most:i64 ->}. The request ends in OUT_OF_BOUNDS unless the sum is within the bounds. */
    ADD_WITHIN(55, Access.WRITES),
    /**
     * {@code target field ref -> index:i64}. The long field counts the references that are in use. This stores one more after those, and
     * counts it. It is a CONFLICT if there is no such reference field.
     */
    APPEND_REF(57, Access.WRITES),
    /** {@code (blank:i64 image)... ->}. Gives leased blanks their images. It ends a {@link CommitWriter transaction's changes}, and is not for batches. */
    PUTS(56, Access.WRITES);

    private static final Codes<Op> CODES = Codes.of(Op.class);

    private enum Access {
        READS,
        WRITES
    }

    private final int code;
    private final Access access;

    Op(int code, Access access) {
        this.code = code;
        this.access = access;
    }

    public static Op read(Reader in) {
        in.mark();
        return CODES.read(in);
    }

    /** The next one, of which there must be one. The reader does not move. */
    public static Op peek(Reader in) {
        return CODES.get(in.array()[in.position()] & 0xFF);
    }

    @Override
    public int code() {
        return code;
    }

    /** Whether it may only be sent in a WRITE frame. */
    public boolean writes() {
        return access == Access.WRITES;
    }
}
