package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Sent only for a root update that exported something. */
public record RootUpdateAckMessage(long sequence) implements MessageBody {
    public static RootUpdateAckMessage read(Reader in) {
        return new RootUpdateAckMessage(in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.ROOT_UPDATE_ACK;
    }

    @Override
    public void write(Writer out) {
        out.i64(sequence);
    }
}
