package io.driftwood.heap;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Arrays;

/**
 * The object table, which a reference indexes. Because of it an object can move or change size while its reference stays.
 *
 * <pre>
 * | place: 36 | frozen: 1 | live: 1 | generation: 24 |       generation = | era: 4 | count: 20 |
 * </pre>
 *
 * Which slot is given out next depends only on replicated state, so every member makes the same references.
 *
 * <p>H6. The free slots of a word of 64 <em>share</em> the highest of their generations, so a checkpoint needs only that
 * one. Members may differ in the others, and so all are raised to it before any is used: as the cursor enters the word.
 * The word that the cursor is in shares nothing, or an object that came and went there would age the other 63 slots.
 */
final class Slots {
    static final int BYTES = 8;
    static final long GENERATION = (1L << Refs.GENERATION_BITS) - 1;
    static final long LIVE = 1L << Refs.GENERATION_BITS;
    static final long FROZEN = LIVE << 1;
    static final int PLACE_SHIFT = Refs.GENERATION_BITS + 2;

    /** The part of an entry that is the same on every member. */
    static final long REPLICATED = (1L << PLACE_SHIFT) - 1;

    private static final long LAST_COUNT = (1 << Refs.COUNT_BITS) - 1;
    private static final int CHUNK_BITS = 13;
    private static final int SHARED_WORD_BYTES = 16;

    final Bitmap live = new Bitmap();

    /** H1. A slot whose count has run out is never used again, so a stale reference cannot come to match. */
    private final Bitmap retired = new Bitmap();

    private long[] chunks = {};
    private int end;
    private int cursor;
    private int liveCount;
    private int retiredCount;

    /** One past the highest slot ever used. */
    int end() {
        return end;
    }

    int liveCount() {
        return liveCount;
    }

    int usable() {
        return Refs.MAX_SLOTS - liveCount - retiredCount;
    }

    boolean isExhausted() {
        return liveCount + retiredCount == Refs.MAX_SLOTS;
    }

    long get(int slot) {
        return Memory.getLong(address(slot));
    }

    void put(int slot, long entry) {
        Memory.putLong(address(slot), entry);
    }

    private long address(int slot) {
        if (slot < 0 || slot >= end) throw new HeapAccessException("slot", slot, end);
        return chunks[slot >>> CHUNK_BITS] + (long) BYTES * (slot & (1 << CHUNK_BITS) - 1);
    }

    /** The slots of a word that may be used next. */
    long freeIn(int word) {
        return ~(live.word(word) | retired.word(word)) & Bitmap.below(word, end);
    }

    int cursorWord() {
        return cursor >>> 6;
    }

    long highestGeneration(int word, long bits) {
        long highest = 0;
        for (; bits != 0; bits &= bits - 1)
            highest = Math.max(highest, get(64 * word + Long.numberOfTrailingZeros(bits)));
        return highest;
    }

    /** H1 holds, since a free slot's generation only rises, and no higher than that of one which is not retired. */
    void level(int word) {
        setGenerations(word, freeIn(word), highestGeneration(word, freeIn(word)));
    }

    private void setGenerations(int word, long bits, long generation) {
        for (; bits != 0; bits &= bits - 1) put(64 * word + Long.numberOfTrailingZeros(bits), generation);
    }

    /** {@code ~word:i32 generation:i32 slots:i64} */
    void writeShared(int word, long bits, Writer out) {
        out.i32(~word).i32((int) highestGeneration(word, bits)).i64(bits);
    }

    void readShared(int word, Reader in) {
        long generation = in.i32();
        long bits = in.i64();
        boolean isUsable = (generation & ~GENERATION) == 0 && (generation & LAST_COUNT) != LAST_COUNT;
        if (!isUsable || word > end >>> 6 || (bits & ~freeIn(word)) != 0)
            throw new MalformedException("bad free slots in word " + word);
        setGenerations(word, bits, generation);
    }

    /** The most that a checkpoint has for the slots that hold nothing. */
    long freeBytes() {
        long singlyBytes = (long) BYTES * (end - liveCount);
        return Math.min(singlyBytes, (long) SHARED_WORD_BYTES * (end / 64) + BYTES * (64L + retiredCount));
    }

    /** Next fit. It goes round again only when an eighth of the table is free, which keeps searches short. */
    int nextFree() {
        while (true) {
            long mask = -1L << cursor;
            for (int index = cursor >>> 6; index << 6 < end; index++, mask = -1) {
                long free = ~(live.word(index) | retired.word(index)) & mask;
                if (free == 0) continue;
                cursor = index * 64 + Long.numberOfTrailingZeros(free);
                if (cursor < end) return cursor;
                break;
            }
            if (end - liveCount - retiredCount <= end / 8 && end < Refs.MAX_SLOTS) break;
            cursor = 0;
        }
        cursor = end;
        extendTo(end + 1);
        return cursor;
    }

    void extendTo(int newEnd) {
        end = newEnd;
        while ((long) chunks.length << CHUNK_BITS < end) {
            chunks = Arrays.copyOf(chunks, chunks.length + 1);
            chunks[chunks.length - 1] = Memory.allocateZeroed(BYTES << CHUNK_BITS);
        }
    }

    /**
     * H2. A loss may have undone allocations whose references are still held elsewhere. The era that follows it raises the base,
     * so that no generation given out afterwards can be one of theirs.
     */
    int occupy(int slot, int baseGeneration) {
        long generation = Math.max(get(slot) & GENERATION, baseGeneration) + 1;
        check(generation <= GENERATION && !live.get(slot), "H1: a reference is given out once");
        restore(slot, generation | LIVE);
        return (int) generation;
    }

    void vacate(int slot) {
        live.clear(slot);
        liveCount--;
        restore(slot, get(slot) & GENERATION);
    }

    /** Sets the entry of a slot that is not counted as live or retired yet. */
    void restore(int slot, long entry) {
        put(slot, entry);
        if ((entry & LIVE) != 0) {
            live.set(slot);
            liveCount++;
        } else if ((entry & LAST_COUNT) == LAST_COUNT) {
            retired.set(slot);
            retiredCount++;
        }
    }

    void writeHead(Writer out) {
        out.i32(end).i32(cursor);
    }

    void readHead(Reader in) {
        int newEnd = in.i32();
        cursor = in.i32();
        if (newEnd < end || newEnd > Refs.MAX_SLOTS || cursor < 0 || cursor > newEnd)
            throw new MalformedException("a table of " + newEnd + " slots, with its cursor at " + cursor);
        extendTo(newEnd);
    }

    long residentBytes() {
        return (long) BYTES * end + live.sizeBytes();
    }

    void close() {
        FreedBlocks.freeAll(chunks, BYTES << CHUNK_BITS);
        chunks = new long[0];
        end = 0;
    }
}
