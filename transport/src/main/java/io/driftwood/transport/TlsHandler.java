package io.driftwood.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Netty's, except that it is given only whole records. So it keeps no part of the buffer that a read was made into, which all of a
 * loop's connections can then share, and between reads a connection holds no more than one record (M1).
 */
final class TlsHandler extends SslHandler {
    private static final int HEADER_BYTES = 5;
    /** RFC 8446, 5.2. */
    private static final int MAX_RECORD_BYTES = HEADER_BYTES + (1 << 14) + 256;

    private static final int MAJOR_VERSION = 3;

    /** The beginning of a record whose rest has yet to be read. */
    private @Nullable ByteBuf partial;

    TlsHandler(SslContext tls, ByteBufAllocator allocator, Executor helpers) {
        super(tls.newEngine(allocator), helpers);
        setHandshakeTimeoutMillis(0); // TcpConnection.sweep has the deadline
        setCloseNotifyFlushTimeoutMillis(100);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        ByteBuf read = (ByteBuf) message;
        try {
            // Netty calls this with nothing, to go on after a task of the handshake.
            if (!read.isReadable()) super.channelRead(context, read.retain());
            while (read.isReadable() && !context.isRemoved()) {
                int wholeBytes = partial == null ? wholeRecordBytes(read) : 0;
                if (wholeBytes > 0) super.channelRead(context, read.readRetainedSlice(wholeBytes));
                else gather(context, read);
            }
        } finally {
            read.release();
        }
    }

    private void gather(ChannelHandlerContext context, ByteBuf read) throws Exception {
        ByteBuf record =
                partial != null ? partial : context.alloc().directBuffer(recordBytes(read, read.readerIndex()));
        partial = record;
        int wanted = record.isReadable() ? recordBytes(record, 0) : HEADER_BYTES;
        if (wanted > record.capacity()) record.capacity(wanted);
        record.writeBytes(read, Math.min(read.readableBytes(), wanted - record.readableBytes()));
        if (record.readableBytes() < recordBytes(record, 0)) return;
        partial = null;
        super.channelRead(context, record);
    }

    private static int wholeRecordBytes(ByteBuf read) {
        int at = read.readerIndex();
        for (int next; (next = at + recordBytes(read, at)) <= read.writerIndex(); ) at = next;
        return at - read.readerIndex();
    }

    /** As far as the bytes tell. What is no record counts as a whole one, so that Netty sees it at once, and says what is wrong. */
    private static int recordBytes(ByteBuf bytes, int at) {
        if (bytes.writerIndex() - at < HEADER_BYTES) return HEADER_BYTES;
        int length = HEADER_BYTES + bytes.getUnsignedShort(at + 3);
        return bytes.getByte(at + 1) == MAJOR_VERSION && length <= MAX_RECORD_BYTES ? length : bytes.writerIndex() - at;
    }

    @Override
    public void handlerRemoved0(ChannelHandlerContext context) throws Exception {
        if (partial != null) partial.release();
        partial = null;
        super.handlerRemoved0(context);
    }
}
