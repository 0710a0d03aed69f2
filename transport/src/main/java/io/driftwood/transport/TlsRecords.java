package io.driftwood.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;

/**
 * An open connection's records, passed straight between its engine and the loop's own buffers. Netty's handler would take a pooled
 * buffer and a promise for each record, and hand on each by itself (journal/tls-cost.md).
 */
final class TlsRecords {
    /** RFC 8446, 5.2, and what the JDK wants to spare. */
    private static final int RECORD_ROOM_BYTES = 17 << 10;

    /** For the records of one chunk of frames. */
    static final int CHUNK_BYTES = 2 * RECORD_ROOM_BYTES;

    private final SSLEngine engine;
    private final ChannelHandlerContext pipeline;
    private final SocketContext context;

    /** @param pipeline the place of TLS in it */
    TlsRecords(SSLEngine engine, ChannelHandlerContext pipeline, SocketContext context) {
        this.engine = engine;
        this.pipeline = pipeline;
        this.context = context;
    }

    /** Takes so many bytes of whole records, and hands on all that they hold as one read. */
    void decrypt(ByteBuf records, int bytes) throws SSLException {
        ByteBuffer from = records.internalNioBuffer(records.readerIndex(), bytes);
        records.skipBytes(bytes);
        ByteBuf plain = context.reads.plaintext();
        ByteBuffer to = plain.internalNioBuffer(0, plain.capacity());
        int start = to.position();
        boolean isClosed = false;
        while (from.hasRemaining() && !isClosed) {
            SSLEngineResult result = engine.unwrap(from, to);
            isClosed = result.getStatus() == Status.CLOSED;
            // The peer has changed its keys, and asks that we do.
            if (!isClosed && result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
                encrypt(ByteBuffer.allocate(0));
                pipeline.flush();
            } else if (!isClosed) {
                checkProgress(result);
            }
        }
        if (to.position() > start)
            pipeline.fireChannelRead(plain.writerIndex(to.position() - start).retain());
        if (isClosed) pipeline.channel().close();
    }

    /** Writes the records, and does not flush them. */
    void encrypt(ByteBuffer from) throws SSLException {
        do {
            ByteBuf chunk = context.records.take(CHUNK_BYTES);
            try {
                ByteBuffer to = chunk.internalNioBuffer(0, chunk.capacity());
                int start = to.position();
                do checkProgress(engine.wrap(from, to));
                while (from.hasRemaining() && to.remaining() >= RECORD_ROOM_BYTES);
                SendChunks.trim(chunk.writerIndex(to.position() - start));
                pipeline.write(chunk.retain(), pipeline.voidPromise());
            } finally {
                chunk.release();
            }
        } while (from.hasRemaining());
    }

    private static void checkProgress(SSLEngineResult result) throws SSLException {
        if (result.getStatus() != Status.OK || result.bytesConsumed() + result.bytesProduced() == 0)
            throw new SSLException("TLS can't go on: " + result);
    }
}
