package io.driftwood.heap;

import io.driftwood.wire.Writer;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayDeque;

/**
 * Bytes that grow with a shard, put together in one turn and taken out over many. They are held in small arrays, for
 * the reason that {@link Bitmap} gives, and what will not change meanwhile is not copied at all.
 */
public final class ChunkedBuffer {
    private static final int PIECE_BYTES = 8 << 10;

    private final ArrayDeque<Buffer> queue = new ArrayDeque<>();
    private final Writer latest = new Writer(1024);

    /** Where to write the next few kilobytes. Ask again before writing more. */
    public Writer next() {
        if (latest.length() >= PIECE_BYTES) queueLatest();
        return latest;
    }

    /** Adds longs that will never change. */
    public void share(LongBuffer longs) {
        queueLatest();
        queue.add(longs);
    }

    private void queueLatest() {
        if (latest.length() > 0) queue.add(ByteBuffer.wrap(latest.toArray()));
        latest.truncate(0);
    }

    public boolean isEmpty() {
        return queue.isEmpty() && latest.length() == 0;
    }

    /** Moves the first so many bytes out, or up to seven more. */
    public void moveTo(Writer out, int bytes) {
        queueLatest();
        while (bytes > 0 && !queue.isEmpty()) {
            bytes -= move(queue.getFirst(), out, bytes);
            if (!queue.getFirst().hasRemaining()) queue.remove();
        }
    }

    private static int move(Buffer piece, Writer out, int bytes) {
        int width = piece instanceof LongBuffer ? 8 : 1;
        int count = Math.min(piece.remaining(), Math.ceilDiv(bytes, width));
        int at = out.reserve(width * count);
        if (piece instanceof LongBuffer from) longs(out.array(), at, count).put(0, from, from.position(), count);
        else ((ByteBuffer) piece).get(piece.position(), out.array(), at, count);
        piece.position(piece.position() + count);
        return width * count;
    }

    /** For copies in bulk, since those run too seldom to be compiled. */
    public static LongBuffer longs(byte[] bytes, int offset, int count) {
        return ByteBuffer.wrap(bytes, offset, 8 * count)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer();
    }
}
