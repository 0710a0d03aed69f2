package io.driftwood.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.function.Supplier;

/** Lets a hello without TLS through to be refused in words, where TLS alone would only hang up. */
final class TlsDetector extends ByteToMessageDecoder {
    private static final int HANDSHAKE_RECORD = 22;
    private static final int MAJOR_VERSION = 3;

    private final Supplier<SslHandler> tls;

    TlsDetector(Supplier<SslHandler> tls) {
        this.tls = tls;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (in.readableBytes() < 2) return;
        if (in.getByte(in.readerIndex()) == HANDSHAKE_RECORD && in.getByte(in.readerIndex() + 1) == MAJOR_VERSION)
            context.pipeline().replace(this, "tls", tls.get());
        else context.pipeline().remove(this);
    }
}
