package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Asks for one WAKE when the channel has a message. A leader may forget, so ask now and then (T2). */
public record WatchMessage(long channel) implements MessageBody {
    public static WatchMessage read(Reader in) {
        return new WatchMessage(in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.WATCH;
    }

    @Override
    public void write(Writer out) {
        out.i64(channel);
    }
}
