package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * G17: part of a program's report that has marks for several shards. The one that it is sent to passes them on, and answers as it does a MARK.
 *
 * @param token comes back in the answer
 */
public record GatherMessage(long cycle, long token, long[] refs) implements MessageBody {
    public static GatherMessage read(Reader in) {
        return new GatherMessage(in.i64(), in.i64(), in.longs());
    }

    @Override
    public MessageType type() {
        return MessageType.GATHER;
    }

    @Override
    public void write(Writer out) {
        out.i64(cycle).i64(token).longs(refs);
    }
}
