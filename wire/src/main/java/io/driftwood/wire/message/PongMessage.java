package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Answers a ping, by the way that it came.
 *
 * @param heldNs how long the answer waited for its turn, which is no part of the round trip (N2)
 */
public record PongMessage(int link, long sentNs, long heldNs) implements MessageBody {
    public static PongMessage read(Reader in) {
        return new PongMessage(in.i32(), in.i64(), in.i64());
    }

    @Override
    public MessageType type() {
        return MessageType.PONG;
    }

    @Override
    public void write(Writer out) {
        out.i32(link).i64(sentNs).i64(heldNs);
    }
}
