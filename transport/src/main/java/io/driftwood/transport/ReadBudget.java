package io.driftwood.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the input of a turn: one read from each socket, and only small ones once the turn has had its fill. A crowd of
 * programs still makes turns long. So nodes may then read as much as the programs do, or replication would get one read
 * in each long turn, and nothing that the programs sent would be committed.
 *
 * <p>M4. Bytes are no bound on time, since a small frame can ask for much. So the clients' frames are timed too, and once
 * they have had their share of a turn, a client whose frames are slow loses the rest of its read, and must send it again.
 * Its renewals and reports are taken even then (A4).
 */
final class ReadBudget {
    /** An array of this size, with its header, still fits in one of ZGC's small pages. */
    static final int READ_BYTES = 255 << 10;

    private static final int LATE_READ_BYTES = 16 << 10;
    private static final int MIN_READ_BYTES = 4 << 10;
    private static final int TURN_BYTES = 512 << 10;
    private static final long TURN_NS = 50_000_000;
    private static final long LATE_READ_NS = 500_000;
    /** No frame counts for more, so that honest ones are not dropped because the process was paused. */
    private static final long MAX_FRAME_NS = 2_000_000;

    /** What a connection's next bytes are. */
    enum Source {
        /** Its hello has not been accepted. */
        STRANGER,
        NODE,
        CLIENT,
        /** A client's large frame, which has been given room, and should finish and give that to another. */
        ADMITTED_FRAME,
        /** A client's frame that is being dropped. Reading it slowly is what pushes back. */
        DROPPED_FRAME
    }

    private ByteBuf shared;
    private @Nullable ByteBuf plaintext;
    private long nodesBytes;
    private long clientsBytes;
    private long lastClientsBytes;
    private long clientsNs;
    private long readNs;
    private long frameBeganNs;

    ReadBudget(ByteBufAllocator allocator) {
        shared = allocator.directBuffer(READ_BYTES);
    }

    /** At the start of each read. */
    void spend(Source source, int bytes, long nowNs) {
        readNs = 0;
        frameBeganNs = nowNs;
        if (source == Source.NODE) nodesBytes += bytes;
        else clientsBytes += bytes;
    }

    boolean hasTimeForClientFrame() {
        return clientsNs < TURN_NS || readNs < LATE_READ_NS;
    }

    /** The next of that read begins now. */
    void clientFrameEnded(long nowNs) {
        long countedNs = Math.min(nowNs - frameBeganNs, MAX_FRAME_NS);
        frameBeganNs = nowNs;
        clientsNs += countedNs;
        readNs += countedNs;
    }

    void newTurn() {
        clientsNs = 0;
        lastClientsBytes = clientsBytes;
        nodesBytes = 0;
        clientsBytes = 0;
    }

    private int nextReadBytes(Source source) {
        return switch (source) {
            case STRANGER -> MIN_READ_BYTES;
            case NODE -> nodesBytes < Math.max(TURN_BYTES, lastClientsBytes) ? READ_BYTES : LATE_READ_BYTES;
            case CLIENT -> clientsBytes < TURN_BYTES ? READ_BYTES : LATE_READ_BYTES;
            case ADMITTED_FRAME -> READ_BYTES;
            case DROPPED_FRAME -> clientsBytes < TURN_BYTES ? READ_BYTES : MIN_READ_BYTES;
        };
    }

    void close() {
        shared.release();
        if (plaintext != null) plaintext.release();
    }

    /** Where TLS puts what it makes of any one read. It is empty, and stays ours. */
    ByteBuf plaintext() {
        if (plaintext == null) plaintext = shared.alloc().directBuffer(READ_BYTES);
        return plaintext.clear();
    }

    /** All connections read into one buffer. TLS keeps what it has been given while a task of its handshake runs, and then we take another. */
    private ByteBuf lend(ByteBufAllocator allocator) {
        if (shared.refCnt() > 1) {
            shared.release();
            shared = allocator.directBuffer(READ_BYTES);
        }
        return shared.clear().retain();
    }

    RecvByteBufAllocator allocator(Supplier<Source> source) {
        return new DefaultMaxMessagesRecvByteBufAllocator(1) {
            @Override
            public ExtendedHandle newHandle() {
                return new MaxMessageHandle() {
                    @Override
                    public int guess() {
                        return nextReadBytes(source.get());
                    }

                    @Override
                    public ByteBuf allocate(ByteBufAllocator allocator) {
                        int bytes = guess();
                        return bytes == READ_BYTES ? lend(allocator) : allocator.ioBuffer(bytes);
                    }

                    @Override
                    public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
                        return lastBytesRead() == READ_BYTES
                                && nodesBytes < lastClientsBytes
                                && source.get() == Source.NODE;
                    }
                };
            }
        };
    }
}
