package io.driftwood.transport;

import static io.driftwood.wire.Invariants.check;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.IovArray;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One connection's bytes while the {@link SendThread} may have them. It is the last handler before the socket, so it takes them
 * after TLS. Only {@link #send} runs on that thread.
 */
final class LentWrite extends ChannelOutboundHandlerAdapter {
    private enum State {
        /** Writes pass straight through. */
        IDLE,
        GATHERING,
        /** Either thread may take the bytes. */
        LENT,
        SENDING,
        /** The loop has asked for the bytes meanwhile, and must be woken. */
        AWAITED,
        SENT
    }

    private final FileDescriptor socket;
    private final AtomicReference<State> state = new AtomicReference<>(State.IDLE);
    private @Nullable ChannelHandlerContext context;

    /** What is being gathered, or what TLS has written of its own accord behind the bytes that are lent. */
    private List<ByteBuf> held = new ArrayList<>();

    private List<ByteBuf> lent = new ArrayList<>();
    private int lentBytes;
    private int sentBytes;
    private boolean hasEnded;

    /** @param socket a descriptor of its own, which it closes */
    LentWrite(FileDescriptor socket) {
        this.socket = socket;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    @Override
    public void write(ChannelHandlerContext next, Object message, ChannelPromise promise) {
        if (state.get() != State.GATHERING && takeBack()) {
            next.write(message, promise);
        } else {
            held.add((ByteBuf) message);
            promise.trySuccess();
        }
    }

    /** The channel must have nothing waiting, or these bytes would overtake it. */
    void gather() {
        check(state.compareAndSet(State.IDLE, State.GATHERING), "a connection lends one write at a time");
    }

    /** Ends the gathering. False if the connection has closed meanwhile. */
    boolean lend() {
        List<ByteBuf> empty = lent;
        lent = held;
        held = empty;
        for (int i = 0; i < lent.size(); i++) lentBytes += lent.get(i).readableBytes();
        state.set(State.LENT);
        return !hasEnded || !takeBack();
    }

    int lentBytes() {
        return lentBytes;
    }

    /** Writes what is lent, if anything is. Returns whether the loop has more to do for it. */
    boolean send(IovArray vector) {
        if (state.get() != State.LENT || !state.compareAndSet(State.LENT, State.SENDING)) return false;
        vector.clear();
        for (int i = 0; i < lent.size(); i++) {
            ByteBuf chunk = lent.get(i);
            if (!chunk.hasMemoryAddress() || !vector.add(chunk, chunk.readerIndex(), chunk.readableBytes())) break;
        }
        try {
            if (vector.count() > 0) sentBytes = (int) socket.writevAddresses(vector.memoryAddress(0), vector.count());
        } catch (IOException metAgainByTheLoop) {
            sentBytes = 0;
        }
        boolean isShort = sentBytes < lentBytes;
        return state.getAndSet(State.SENT) == State.AWAITED || isShort;
    }

    /** Gives the channel whatever has not been sent. False if a write is under way, and then the loop is woken after that. */
    boolean takeBack() {
        if (state.get() == State.IDLE) return true;
        if (!state.compareAndSet(State.LENT, State.SENT)) state.compareAndSet(State.SENDING, State.AWAITED);
        if (!state.compareAndSet(State.SENT, State.IDLE)) return false;
        ChannelHandlerContext next = Objects.requireNonNull(context);
        boolean hasMore = sentBytes < lentBytes || !held.isEmpty();
        passOn(lent, next);
        passOn(held, next);
        lentBytes = 0;
        if (hasMore) next.flush();
        if (hasEnded) closeSocket();
        return true;
    }

    private void passOn(List<ByteBuf> chunks, ChannelHandlerContext next) {
        for (int i = 0; i < chunks.size(); i++) {
            ByteBuf chunk = chunks.get(i);
            int count = Math.min(sentBytes, chunk.readableBytes());
            sentBytes -= count;
            if (chunk.skipBytes(count).isReadable()) next.write(chunk, next.voidPromise());
            else chunk.release();
        }
        chunks.clear();
    }

    /** The descriptor is closed as soon as no write can be using it. */
    void end() {
        hasEnded = true;
        if (takeBack()) closeSocket();
    }

    private void closeSocket() {
        try {
            socket.close();
        } catch (IOException closedAllTheSame) {
            // Linux frees the descriptor whatever it reports.
        }
    }
}
