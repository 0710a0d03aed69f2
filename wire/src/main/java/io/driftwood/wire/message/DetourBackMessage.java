package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * What comes back from a detour: to its carrier, and from there to the program.
 *
 * @param inner a view of that frame, not a copy
 */
public record DetourBackMessage(int program, Reader inner) implements MessageBody {
    public static DetourBackMessage read(Reader in) {
        return new DetourBackMessage(in.i32(), in);
    }

    @Override
    public MessageType type() {
        return MessageType.DETOUR_BACK;
    }

    @Override
    public void write(Writer out) {
        out.i32(program).raw(inner.array(), inner.position(), inner.remaining());
    }
}
