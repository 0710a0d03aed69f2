package io.driftwood.raft;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;

/**
 * The kinds of REPLICATION frame. Each is {@code signal:u8 from:identity to:i64 term:i64} and then the body shown.
 * {@code to} is the incarnation that it is meant for, or 0 for whichever is there.
 */
enum RaftMessageType implements Coded {
    /** {@code previous:i64 previousTerm:i32 commit:i64 attempt:i64 answer:bool entry...}: see {@link Entry}. */
    APPEND(0),
    /** {@code index:i64 ready:bool willing:bool}: the log matches up to there, and is on the disk (R1). */
    APPEND_OK(1),
    /** {@code attempt:i64 previous:i64 hint:i64}: it does not match at {@code previous}; try at {@code hint}. */
    APPEND_REJECTED(2),
    /** {@code sequence:i64}: is this term still the latest? (R2) */
    READ_INDEX(3),
    /** {@code sequence:i64}: it was when the probe arrived. */
    READ_INDEX_ACK(4),
    /** {@code lastIndex:i64 lastTerm:i32} */
    PRE_VOTE(5),
    /** {@code granted:bool} */
    PRE_VOTE_REPLY(6),
    /** {@code lastIndex:i64 lastTerm:i32 sticky:bool} */
    VOTE(7),
    /** {@code granted:bool} */
    VOTE_REPLY(8),
    /** {@code lastIndex:i64 lastTerm:i32}: the leader asks this follower to stand at once. */
    TIMEOUT_NOW(9),
    /** {@code copy:i64 number:i32 last:bool bytes}: a piece of a checkpoint. Number 0 is its {@link LogPosition}. */
    INSTALL_SNAPSHOT(10),
    /** {@code copy:i64 next:i32} */
    INSTALL_SNAPSHOT_ACK(11),
    /** Empty. A leader wants to add the node's member, whoever that is. */
    INCARNATION_QUERY(12),
    /** {@code addressed:i64}: a frame for that incarnation reached this one instead, which proves that it is dead. */
    INCARNATION_REPLY(13),
    /** {@code placement? sentNs:i64}: a member without a leader asks how things stand (R4). */
    RECOVERY_QUERY(14),
    /** {@code placement? sentNs:i64} and a {@link RecoveryReport}. */
    RECOVERY_REPORT(15),
    /** {@code logEpoch:u8}: asks a recovering member to accept the sender as this term's leader (R4). */
    RECOVERY_VOTE(16),
    /** Empty. */
    RECOVERY_VOTE_GRANTED(17);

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
    boolean needsAnswer() {
        return this == APPEND
                || this == INCARNATION_QUERY
                || this == RECOVERY_QUERY
                || this == PRE_VOTE
                || this == VOTE;
    }
}
