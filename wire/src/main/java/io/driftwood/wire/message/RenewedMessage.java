package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** The lease is renewed. */
public record RenewedMessage(long mapVersion) implements MessageBody {
    public static RenewedMessage read(Reader in) {
        return new RenewedMessage(in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.RENEWED;
    }

    @Override
    public void write(Writer out) {
        out.i64(mapVersion);
    }
}
