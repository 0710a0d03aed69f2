package io.driftwood.wire;

/**
 * The types of frame. A frame is {@code type:u8 group:u16} and then the body shown. The group is a shard, or 0 for the
 * directory. A frame {@link Sender#PROGRAM from a program} has {@code program:i32 key:i64} before its body.
 */
public enum Message implements Coded {
    /**
     * {@code number:i64 resolved:i64 (length:i32 op...)...}: requests that only read. A program numbers its READ and
     * WRITE frames to each shard from 1, in one series. All up to {@code resolved} are answered or given up (R5).
     */
    READ(0, Sender.PROGRAM),
    /**
     * {@code number:i64 resolved:i64 previous:i64 (length:i32 op...)...}. It runs exactly once, and only after the
     * WRITE numbered {@code previous} (0 for the first), so it is resent until it is answered, and never given up.
     */
    WRITE(1, Sender.PROGRAM),
    /** {@code number:i64 (outcome:u8 length:i32 bytes)...}, one for each request of the frame. */
    REPLY(2, Sender.NODE),
    /** {@code term:i64 leader:i32}. This node does not lead the group. The leader is a node, or 0 if unknown (R7). */
    REDIRECT(3, Sender.NODE),
    /** {@code program:i32}. It has expired (T3). From the directory or from a shard. */
    EXPIRED(4, Sender.NODE),
    /**
     * {@code sequence:i64 resolved:i64 exportAll:bool held:i64[] sent:i64[]} (L2). {@code exportAll} stands in for
     * lists that are too long: every loan to this program becomes exported. It is repeated as {@code sent} is.
     */
    NOTICE(5, Sender.PROGRAM),
    /** {@code sequence:i64}. Only for a notice that exported something. */
    NOTICE_ACK(6, Sender.NODE),
    /** {@code cycle:i64 token:i64 refs:i64[]}: part of a program's report (G2, G4). */
    MARK(7, Sender.PROGRAM),
    /** {@code cycle:i64 token:i64} */
    MARK_ACK(8, Sender.NODE),
    /** {@code channel:i64}. Asks for one WAKE when it has a message. A leader may forget, so ask now and then (T2). */
    WATCH(9, Sender.PROGRAM),
    /** {@code channel:i64} */
    WAKE(10, Sender.NODE),

    /** {@code cluster:i64 version:i64}, both 0 at first. Any node answers, if its map differs. */
    GET_MAP(11, Sender.ANYONE),
    /** A {@link ClusterMap}. */
    MAP(12, Sender.NODE),
    /** {@code nonce:i64 name:string leaseMs:i64}. A lease of 0 is the cluster's default, and -1 is "never". */
    JOIN(13, Sender.ANYONE),
    /** {@code nonce:i64 program:i32 key:i64 leaseMs:i64 horizon}: the latest {@link Horizon} (Q1). */
    JOINED(14, Sender.NODE),
    /** {@code handles:i64}. Sent twice a second. It renews the lease, and tells the coordinator which link to use. */
    RENEW(15, Sender.PROGRAM),
    /** {@code mapVersion:i64} */
    RENEWED(16, Sender.NODE),
    /** {@code horizon:i64}: the one that it leaves behind, or 0 (Q4). Answered by EXPIRED. */
    LEAVE(17, Sender.PROGRAM),
    /**
     * {@code cycle:i64 horizon shards:i32[]}: asks for a report (G2). The shards are those that take part. Marks for
     * any other are dropped, and requests outstanding at any other are not waited for (Q2).
     */
    ROOTS(18, Sender.NODE),
    /** {@code cycle:i64 horizon:i64}: the report is acknowledged, and this is the horizon that is kept, or 0 (Q4). */
    REPORTED(19, Sender.PROGRAM),
    /** {@code id:i64 verb:string arguments:bytes}: status, and operators' commands. */
    ASK(20, Sender.ANYONE),
    /** {@code id:i64 ok:bool bytes}: the verb's answer, or the text of an error. */
    ANSWER(21, Sender.NODE),

    /** Between the members of a group. */
    REPLICATION(22, Sender.NODE),
    /** Between nodes and the directory. */
    MEMBERSHIP(23, Sender.NODE),
    /** The coordinator's commands on their way down the tree, and the shards' answers on their way up. */
    CYCLE(24, Sender.NODE),
    /** {@code source:u16 cycle:i64 token:i64 refs:i64[]} (G4). */
    SHARD_MARK(25, Sender.NODE),
    /** {@code destination:u16 cycle:i64 token:i64}, to the source's group. */
    SHARD_MARK_ACK(26, Sender.NODE),
    /** A step of a migration, from its source (T4). */
    MOVE(27, Sender.NODE),
    MOVE_ACK(28, Sender.NODE),

    /**
     * {@code frame}: a whole READ, WRITE or MARK, for the coordinator to pass to a shard that is silent (G10). Or a
     * RENEW, REPORTED, LEAVE or such a DETOUR, for any node to pass to the coordinator (G11).
     */
    DETOUR(29, Sender.PROGRAM),
    /** {@code program:i32 frame}: the same, from that carrier to the leader of the frame's group. */
    DETOUR_ONWARD(30, Sender.NODE),
    /** {@code program:i32 frame}: what comes back, to the carrier and from there to the program. */
    DETOUR_BACK(31, Sender.NODE),

    /** {@code nonce:i64 reason:string}: there is no room for another program. It may ask again. */
    JOIN_REFUSED(32, Sender.NODE),
    /** No body. A member that knows answers with a REDIRECT, even to itself. */
    WHO_LEADS(33, Sender.NODE),

    /** As READ, from a program that is asking a follower to vouch. The leader may still answer with a REPLY. */
    PROVISIONAL_READ(34, Sender.PROGRAM),
    /**
     * {@code term:i64 vouchers:i64[]} and then as REPLY, from a leader that has not been confirmed. It counts once one
     * of those incarnations has vouched, for this number or a later one, with this term or an earlier one (R2).
     */
    PROVISIONAL_REPLY(35, Sender.NODE),
    /** {@code number:i64}: the program's latest frame for this shard. Only a voter answers. */
    ASK_VOUCH(36, Sender.ANYONE),
    /** {@code number:i64 incarnation:i64 term:i64}: when it was asked, this member had joined no later term. */
    VOUCH(37, Sender.NODE);

    /** A program keeps at most this many WRITE frames unanswered at one shard, and as many READ frames. */
    public static final int MAX_WRITES_IN_FLIGHT = 64;

    /** The longest READ or WRITE frame. */
    public static final int MAX_REQUEST_BYTES = 3 << 20;

    /** The most requests in one READ or WRITE frame. */
    public static final int MAX_REQUESTS = 16_384;

    /** The most references in one MARK, or in each list of a NOTICE. */
    public static final int MAX_REFS = 8192;

    private static final Codes<Message> CODES = Codes.of(Message.class);

    /** Who may send a frame. */
    public enum Sender {
        ANYONE,
        PROGRAM,
        NODE
    }

    private final int code;
    private final Sender sender;

    Message(int code, Sender sender) {
        this.code = code;
        this.sender = sender;
    }

    /** The type of a frame that begins with this byte. */
    public static Message of(byte first) {
        return CODES.get(first & 0xFF);
    }

    public static Message read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }

    public Sender sender() {
        return sender;
    }
}
