package io.driftwood.heap;

import java.util.Arrays;

/**
 * What a heap keeps for each word of 64 slots: a few longs, off the Java heap, and zero at first. They lie in columns,
 * so that the one which every access needs takes as little of the cache as it can.
 */
final class Words {
    private static final int CHUNK_BITS = 10;
    private static final int IN_CHUNK = (1 << CHUNK_BITS) - 1;
    private static final int COLUMN_BYTES = Long.BYTES << CHUNK_BITS;

    /** {@code address << 10 | stride} of its cells, or 0 if it has none. */
    static final int GEOMETRY = 0;

    /** The place of those cells in {@link Pages}. */
    static final int BLOCK = COLUMN_BYTES;

    /** The live slots whose objects do not lie in their cells. */
    static final int INDIRECT = 2 * COLUMN_BYTES;

    /** The live slots whose objects are blank. */
    static final int BLANK = 3 * COLUMN_BYTES;

    /** The {@link Tags tag} of its size class and the highest generation that any of its slots has had. */
    private static final int TAG = 4 * COLUMN_BYTES;

    private static final int CHUNK_BYTES = TAG + (Tags.BYTES << CHUNK_BITS);

    private long[] chunks = {};
    private int count;

    int count() {
        return count;
    }

    long get(int column, int word) {
        return Memory.getLong(address(column, word));
    }

    void put(int column, int word, long value) {
        Memory.putLong(address(column, word), value);
    }

    void setBits(int column, int word, long bits) {
        long address = address(column, word);
        Memory.putLong(address, Memory.getLong(address) | bits);
    }

    void clearBits(int column, int word, long bits) {
        long address = address(column, word);
        Memory.putLong(address, Memory.getLong(address) & ~bits);
    }

    private long address(int column, int word) {
        return chunks[word >>> CHUNK_BITS] + column + (long) Long.BYTES * (word & IN_CHUNK);
    }

    int tag(int word) {
        return Memory.getInt(tagAddress(word));
    }

    void putTag(int word, int tag) {
        Memory.putInt(tagAddress(word), tag);
    }

    private long tagAddress(int word) {
        return chunks[word >>> CHUNK_BITS] + TAG + (long) Tags.BYTES * (word & IN_CHUNK);
    }

    void extendTo(int newCount) {
        count = newCount;
        while (chunks.length << CHUNK_BITS < count) {
            chunks = Arrays.copyOf(chunks, chunks.length + 1);
            chunks[chunks.length - 1] = Memory.allocateZeroed(CHUNK_BYTES);
        }
    }

    long residentBytes() {
        return (long) count * (CHUNK_BYTES >> CHUNK_BITS);
    }

    void close() {
        FreedBlocks.freeAll(chunks, CHUNK_BYTES);
        chunks = new long[0];
        count = 0;
    }
}
