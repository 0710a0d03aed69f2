package io.driftwood.replication;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;

/**
 * The kinds of REPLICATION frame. Each is {@code signal:u8 from:identity to:i64 term:i64} and then the body shown.
 * {@code to} is the incarnation that it is meant for, or 0 for whichever is there.
 */
enum Signal implements Coded {
    /** {@code previous:i64 previousTerm:i32 commit:i64 attempt:i64 answer:bool entry...}: see {@link Entry}. */
    APPEND(0),
    /** {@code index:i64 ready:bool willing:bool}: the log matches up to there, and is on the disk (R1). */
    ACCEPTED(1),
    /** {@code attempt:i64 previous:i64 hint:i64}: it does not match at {@code previous}; try at {@code hint}. */
    REFUSED(2),
    /** {@code sequence:i64}: is this term still the latest? (R2) */
    PROBE(3),
    /** {@code sequence:i64}: it was when the probe arrived. */
    CONFIRMED(4),
    /** {@code lastIndex:i64 lastTerm:i32} */
    PRE_VOTE(5),
    /** {@code granted:bool} */
    PRE_VOTED(6),
    /** {@code lastIndex:i64 lastTerm:i32 sticky:bool} */
    VOTE(7),
    /** {@code granted:bool} */
    VOTED(8),
    /** {@code lastIndex:i64 lastTerm:i32}: the leader asks this follower to stand at once. */
    TAKE_OVER(9),
    /** {@code copy:i64 number:i32 last:bool bytes}: a piece of a checkpoint. Number 0 is its {@link Cut}. */
    CHUNK(10),
    /** {@code copy:i64 next:i32} */
    CHUNK_TAKEN(11),
    /** Empty. A leader wants to add the node's member, whoever that is. */
    WHO(12),
    /** {@code addressed:i64}: a frame for that incarnation reached this one instead, which proves that it is dead. */
    HERE(13),
    /** {@code placement? sentNs:i64}: a member without a leader asks how things stand (R4). */
    SURVEY(14),
    /** {@code placement? sentNs:i64} and a {@link Report}. */
    REPORT(15),
    /** {@code logEpoch:u8}: asks a recovering member to accept the sender as this term's leader (R4). */
    CLAIM(16),
    /** Empty. */
    GRANTED(17);

    private static final Codes<Signal> CODES = Codes.of(Signal.class);

    private final int code;

    Signal(int code) {
        this.code = code;
    }

    static Signal read(Reader in) {
        return CODES.read(in);
    }

    @Override
    public int code() {
        return code;
    }

    /** Whether a node that has no member of the group makes an empty one to take this. */
    boolean needsAnswer() {
        return this == APPEND || this == WHO || this == SURVEY || this == PRE_VOTE || this == VOTE;
    }
}
