package io.driftwood.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.Consumer;

/** Stands first on an accepted connection until its hello, and bounds what a stranger can make TLS hold meanwhile. */
final class Handshake extends ChannelInboundHandlerAdapter {
    private static final int MAX_BYTES = 12 << 10;

    /** Less than any ClientHello of TLS 1.3. */
    private static final int MIN_OPENING_BYTES = 128;

    private static final int OPENING_SWEEPS = 1;
    private static final int FINISHING_SWEEPS = 8;

    private final Consumer<Handshake> onBytes;
    private final Runnable closeConnection;
    private int receivedBytes;
    private int sweeps;
    private boolean isClosed;

    /** What {@link Admission} has charged for it, beyond what it does for any. */
    long excessBytes;

    Handshake(Consumer<Handshake> onBytes, Runnable closeConnection) {
        this.onBytes = onBytes;
        this.closeConnection = closeConnection;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf buffer = (ByteBuf) message;
        if (receivedBytes > MAX_BYTES) close();
        receivedBytes += buffer.readableBytes();
        if (!isClosed) onBytes.accept(this);
        if (isClosed) buffer.release();
        else context.fireChannelRead(buffer);
    }

    int receivedBytes() {
        return receivedBytes;
    }

    void close() {
        isClosed = true;
        closeConnection.run();
    }

    void sweep() {
        sweeps++;
    }

    /** Whether it should make way, if others are waiting. An honest peer speaks at once, but then needs round trips. */
    boolean isOverdue() {
        return sweeps > (receivedBytes < MIN_OPENING_BYTES ? OPENING_SWEEPS : FINISHING_SWEEPS);
    }
}
