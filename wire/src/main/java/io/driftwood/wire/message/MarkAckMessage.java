package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** A program's marks are in the shard's log (G4). */
public record MarkAckMessage(long cycle, long token) implements MessageBody {
    public static MarkAckMessage read(Reader in) {
        return new MarkAckMessage(in.i64(), in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.MARK_ACK;
    }

    @Override
    public void write(Writer out) {
        out.i64(cycle).i64(token);
    }
}
