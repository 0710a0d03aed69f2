package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Which of a shard's objects a program still holds, and which it has sent to other shards (L2).
 *
 * @param resolved the latest frame whose reply it takes into account
 * @param exportAll stands in for lists that are too long: all that the program was lent becomes exported
 * @param sent repeated, as {@code exportAll} is, until it is acknowledged
 */
public record RootUpdateMessage(long sequence, long resolved, boolean exportAll, long[] held, long[] sent)
        implements MessageBody {
    public static RootUpdateMessage read(Reader in) {
        return new RootUpdateMessage(in.i64(), in.i64(), in.bool(), in.longs(), in.longs());
    }

    @Override
    public MessageType type() {
        return MessageType.ROOT_UPDATE;
    }

    @Override
    public void write(Writer out) {
        out.i64(sequence).i64(resolved).bool(exportAll).longs(held).longs(sent);
    }
}
