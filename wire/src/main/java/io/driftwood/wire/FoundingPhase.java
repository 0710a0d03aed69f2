package io.driftwood.wire;

/** The phases of a founding, in order. Each is complete on every shard before the next begins on any. */
public enum FoundingPhase implements Coded {
    /** Shards drop their cycles and end their programs, and list the transactions in doubt. They do not speak to each other yet. */
    DROP(0),
    /** They empty their outboxes, decide their prepared transactions, and finish or call off their moves. */
    SETTLE(1),
    /** After a loss, those that have lost nothing have the ids of the objects that migrated to them lead there again (T7). */
    RELINK(5),
    /** So do those that may have lost writes, where an id leads nowhere else. */
    RELINK_OLDER(6),
    /** After a loss, they free unfilled blanks and forwarders that lead nowhere. It is repeated until it frees nothing. */
    PRUNE(2),
    /** They gather the type numbers in use and, after a loss, the references to lost objects. */
    SURVEY(3),
    /** The directory lets programs in. */
    OPEN(4);

    private static final Codes<FoundingPhase> CODES = Codes.of(FoundingPhase.class);
    private final int code;

    FoundingPhase(int code) {
        this.code = code;
    }

    public static FoundingPhase read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }
}
