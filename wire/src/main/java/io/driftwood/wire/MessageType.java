package io.driftwood.wire;

/**
 * The types of frame. A frame is {@code type:u8 group:u16} and then a body. The group is a shard, or 0 for the
 * directory. A frame {@link Sender#PROGRAM from a program} has a {@code ProgramHeader} before its body.
 *
 * <p>Each body has a class named after its type, in {@code io.driftwood.wire.message}: JOIN's is {@code JoinMessage}.
 */
public enum MessageType implements Coded {
    // A program and a shard
    READ(0, Sender.PROGRAM),
    PROVISIONAL_READ(34, Sender.PROGRAM),
    IMMUTABLE_READ(41, Sender.PROGRAM),
    WRITE(1, Sender.PROGRAM),
    REPLY(2, Sender.NODE),
    PROVISIONAL_REPLY(35, Sender.NODE),
    PASSED_REPLY(43, Sender.NODE),
    CONVOY_REPLY(56, Sender.NODE),
    TERM_CHECK(36, Sender.ANYONE),
    TERM_CHECK_REPLY(37, Sender.NODE),
    ROOT_UPDATE(5, Sender.PROGRAM),
    ROOT_UPDATE_ACK(6, Sender.NODE),
    MARK(7, Sender.PROGRAM),
    MARK_ACK(8, Sender.NODE),
    GATHER(91, Sender.PROGRAM),
    GATHER_DECLINED(92, Sender.NODE),
    WATCH(9, Sender.PROGRAM),
    WAKE(10, Sender.NODE),
    FENCE(44, Sender.PROGRAM),
    FENCE_ACK(45, Sender.NODE),
    RESTARTED(52, Sender.NODE),
    GET_HINTS(81, Sender.PROGRAM),
    HINTS(82, Sender.NODE),

    // A program and the directory
    JOIN(13, Sender.ANYONE),
    JOINED(14, Sender.NODE),
    JOIN_REFUSED(32, Sender.NODE),
    CONFIRM_JOIN(113, Sender.PROGRAM),
    JOIN_CONFIRMED(114, Sender.NODE),
    RENEW(15, Sender.PROGRAM),
    RENEWED(16, Sender.NODE),
    LEAVE(17, Sender.PROGRAM),
    EXPIRED(4, Sender.NODE),
    BARRIERS(90, Sender.NODE),
    ROOTS(18, Sender.NODE),
    REPORTED(19, Sender.PROGRAM),
    ASK(20, Sender.ANYONE),
    ANSWER(21, Sender.NODE),

    // A program and a view server. It has a second code, and its classes are in io.driftwood.wire.views.
    VIEW(100, Sender.ANYONE),

    // Finding a leader
    GET_MAP(11, Sender.ANYONE),
    MAP(12, Sender.NODE),
    REDIRECT(3, Sender.NODE),
    WHO_LEADS(33, Sender.NODE),

    // Routing
    PING(48, Sender.ANYONE),
    PONG(49, Sender.NODE),
    RELAY(29, Sender.ANYONE),
    RELAYED(30, Sender.NODE),
    UNREACHABLE(31, Sender.NODE),
    DEFERRED(57, Sender.NODE),

    // Between shards, and from the coordinator to them. The classes of the last three are with the code that runs them.
    SHARD_MARK(25, Sender.NODE),
    PACKED_MARK(93, Sender.NODE),
    SHARD_MARK_ACK(26, Sender.NODE),
    MOVE(27, Sender.NODE),
    MOVE_ACK(28, Sender.NODE),
    CENSUS(80, Sender.NODE),
    DELIVER(38, Sender.NODE),
    DELIVER_ACK(39, Sender.NODE),
    FILLED(68, Sender.NODE),
    INQUIRE(40, Sender.NODE),
    PASSED_READ(42, Sender.NODE),
    CONVOY(55, Sender.NODE),
    SHORTCUT(50, Sender.NODE),
    CYCLE(24, Sender.NODE),

    // A founding: from the coordinator to a shard and back, and between shards
    STEP(60, Sender.NODE),
    STEP_DONE(61, Sender.NODE),
    HOLDING(67, Sender.NODE),
    PROBE(62, Sender.NODE),
    PROBE_ACK(63, Sender.NODE),
    RELINK(70, Sender.NODE),

    // Families of messages, each with a second code: within a Raft group, and between nodes and the directory
    REPLICATION(22, Sender.NODE),
    MEMBERSHIP(23, Sender.NODE);

    /** A program keeps at most this many WRITE frames unanswered at one shard, and as many READ frames. */
    public static final int MAX_WRITES_IN_FLIGHT = 64;

    /** The longest READ or WRITE frame. */
    public static final int MAX_REQUEST_BYTES = 3 << 20;

    /** The most requests in one READ or WRITE frame. */
    public static final int MAX_REQUESTS = 16_384;

    /** The most references in one MARK or GATHER, or in each list of a ROOT_UPDATE. */
    public static final int MAX_REFS = 8192;

    private static final Codes<MessageType> CODES = Codes.of(MessageType.class);

    /** Who may send a frame. */
    public enum Sender {
        ANYONE,
        PROGRAM,
        NODE
    }

    private final int code;
    private final Sender sender;

    MessageType(int code, Sender sender) {
        this.code = code;
        this.sender = sender;
    }

    /** The type of a frame that begins with this byte. */
    public static MessageType of(byte first) {
        return CODES.get(first & 0xFF);
    }

    /** A4: whether a program's frame that begins with this byte keeps its lease or lets a cycle go on. It may be any byte. */
    public static boolean goesFirst(byte first) {
        return first == RENEW.code || first == REPORTED.code || first == MARK.code || first == GATHER.code;
    }

    public static MessageType read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }

    /** Whether it is a leader's answer to a program's requests, and so has a {@code ReplyHeader} before its body. */
    public boolean isReply() {
        return this == REPLY || this == PROVISIONAL_REPLY || this == PASSED_REPLY;
    }

    public Sender sender() {
        return sender;
    }
}
