package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * What a DETOUR held, from the node that carries it to the leader of its group.
 *
 * @param inner a view of that frame, not a copy
 */
public record DetourOnwardMessage(int program, Reader inner) implements MessageBody {
    public static DetourOnwardMessage read(Reader in) {
        return new DetourOnwardMessage(in.i32(), in);
    }

    @Override
    public MessageType type() {
        return MessageType.DETOUR_ONWARD;
    }

    @Override
    public void write(Writer out) {
        out.i32(program).raw(inner.array(), inner.position(), inner.remaining());
    }
}
