package io.driftwood.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;

/** Netty's, except that between reads it keeps no more memory than the part of a record that it has (M1). */
final class TlsHandler extends SslHandler {
    TlsHandler(SslContext tls, ByteBufAllocator allocator, Executor helpers) {
        super(tls.newEngine(allocator), helpers);
        setHandshakeTimeoutMillis(0); // TcpConnection.sweep has the deadline
        setCloseNotifyFlushTimeoutMillis(100);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        super.channelRead(context, message);
        // Or one byte would keep the whole buffer that it was read into.
        ByteBuf rest = internalBuffer();
        if (rest.isReadable() && rest.refCnt() == 1) rest.discardReadBytes().capacity(rest.readableBytes());
    }
}
