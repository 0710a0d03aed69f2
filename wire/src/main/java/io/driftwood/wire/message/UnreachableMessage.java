package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * The relay does not hear from the node, or has no room for frames to it (N5). The node itself sends one through the relay if
 * it has no room for an answer.
 */
public record UnreachableMessage(int relay, int node) implements MessageBody {
    public static UnreachableMessage read(Reader in) {
        return new UnreachableMessage(in.i32(), in.i32());
    }

    @Override
    public MessageType type() {
        return MessageType.UNREACHABLE;
    }

    @Override
    public void write(Writer out) {
        out.i32(relay).i32(node);
    }
}
