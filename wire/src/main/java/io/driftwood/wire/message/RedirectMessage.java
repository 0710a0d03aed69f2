package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * This node does not lead the group (R7).
 *
 * @param leader a node, or 0 if unknown
 */
public record RedirectMessage(long term, int leader) implements MessageBody {
    public static RedirectMessage read(Reader in) {
        return new RedirectMessage(in.i64(), in.i32());
    }

    @Override
    public MessageType type() {
        return MessageType.REDIRECT;
    }

    @Override
    public void write(Writer out) {
        out.i64(term).i32(leader);
    }
}
