package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** There is no room for another program. It may ask again. */
public record JoinRefusedMessage(long nonce, String reason) implements MessageBody {
    public static JoinRefusedMessage read(Reader in) {
        return new JoinRefusedMessage(in.i64(), in.string());
    }

    @Override
    public MessageType type() {
        return MessageType.JOIN_REFUSED;
    }

    @Override
    public void write(Writer out) {
        out.i64(nonce).string(reason);
    }
}
