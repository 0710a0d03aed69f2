package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Another shard's marks are in the destination's log (G4). It goes to the source's group. */
public record ShardMarkAckMessage(int destination, long cycle, long token) implements MessageBody {
    public static ShardMarkAckMessage read(Reader in) {
        return new ShardMarkAckMessage(in.u16(), in.i64(), in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.SHARD_MARK_ACK;
    }

    @Override
    public void write(Writer out) {
        out.u16(destination).i64(cycle).i64(token);
    }
}
