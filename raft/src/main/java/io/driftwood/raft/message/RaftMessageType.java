package io.driftwood.raft.message;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;

/**
 * The kinds of message between members. Each has a class of its own in this package.
 */
public enum RaftMessageType implements Coded {
    APPEND(0),
    APPEND_OK(1),
    APPEND_REJECTED(2),
    READ_INDEX(3),
    READ_INDEX_ACK(4),
    PRE_VOTE(5),
    PRE_VOTE_REPLY(6),
    VOTE(7),
    VOTE_REPLY(8),
    TIMEOUT_NOW(9),
    INSTALL_SNAPSHOT(10),
    INSTALL_SNAPSHOT_ACK(11),
    INCARNATION_QUERY(12),
    INCARNATION_REPLY(13),
    RECOVERY_QUERY(14),
    RECOVERY_REPORT(15),
    RECOVERY_VOTE(16),
    RECOVERY_VOTE_GRANTED(17),
    EXCUSE(18),
    NO_ROOM(19),
    FAREWELL(20),
    FAREWELL_ACK(21),
    TESTIFIED_REPORT(22),
    FORWARD(23),
    /** An {@link AppendOkMessage} from a voter that is losing ground. */
    APPEND_OK_BEHIND(31);

    private static final Codes<RaftMessageType> CODES = Codes.of(RaftMessageType.class);

    private final int code;

    RaftMessageType(int code) {
        this.code = code;
    }

    static RaftMessageType read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }

    /** Whether a node that has no member of the group makes an empty one to take this. */
    public boolean needsAnswer() {
        return this == APPEND
                || this == INCARNATION_QUERY
                || this == RECOVERY_QUERY
                || this == PRE_VOTE
                || this == VOTE;
    }
}
