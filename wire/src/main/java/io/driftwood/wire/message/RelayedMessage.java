package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * What a {@link RelayMessage} held, from the relay, which vouches for who sent it (N7).
 *
 * @param token the digest of the token that a program showed. It is left empty except in a renewal or a write
 * @param inner a view of the frame, not a copy
 */
public record RelayedMessage(int from, int loop, int relay, String token, Reader inner) implements MessageBody {
    public static RelayedMessage read(Reader in) {
        return new RelayedMessage(in.i32(), in.u8(), in.i32(), in.string(), in);
    }

    @Override
    public MessageType type() {
        return MessageType.RELAYED;
    }

    @Override
    public void write(Writer out) {
        out.i32(from).u8(loop).i32(relay).string(token).raw(inner.array(), inner.position(), inner.remaining());
    }
}
