package io.driftwood.wire;

import static io.driftwood.wire.Invariants.check;

import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Longs at positions that only grow, and that stay the same when earlier ones are dropped. They lie in small chunks:
 * growing one large array would copy it all, and make the JVM find megabytes of fresh memory, in one turn.
 */
public final class LongQueue {
    private static final int CHUNK_BITS = 9;
    private static final int IN_CHUNK = (1 << CHUNK_BITS) - 1;
    private static final long[] NO_CHUNK = {};

    /** A ring, by the chunk's number. */
    private long[][] chunks = {NO_CHUNK};

    private long start;
    private long end;

    /** Chunks that have been dropped, if they are used again. */
    private @Nullable ArrayDeque<long[]> spare;

    /** One that makes no garbage once it has been as long as it gets, and so can't lend its {@link #chunks}. */
    public static LongQueue reusing() {
        var queue = new LongQueue();
        queue.spare = new ArrayDeque<>();
        return queue;
    }

    public long start() {
        return start;
    }

    /** The position that the next one will have. */
    public long end() {
        return end;
    }

    public long size() {
        return end - start;
    }

    public long get(long position) {
        check(position >= start && position < end, "a position is in its queue");
        return chunks[place(position)][(int) position & IN_CHUNK];
    }

    /** All of it, uncopied. Only {@link #set}, or adding after {@link #dropFrom}, can change what these show. */
    public List<LongBuffer> chunks() {
        check(spare == null, "chunks that are lent are not used again");
        List<LongBuffer> all = new ArrayList<>();
        for (long at = start; at < end; at = (at | IN_CHUNK) + 1) {
            int count = (int) (Math.min(end, (at | IN_CHUNK) + 1) - at);
            all.add(LongBuffer.wrap(chunks[place(at)], (int) at & IN_CHUNK, count));
        }
        return all;
    }

    public void set(long position, long value) {
        check(position >= start && position < end, "a position is in its queue");
        chunks[place(position)][(int) position & IN_CHUNK] = value;
    }

    public void add(long value) {
        if ((end >>> CHUNK_BITS) - (start >>> CHUNK_BITS) == chunks.length) grow();
        if (chunks[place(end)] == NO_CHUNK)
            chunks[place(end)] = spare == null || spare.isEmpty() ? new long[IN_CHUNK + 1] : spare.pop();
        set(end++, value);
    }

    public void addAll(LongBuffer values) {
        while (values.hasRemaining()) {
            add(values.get());
            int count = Math.min(values.remaining(), (int) -end & IN_CHUNK);
            values.get(chunks[place(end - 1)], (int) end & IN_CHUNK, count);
            end += count;
        }
    }

    private void grow() {
        long[][] old = chunks;
        chunks = new long[2 * old.length][];
        Arrays.fill(chunks, NO_CHUNK);
        for (long number = start >>> CHUNK_BITS; number < end >>> CHUNK_BITS; number++)
            chunks[(int) number & chunks.length - 1] = old[(int) number & old.length - 1];
    }

    private int place(long position) {
        return (int) (position >>> CHUNK_BITS) & chunks.length - 1;
    }

    public void dropBefore(long position) {
        check(position <= end, "only what is in a queue is dropped");
        for (long at = start & ~IN_CHUNK; at + IN_CHUNK < position; at += IN_CHUNK + 1) {
            if (spare != null) spare.push(chunks[place(at)]);
            chunks[place(at)] = NO_CHUNK;
        }
        start = Math.max(start, position);
    }

    public void dropFrom(long position) {
        check(position >= start && position <= end, "only what is in a queue is dropped");
        end = position;
    }

    /** Empties it. The next one will have this position. */
    public void restartAt(long position) {
        chunks = new long[][] {NO_CHUNK};
        start = position;
        end = position;
    }
}
