package io.driftwood.heap;

import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * What a heap keeps for each word of 64 slots, off the Java heap, and zero at first. A large heap's words do not stay in
 * the cache, so all that it takes to find or fill an object lies together, in half a line.
 */
final class Words {
    /** {@code address << 10 | stride} of its cells, or 0 if it has none. */
    static final int GEOMETRY = 0;

    /** The live slots whose cells have been written. */
    static final int WRITTEN = 8;

    /** The live slots whose objects are blank. */
    static final int BLANK = 16;

    /** See {@link #tag}. */
    static final int TAG = 24;

    private static final int BLOCK = 28;
    private static final int RECORD_BYTES = 32;

    private static final int CHUNK_BITS = 10;
    private static final int CHUNK_BYTES = (RECORD_BYTES << CHUNK_BITS) + RECORD_BYTES;

    private long[] chunks = {};

    /** For each chunk, where word 0 would be if all lay in a row with its own. */
    private long[] origins = {};

    private int count;

    int count() {
        return count;
    }

    long get(int field, int word) {
        return Memory.getLong(address(field, word));
    }

    boolean has(int field, int slot) {
        return (get(field, slot >>> 6) & (1L << slot)) != 0;
    }

    void put(int field, int word, long value) {
        Memory.putLong(address(field, word), value);
    }

    void setBits(int field, int word, long bits) {
        long address = address(field, word);
        Memory.putLong(address, Memory.getLong(address) | bits);
    }

    void clearBits(int field, int word, long bits) {
        long address = address(field, word);
        Memory.putLong(address, Memory.getLong(address) & ~bits);
    }

    /** The {@link Tags tag} of its size class and the highest generation that any of its slots has had. */
    int tag(int word) {
        return Memory.getInt(address(TAG, word));
    }

    void putTag(int word, int tag) {
        Memory.putInt(address(TAG, word), tag);
    }

    /** The place of its cells in {@link Pages}. */
    long block(int word) {
        return Pages.widen(Memory.getInt(address(BLOCK, word)));
    }

    void putBlock(int word, long place) {
        Memory.putInt(address(BLOCK, word), Pages.narrow(place));
    }

    private long address(int field, int word) {
        return record(word) + field;
    }

    /** Where the word's fields begin, for those who need several. */
    long record(int word) {
        return origins[word >>> CHUNK_BITS] + (long) RECORD_BYTES * word;
    }

    void extendTo(int newCount) {
        count = newCount;
        while (chunks.length << CHUNK_BITS < count) {
            int chunk = chunks.length;
            chunks = Arrays.copyOf(chunks, chunk + 1);
            chunks[chunk] = Blocks.allocateZeroed(CHUNK_BYTES);
            long aligned = (chunks[chunk] + RECORD_BYTES) & -RECORD_BYTES;
            long[] longer = Arrays.copyOf(origins, chunk + 1);
            longer[chunk] = aligned - ((long) RECORD_BYTES * chunk << CHUNK_BITS);
            // G15: a scan follows an origin before it asks the gate, so it must never see the array half copied.
            VarHandle.storeStoreFence();
            origins = longer;
        }
    }

    long residentBytes() {
        return (long) count * RECORD_BYTES;
    }

    void close(HeapGate gate) {
        long[] all = chunks;
        gate.free(() -> Blocks.freeAll(all));
        chunks = new long[0];
        origins = chunks;
        count = 0;
    }
}
