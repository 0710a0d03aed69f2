package io.driftwood.heap;

import java.util.Arrays;

/** A word for each slot, zero at first, off the Java heap. Only the stretches that have been written take any memory. */
public final class SlotWords {
    private static final int CHUNK_BITS = 10;
    private static final int CHUNK_BYTES = Long.BYTES << CHUNK_BITS;

    private long[] chunks = {};
    private long bytes;

    public long get(int slot) {
        int chunk = slot >>> CHUNK_BITS;
        return chunk < chunks.length && chunks[chunk] != 0 ? Memory.getLong(address(slot)) : 0;
    }

    public void set(int slot, long word) {
        int chunk = slot >>> CHUNK_BITS;
        if (chunk >= chunks.length) chunks = Arrays.copyOf(chunks, 2 * chunk + 1);
        if (chunks[chunk] == 0) {
            chunks[chunk] = Blocks.allocateZeroed(CHUNK_BYTES);
            bytes += CHUNK_BYTES;
        }
        Memory.putLong(address(slot), word);
    }

    private long address(int slot) {
        return chunks[slot >>> CHUNK_BITS] + (long) Long.BYTES * (slot & ((1 << CHUNK_BITS) - 1));
    }

    public long sizeBytes() {
        return bytes;
    }

    /** Gives the memory back. Its owner must do this before letting go of it. */
    public void clear() {
        Blocks.freeAll(chunks);
        chunks = new long[0];
        bytes = 0;
    }
}
