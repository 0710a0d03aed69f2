package io.driftwood.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import org.jspecify.annotations.Nullable;

/**
 * Netty's, except that it is given only whole records. So it keeps no part of the buffer that a read was made into, which all of a
 * loop's connections can then share, and between reads a connection holds no more than one record (M1). It sees to the
 * handshake, the hellos and the close, and {@link TlsRecords} to all that comes between.
 */
final class TlsHandler extends SslHandler {
    private static final int HEADER_BYTES = 5;
    /** RFC 8446, 5.2. */
    private static final int MAX_RECORD_BYTES = HEADER_BYTES + (1 << 14) + 256;

    private static final int MAJOR_VERSION = 3;

    /** The beginning of a record whose rest has yet to be read. */
    private @Nullable ByteBuf partial;

    private final SocketContext shared;

    /** Null until the connection is open. */
    private @Nullable TlsRecords records;

    private boolean hasUnflushedRecords;

    TlsHandler(SslContext tls, SocketContext shared) {
        super(tls.newEngine(shared.allocator), shared.handshakes);
        this.shared = shared;
        setHandshakeTimeoutMillis(0); // TcpConnection.sweep has the deadline
        setCloseNotifyFlushTimeoutMillis(100);
    }

    /** The hellos have been exchanged. */
    void opened(ChannelHandlerContext context) {
        records = new TlsRecords(engine(), context, shared);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) throws Exception {
        if (records == null) {
            super.write(context, message, promise);
            return;
        }
        ByteBuf frames = (ByteBuf) message;
        hasUnflushedRecords = true;
        try {
            records.encrypt(frames.internalNioBuffer(frames.readerIndex(), frames.readableBytes()));
            promise.trySuccess();
        } finally {
            frames.release();
        }
    }

    @Override
    public void flush(ChannelHandlerContext context) throws Exception {
        boolean isOurs = hasUnflushedRecords;
        hasUnflushedRecords = false;
        if (isOurs) context.flush();
        else super.flush(context);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        ByteBuf read = (ByteBuf) message;
        try {
            // Netty calls this with nothing, to go on after a task of the handshake.
            if (!read.isReadable()) super.channelRead(context, read.retain());
            while (read.isReadable() && !context.isRemoved()) {
                int wholeBytes = partial == null ? wholeRecordBytes(read) : 0;
                if (wholeBytes > 0) take(context, read, wholeBytes);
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
        try {
            take(context, record, record.readableBytes());
        } finally {
            record.release();
        }
    }

    private void take(ChannelHandlerContext context, ByteBuf whole, int bytes) throws Exception {
        // Netty may still have some that came during a task of the handshake.
        if (records == null || actualReadableBytes() > 0) super.channelRead(context, whole.readRetainedSlice(bytes));
        else records.decrypt(whole, bytes);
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
