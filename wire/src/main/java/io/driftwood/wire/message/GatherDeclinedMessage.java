package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** G17: the shard has no room for others' marks, so the program must send each to its own shard. */
public record GatherDeclinedMessage(long cycle) implements MessageBody {
    public static GatherDeclinedMessage read(Reader in) {
        return new GatherDeclinedMessage(in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.GATHER_DECLINED;
    }

    @Override
    public void write(Writer out) {
        out.i64(cycle);
    }
}
