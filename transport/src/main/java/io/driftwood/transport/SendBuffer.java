package io.driftwood.transport;

import io.driftwood.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;

/**
 * A link's frames, each after its length, in pooled native chunks that the socket can take as they are. It holds no
 * memory while it is empty.
 */
final class SendBuffer {
    /** Room for two of the largest frames. */
    private static final int LIMIT_BYTES = 17 << 20;
    /** Once all links together hold this much, only those that are keeping up may add to it. */
    private static final long SHARED_LIMIT_BYTES = 128 << 20;

    private static final int KEEPING_UP_BYTES = 256 << 10;
    private static final int MIN_CHUNK_BYTES = 256;
    private static final int MAX_CHUNK_BYTES = 32 << 10;

    private final Sockets sockets;
    private final ArrayDeque<ByteBuf> chunks = new ArrayDeque<>(2);
    private final byte[] prefix = new byte[4];
    private int bytes;
    private int lastWriteBytes;

    SendBuffer(Sockets sockets) {
        this.sockets = sockets;
    }

    int bytes() {
        return bytes;
    }

    boolean hasRoomFor(int length) {
        return bytes + length <= LIMIT_BYTES && (bytes < KEEPING_UP_BYTES || sockets.queuedBytes < SHARED_LIMIT_BYTES);
    }

    void add(byte[] frame, int offset, int length) {
        Bytes.putI32(prefix, 0, length);
        append(prefix, 0, 4, length + 4);
        append(frame, offset, length, length);
    }

    private void append(byte[] source, int offset, int length, int comingBytes) {
        for (int done = 0; done < length; ) {
            ByteBuf tail = chunks.peekLast();
            if (tail == null || !tail.isWritable()) {
                // Guess that this turn will send what the last did, so that one chunk usually does.
                int wanted = Math.max(Math.max(comingBytes, MIN_CHUNK_BYTES), Math.max(bytes, 2 * lastWriteBytes));
                tail = sockets.allocator.directBuffer(Math.min(wanted, MAX_CHUNK_BYTES));
                chunks.add(tail);
            }
            int count = Math.min(length - done, tail.writableBytes());
            tail.writeBytes(source, offset + done, count);
            done += count;
        }
        bytes += length;
        sockets.queuedBytes += length;
    }

    /** Hands over as much as the channel will take, in one gathering write, and returns how much. */
    int writeTo(Channel channel) {
        int written = 0;
        while (!chunks.isEmpty() && channel.isWritable()) {
            ByteBuf chunk = chunks.remove();
            written += chunk.readableBytes();
            bytes -= chunk.readableBytes(); // before the write, which may fail and so clear us
            sockets.queuedBytes -= chunk.readableBytes();
            channel.write(chunk, channel.voidPromise());
        }
        if (written == 0) return 0;
        lastWriteBytes = written;
        channel.flush();
        return written;
    }

    void clear() {
        while (!chunks.isEmpty()) chunks.remove().release();
        sockets.queuedBytes -= bytes;
        bytes = 0;
    }
}
