package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** The program has expired (T3). From the directory or from a shard. */
public record ExpiredMessage(int program) implements MessageBody {
    public static ExpiredMessage read(Reader in) {
        return new ExpiredMessage(in.i32());
    }

    @Override
    public MessageType type() {
        return MessageType.EXPIRED;
    }

    @Override
    public void write(Writer out) {
        out.i32(program);
    }
}
