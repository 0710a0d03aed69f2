package io.driftwood.wire.message;

import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Goes just ahead of ROOTS in a large cluster, and spares the program an exchange with each shard (G17, X11). A program that misses it loses
 * only time.
 *
 * @param terms for each of the shards, a term whose leader was confirmed after this cycle's barrier had come on there
 */
public record BarriersMessage(long cycle, int[] shards, long[] terms) implements MessageBody {
    public static final int SINCE_PROTOCOL = 11;

    public static BarriersMessage read(Reader in) {
        var read = new BarriersMessage(in.i64(), in.ints(), in.longs());
        if (read.shards.length != read.terms.length) throw new MalformedException("each shard must have one term");
        return read;
    }

    @Override
    public MessageType type() {
        return MessageType.BARRIERS;
    }

    @Override
    public void write(Writer out) {
        out.i64(cycle).ints(shards).longs(terms);
    }
}
