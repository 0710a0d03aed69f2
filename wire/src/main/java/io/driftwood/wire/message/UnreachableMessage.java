package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * The relay does not hear from the node (N5). Inside a {@link RelayedMessage} from the node, it says only that the link between
 * the two is crowded, one way or the other.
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
