package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Asks a node to show that this way to it works, in both directions (N4).
 *
 * @param link the number that the sender has for the link, since the answer may come by another connection
 * @param sentNs by the clock of the sender
 * @param isDetour whether it comes through a relay because the direct link is silent (N6)
 */
public record PingMessage(int link, long sentNs, boolean isDetour) implements MessageBody {
    public static PingMessage read(Reader in) {
        return new PingMessage(in.i32(), in.i64(), in.bool());
    }

    @Override
    public MessageType type() {
        return MessageType.PING;
    }

    @Override
    public void write(Writer out) {
        out.i32(link).i64(sentNs).bool(isDetour);
    }
}
