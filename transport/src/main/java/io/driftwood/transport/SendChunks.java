package io.driftwood.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;

/**
 * The native chunks that a loop's links gather their frames in, or TLS its records. Nearly all are written within the turn, so a few are kept and used
 * again. That is quicker than the allocator, whose caches also hand out the coldest memory first (journal/cheaper-turns.md).
 */
final class SendChunks {
    /** Just two of TLS's largest records. */
    static final int FRAMES_BYTES = 32 << 10;

    /** They are in no account (M1), so this bounds what a link that is stuck with a few bytes can hold unseen. */
    private static final int MAX_KEPT = 32;

    private final ByteBufAllocator allocator;
    private final int chunkBytes;

    /** Each has one reference of ours, and is free when that is its only one. */
    private final List<ByteBuf> kept = new ArrayList<>();

    /** Those before this were in use when last looked at. */
    private int next;

    private int mostUsed;

    SendChunks(ByteBufAllocator allocator, int chunkBytes) {
        this.allocator = allocator;
        this.chunkBytes = chunkBytes;
    }

    /** An empty chunk, for the caller to release. It may be larger or smaller than is wanted. */
    ByteBuf take(int wantedBytes) {
        // The last may have been written already, and is then still in the cache.
        if (next > 0) next--;
        while (next < kept.size() && kept.get(next).refCnt() > 1) next++;
        if (next == MAX_KEPT) return allocator.directBuffer(Math.min(wantedBytes, chunkBytes));
        if (next == kept.size()) kept.add(allocator.directBuffer(chunkBytes, chunkBytes));
        mostUsed = Math.max(mostUsed, next + 1);
        return kept.get(next++).clear().retain();
    }

    /** One that is not kept gives up the room that it has not used, which no account would show (M1). */
    static void trim(ByteBuf taken) {
        if (taken.refCnt() == 1) taken.capacity(taken.writerIndex());
    }

    /** Some may have been released. */
    void written() {
        next = 0;
    }

    /** Lets go of those that have not been needed since the last sweep. */
    void sweep() {
        while (kept.size() > mostUsed) kept.remove(kept.size() - 1).release();
        mostUsed = 0;
        next = 0;
    }

    void close() {
        mostUsed = 0;
        sweep();
    }
}
