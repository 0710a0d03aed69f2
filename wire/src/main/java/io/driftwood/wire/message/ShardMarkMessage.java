package io.driftwood.wire.message;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * References that the source's trace has reached on another shard (G4): {@code source:u16 cycle:i64 token:i64 hops:u8
 * refs:i64[]}. A cycle sends millions, so this is a flyweight, and a frame is built in place as they are found.
 */
public final class ShardMarkMessage {
    private static final int COUNT_AT = 22;
    private static final int REFS_AT = COUNT_AT + 4;

    private int source;
    private long cycle;
    private long token;
    private int hops;
    private long[] refs = {};
    private int count;

    public static Writer begin(Writer frame, int destination, int source, long cycle, long token, int hops) {
        return frame.begin(MessageType.SHARD_MARK, destination)
                .u16(source)
                .i64(cycle)
                .i64(token)
                .u8(hops)
                .i32(0);
    }

    public static void add(Writer frame, long ref) {
        frame.i64(ref);
    }

    public static void end(Writer frame) {
        Bytes.putI32(frame.array(), COUNT_AT, (frame.length() - REFS_AT) / Long.BYTES);
    }

    public ShardMarkMessage read(Reader in) {
        source = in.u16();
        cycle = in.i64();
        token = in.i64();
        hops = in.u8();
        count = in.count(Long.BYTES);
        if (count > MessageType.MAX_REFS) throw new MalformedException("too many marks in one frame");
        if (count > refs.length) refs = new long[count];
        for (int i = 0; i < count; i++) refs[i] = in.i64();
        return this;
    }

    public int source() {
        return source;
    }

    public long cycle() {
        return cycle;
    }

    /** It comes back in the acknowledgement. */
    public long token() {
        return token;
    }

    /** How many times in a row the mark has gone on to a shard that had nothing else to trace (G12), up to 255. */
    public int hops() {
        return hops;
    }

    /** Only the first {@link #count} are this frame's, and only until the next is read. */
    public long[] refs() {
        return refs;
    }

    public int count() {
        return count;
    }
}
