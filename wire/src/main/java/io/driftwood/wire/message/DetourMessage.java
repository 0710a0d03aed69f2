package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * A whole READ, WRITE or MARK, for the coordinator to pass to a shard that is silent (G10). Or a RENEW, REPORTED,
 * LEAVE or such a DETOUR, for any node to pass to the coordinator (G11).
 *
 * @param inner a view of that frame, not a copy
 */
public record DetourMessage(Reader inner) implements MessageBody {
    public static DetourMessage read(Reader in) {
        return new DetourMessage(in);
    }

    @Override
    public MessageType type() {
        return MessageType.DETOUR;
    }

    @Override
    public void write(Writer out) {
        out.raw(inner.array(), inner.position(), inner.remaining());
    }
}
