package io.driftwood.transport;

import io.driftwood.platform.Link;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.Locale;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection, from its hello to its end.
 *
 * <p>After a long partition TCP may wait a minute before it tries again, so silence is judged here. Whoever receives
 * part of a frame, and has sent nothing for {@link #QUIET_NS}, answers with an empty frame. So whoever sends after
 * hearing nothing for that long is owed something, and closes the connection if it does not come. An idle connection
 * costs no packets, and a busy one no extra ones. The wait is counted in sweeps, so our own pause condemns nobody.
 */
final class TcpConnection extends ChannelInboundHandlerAdapter implements FrameDecoder.FrameHandler {
    private static final Logger LOG = LoggerFactory.getLogger(TcpConnection.class);
    private static final long QUIET_NS = 250_000_000;
    private static final int DIALED_PATIENCE_SWEEPS = 4;
    private static final int HELLO_PATIENCE_SWEEPS = 8;
    /** For TLS handshakes, and for the side that accepted, which closes only to free memory. */
    private static final int LONG_PATIENCE_SWEEPS = 40;

    private static final byte[] EMPTY = {};

    private final Sockets sockets;
    private final Channel channel;
    private final @Nullable DialedLink dialer;
    private final FrameDecoder decoder = new FrameDecoder(this);
    private @Nullable SocketLink link;
    private boolean closed;
    private long heardNs;
    private long sentNs;
    private boolean sawFrame;
    private boolean owesAnswer;
    private boolean awaitsAnswer = true;
    private int silentSweeps;
    private boolean condemned;

    TcpConnection(Sockets sockets, Channel channel, @Nullable DialedLink dialer) {
        this.sockets = sockets;
        this.channel = channel;
        this.dialer = dialer;
        channel.closeFuture().addListener(done -> close());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (dialer != null) greet(sockets.hello.write());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf buffer = (ByteBuf) message;
        try {
            heardNs = sockets.beginRead(buffer.readableBytes());
            sawFrame = false;
            while (buffer.isReadable() && !closed) {
                int count = Math.min(buffer.readableBytes(), sockets.scratch.length);
                buffer.readBytes(sockets.scratch, 0, count);
                decoder.take(sockets.scratch, count);
            }
            if (link != null) heard(link);
        } catch (MalformedException e) {
            malformed(String.valueOf(e.getMessage()));
        } catch (Throwable e) {
            sockets.loop.fail(e); // Netty would swallow it
        } finally {
            buffer.release();
        }
    }

    private void heard(SocketLink open) {
        awaitsAnswer = false;
        silentSweeps = 0;
        if ((sawFrame || decoder.isMidFrame()) && heardNs - sentNs >= QUIET_NS) {
            owesAnswer = true;
            open.needsAttention();
        }
    }

    @Override
    public int maxFrameBytes() {
        return link == null ? Hello.MAX_BYTES : Link.MAX_FRAME_BYTES;
    }

    @Override
    public void frame(byte[] bytes, int offset, int length) {
        if (closed || length == 0) return;
        Reader frame = sockets.reader.wrap(bytes, offset, length);
        if (link != null) {
            sawFrame = true;
            sockets.loop.receive(link, frame);
        } else if (dialer != null) {
            answered(dialer, frame);
        } else {
            greeted(Hello.read(frame));
        }
    }

    private void answered(DialedLink dialed, Reader answer) {
        String refusal = Hello.readRefusal(answer);
        if (refusal.isEmpty()) open(dialed, answer.i64());
        else refuse(refusal);
    }

    private void greeted(Hello hello) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        String refusal = sockets.credentials.refusal(hello, tls != null, tls != null && isCertified(tls));
        if (!refusal.isEmpty()) {
            refuse(refusal);
            return;
        }
        greet(sockets.hello.answer(""));
        Object where = hello.advertised().isEmpty() ? channel.remoteAddress() : hello.advertised();
        String token = tls == null ? "" : Credentials.digest(hello.token());
        open(
                new AcceptedLink(
                        sockets, hello.role(), token, hello.role().name().toLowerCase(Locale.ROOT) + " " + where),
                hello.process());
    }

    private static boolean isCertified(SslHandler tls) {
        try {
            return tls.engine().getSession().getPeerCertificates().length > 0;
        } catch (SSLPeerUnverifiedException e) {
            return false;
        }
    }

    private void open(SocketLink opened, long process) {
        if (closed) return;
        link = opened;
        opened.opened(this);
        sockets.deduper.add(opened, process);
    }

    private void greet(Writer frame) {
        ByteBuf buffer = sockets.allocator.directBuffer(4 + frame.length());
        buffer.writeIntLE(frame.length()).writeBytes(frame.array(), 0, frame.length());
        sentNs = System.nanoTime();
        channel.writeAndFlush(buffer, channel.voidPromise());
    }

    private void malformed(String why) {
        if (link == null) {
            refuse(why);
        } else {
            sockets.complain("closed the link with " + link + ": " + why);
            close();
        }
    }

    private void refuse(String why) {
        if (closed) return;
        if (dialer != null) {
            dialer.refused(why);
        } else {
            sockets.counters.peersRefused++;
            sockets.complain("refused " + channel.remoteAddress() + ": " + why);
            greet(sockets.hello.answer(why));
        }
        close();
    }

    void write(SendBuffer sendBuffer) {
        boolean hasFrames = sendBuffer.bytes() > 0;
        if (owesAnswer && !hasFrames) sendBuffer.add(EMPTY, 0, 0);
        owesAnswer = false;
        int written = sendBuffer.writeTo(channel);
        if (written > 0) {
            sentNs = sockets.writingNs;
            sockets.counters.packetsSent++;
            sockets.counters.bytesSent += written;
        }
        if (hasFrames && sockets.writingNs - heardNs >= QUIET_NS) awaitsAnswer = true;
    }

    int unwrittenBytes() {
        long bytes = channel.isWritable()
                ? Sockets.WATER_MARK.high() + 1 - channel.bytesBeforeUnwritable()
                : Sockets.WATER_MARK.low() + channel.bytesBeforeWritable();
        return channel.isActive() ? (int) bytes : 0;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (link != null && channel.isWritable() && link.sendBuffer.bytes() > 0) link.needsAttention();
    }

    void sweep() {
        decoder.trim();
        if (awaitsAnswer) silentSweeps++;
        if (condemned || !isSilent()) return;
        condemned = true;
        sockets.deferred.add(this::closeIfSilent);
    }

    private boolean isSilent() {
        return awaitsAnswer && silentSweeps > patienceSweeps();
    }

    private void closeIfSilent() {
        condemned = false;
        if (!isSilent()) return;
        LOG.debug("{} is silent", channel.remoteAddress());
        close();
    }

    private int patienceSweeps() {
        if (link != null && link.twin != null) return DIALED_PATIENCE_SWEEPS;
        if (dialer == null) return LONG_PATIENCE_SWEEPS;
        if (link != null) return DIALED_PATIENCE_SWEEPS;
        return sockets.credentials.dialing == null ? HELLO_PATIENCE_SWEEPS : LONG_PATIENCE_SWEEPS;
    }

    /** A failed handshake is announced here, and closes the channel, before it is thrown. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent ended && !ended.isSuccess())
            exceptionCaught(context, ended.cause());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
        Throwable cause = thrown.getCause() instanceof SSLException ? thrown.getCause() : thrown;
        if (cause instanceof Error) sockets.loop.fail(cause);
        else if (link == null && cause instanceof NotSslRecordException) refuse("the node does not use TLS");
        else if (link == null && cause instanceof SSLHandshakeException)
            refuse("TLS failed; are both certificates this cluster's? " + cause.getMessage());
        // TLS goes on reading for a while after a close, and by then a loop that is ending has stopped its helpers.
        else if (!closed && !(cause instanceof IOException))
            sockets.complain(channel.remoteAddress() + " failed: " + cause);
        close();
    }

    void close() {
        if (closed) return;
        closed = true;
        sockets.connections.remove(this);
        channel.close();
        SocketLink ended = link != null ? link : dialer;
        link = null;
        if (ended == null) return;
        sockets.deduper.remove(ended);
        ended.closed();
    }
}
