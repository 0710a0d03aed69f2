package io.driftwood.shard;

import io.driftwood.wire.Reader;

/**
 * What a shard's log entries are made of. An entry is {@code epoch:u8 clockMs:i64 limitBytes:i64} and then records,
 * each {@code kind:u8 length:i32 body}. The header brings in all that members could not otherwise agree on.
 */
enum RecordKind {
    /** {@code program:i32} and the body of a WRITE frame. */
    WRITE,
    /** The body of a MOVE frame, at the shard that it was sent to. */
    MOVE,
    /** The body of a MOVE_ACK frame, at the source. */
    MOVE_ACK,
    COLLECTOR,
    /** {@code shard:u16...}: shards that the leader's map shows as open, and that the log has not named yet. */
    PEERS,
    /** {@code program:i32 resolved:i64}: it has the replies up to that one, and has no WRITE on which to say so. */
    RESOLVED;

    private static final RecordKind[] ALL = values();

    static RecordKind read(Reader in) {
        return in.oneOf(ALL);
    }
}
