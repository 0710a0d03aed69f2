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
    private static final int MAX_BYTES = 17 << 20;

    private static final int MIN_CHUNK_BYTES = 256;

    private final SendChunks source;
    private final BufferCharge charge;
    private final ArrayDeque<ByteBuf> chunks = new ArrayDeque<>(2);
    private final byte[] prefix = new byte[4];
    private int bytes;
    private int lastWriteBytes;

    /** Handed to the channel, and not yet known to have left it. */
    private int unwrittenBytes;

    private long handedOverBytes;

    SendBuffer(SendChunks source, BufferCharge charge) {
        this.source = source;
        this.charge = charge;
    }

    int bytes() {
        return bytes;
    }

    boolean hasRoomFor(int length) {
        return bytes + length <= MAX_BYTES && charge.admitsAnother(length, bytes + unwrittenBytes);
    }

    void add(byte[] frame, int offset, int length) {
        Bytes.putI32(prefix, 0, length);
        append(prefix, 0, 4, length + 4);
        append(frame, offset, length, length);
        charge.hold(bytes + unwrittenBytes);
    }

    private void append(byte[] from, int offset, int length, int comingBytes) {
        for (int done = 0; done < length; ) {
            ByteBuf tail = chunks.peekLast();
            if (tail == null || !tail.isWritable()) {
                // Guess that this turn will send what the last did, so that one chunk usually does.
                int wanted = Math.max(Math.max(comingBytes, MIN_CHUNK_BYTES), Math.max(bytes, 2 * lastWriteBytes));
                tail = source.take(wanted);
                chunks.add(tail);
            }
            int count = Math.min(length - done, tail.writableBytes());
            tail.writeBytes(from, offset + done, count);
            done += count;
        }
        bytes += length;
    }

    /** Hands over as much as the channel will take, in one gathering write, and returns how much. */
    int writeTo(Channel channel) {
        int written = 0;
        while (!chunks.isEmpty() && channel.isWritable()) {
            ByteBuf chunk = chunks.remove();
            written += chunk.readableBytes();
            bytes -= chunk.readableBytes(); // before the write, which may fail and so clear us
            channel.write(chunk, channel.voidPromise());
        }
        if (written == 0) return 0;
        lastWriteBytes = written;
        handedOverBytes += written;
        channel.flush();
        return written;
    }

    void setUnwrittenBytes(int count) {
        unwrittenBytes = count;
        charge.hold(bytes + unwrittenBytes);
    }

    /** Called at each sweep: whether the peer reads too slowly to be left memory that others want. */
    boolean isStalled() {
        return charge.isStalled(handedOverBytes - unwrittenBytes);
    }

    void clear() {
        while (!chunks.isEmpty()) chunks.remove().release();
        bytes = 0;
        setUnwrittenBytes(0);
    }
}
