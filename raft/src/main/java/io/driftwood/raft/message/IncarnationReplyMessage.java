package io.driftwood.raft.message;

import io.driftwood.raft.log.LogPosition;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * A frame for another incarnation reached the sender instead, which proves that the other is dead (R4).
 *
 * @param addressed that incarnation, or 0 in answer to an {@link IncarnationQueryMessage}
 * @param committed the latest place that the sender knows to be committed
 */
public record IncarnationReplyMessage(long addressed, LogPosition committed) implements RaftMessageBody {
    public static IncarnationReplyMessage read(Reader in) {
        return new IncarnationReplyMessage(in.i64(), LogPosition.read(in));
    }

    @Override
    public RaftMessageType type() {
        return RaftMessageType.INCARNATION_REPLY;
    }

    @Override
    public void write(Writer out) {
        committed.write(out.i64(addressed));
    }
}
