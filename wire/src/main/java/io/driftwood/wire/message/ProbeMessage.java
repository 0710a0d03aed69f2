package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** In a step of a founding, one shard asks another which of these references name no object. */
public record ProbeMessage(int source, int step, long token, long[] refs) implements MessageBody {
    public static ProbeMessage read(Reader in) {
        return new ProbeMessage(in.u16(), in.i32(), in.i64(), in.longs());
    }

    @Override
    public MessageType type() {
        return MessageType.PROBE;
    }

    @Override
    public void write(Writer out) {
        out.u16(source).i32(step).i64(token).longs(refs);
    }
}
