package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** Those of a {@link ProbeMessage}'s references that name no object. */
public record ProbeAckMessage(int destination, long token, long[] absent) implements MessageBody {
    public static ProbeAckMessage read(Reader in) {
        return new ProbeAckMessage(in.u16(), in.i64(), in.longs());
    }

    @Override
    public MessageType type() {
        return MessageType.PROBE_ACK;
    }

    @Override
    public void write(Writer out) {
        out.u16(destination).i64(token).longs(absent);
    }
}
