package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Part of a program's report of its roots (G2, G4).
 *
 * @param token comes back in the acknowledgement
 */
public record MarkMessage(long cycle, long token, long[] refs) implements MessageBody {
    public static MarkMessage read(Reader in) {
        return new MarkMessage(in.i64(), in.i64(), in.longs());
    }

    @Override
    public MessageType type() {
        return MessageType.MARK;
    }

    @Override
    public void write(Writer out) {
        out.i64(cycle).i64(token).longs(refs);
    }
}
