package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * The program's own lease has been logged.
 *
 * @param leaseMs its minimum, as in a {@link JoinedMessage}
 */
public record JoinConfirmedMessage(long leaseMs) implements MessageBody {
    public static JoinConfirmedMessage read(Reader in) {
        return new JoinConfirmedMessage(in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.JOIN_CONFIRMED;
    }

    @Override
    public void write(Writer out) {
        out.i64(leaseMs);
    }
}
