package io.driftwood.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;

/** Bounds the input of a turn: one read from each socket, and only small ones once the turn has had its fill. */
final class ReadBudget {
    /** An array of this size, with its header, still fits in one of ZGC's small pages. */
    static final int READ_BYTES = 255 << 10;

    private static final int LATE_READ_BYTES = 16 << 10;
    private static final int TURN_BYTES = 512 << 10;

    private final ByteBuf shared;
    private int spentBytes;

    ReadBudget(ByteBufAllocator allocator) {
        shared = Unpooled.unreleasableBuffer(allocator.directBuffer(READ_BYTES));
    }

    void spend(int bytes) {
        spentBytes += bytes;
    }

    void newTurn() {
        spentBytes = 0;
    }

    void close() {
        shared.unwrap().release();
    }

    /** Plain connections all read into one buffer. TLS keeps what it is given, so it needs buffers of its own. */
    RecvByteBufAllocator allocator(boolean tls) {
        return new DefaultMaxMessagesRecvByteBufAllocator(1) {
            @Override
            public ExtendedHandle newHandle() {
                return new MaxMessageHandle() {
                    @Override
                    public int guess() {
                        return spentBytes < TURN_BYTES ? READ_BYTES : LATE_READ_BYTES;
                    }

                    @Override
                    public ByteBuf allocate(ByteBufAllocator allocator) {
                        if (tls) return allocator.ioBuffer(guess());
                        return guess() == READ_BYTES ? shared.clear() : allocator.ioBuffer(LATE_READ_BYTES);
                    }
                };
            }
        };
    }
}
