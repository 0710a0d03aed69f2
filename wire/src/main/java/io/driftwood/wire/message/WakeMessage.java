package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** The channel has a message, or had one a moment ago. */
public record WakeMessage(long channel) implements MessageBody {
    public static WakeMessage read(Reader in) {
        return new WakeMessage(in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.WAKE;
    }

    @Override
    public void write(Writer out) {
        out.i64(channel);
    }
}
