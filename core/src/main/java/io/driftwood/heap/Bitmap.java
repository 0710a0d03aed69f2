package io.driftwood.heap;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;

/**
 * One bit for each slot. Unlike {@link java.util.BitSet} it gives out whole words, which is how sweeps work. The words
 * lie in chunks, because one large array would make the JVM find megabytes of fresh memory in the middle of a turn.
 */
public final class Bitmap {
    private static final int CHUNK_BITS = 9;
    private static final int CHUNK_WORDS = 1 << CHUNK_BITS;
    private static final int IN_CHUNK = CHUNK_WORDS - 1;

    /** Stands for every chunk that has never had a bit set, and is never written. */
    private static final long[] ZEROS = new long[CHUNK_WORDS];

    private long[][] chunks = {};
    private int ownChunks;

    public boolean get(int bit) {
        return (word(bit >>> 6) & 1L << bit) != 0;
    }

    public void set(int bit) {
        own(bit >>> 6 + CHUNK_BITS)[bit >>> 6 & IN_CHUNK] |= 1L << bit;
    }

    public void clear(int bit) {
        long[] words = chunk(bit >>> 6 + CHUNK_BITS);
        if (words != ZEROS) words[bit >>> 6 & IN_CHUNK] &= ~(1L << bit);
    }

    public long word(int index) {
        return chunk(index >>> CHUNK_BITS)[index & IN_CHUNK];
    }

    private long[] chunk(int number) {
        return number < chunks.length ? chunks[number] : ZEROS;
    }

    private long[] own(int number) {
        long[] words = chunk(number);
        return words != ZEROS ? words : addChunk(number);
    }

    private long[] addChunk(int number) {
        int had = chunks.length;
        if (number >= had) {
            chunks = Arrays.copyOf(chunks, number + number / 4 + 1);
            Arrays.fill(chunks, had, chunks.length, ZEROS);
        }
        ownChunks++;
        chunks[number] = new long[CHUNK_WORDS];
        return chunks[number];
    }

    public void clearAll() {
        for (long[] words : chunks) if (words != ZEROS) System.arraycopy(ZEROS, 0, words, 0, CHUNK_WORDS);
    }

    public void copyFrom(Bitmap other) {
        for (int i = Math.max(chunks.length, other.chunks.length) - 1; i >= 0; i--)
            if (chunk(i) != other.chunk(i)) System.arraycopy(other.chunk(i), 0, own(i), 0, CHUNK_WORDS);
    }

    // Whole-shard work is made of these small loops, which the JIT compiles once. A loop of its own in code that runs
    // once a cycle stays in the interpreter, and takes ten times as long.

    public void or(Bitmap other) {
        for (int i = other.chunks.length - 1; i >= 0; i--) if (other.chunks[i] != ZEROS) or(own(i), other.chunks[i]);
    }

    private static void or(long[] words, long[] other) {
        for (int i = 0; i < CHUNK_WORDS; i++) words[i] |= other[i];
    }

    public void and(Bitmap other) {
        for (int i = 0; i < chunks.length; i++) if (chunks[i] != ZEROS) and(chunks[i], other.chunk(i), 0);
    }

    public void andNot(Bitmap other) {
        for (int i = 0; i < chunks.length; i++) if (chunks[i] != ZEROS) and(chunks[i], other.chunk(i), -1);
    }

    private static void and(long[] words, long[] other, long flip) {
        for (int i = 0; i < CHUNK_WORDS; i++) words[i] &= other[i] ^ flip;
    }

    /** Flips every bit of so many words. */
    public void invert(int count) {
        for (int at = 0; at < count; at += CHUNK_WORDS)
            invert(own(at >>> CHUNK_BITS), Math.min(CHUNK_WORDS, count - at));
    }

    private static void invert(long[] words, int count) {
        for (int i = 0; i < count; i++) words[i] = ~words[i];
    }

    /** The first set bit at or after this one, or -1. */
    public int next(int from) {
        long mask = -1L << from;
        int first = from >>> 6 & IN_CHUNK;
        for (int number = from >>> 6 + CHUNK_BITS; number < chunks.length; number++, first = 0, mask = -1) {
            long[] words = chunks[number];
            if (words == ZEROS) continue;
            for (int i = first; i < CHUNK_WORDS; i++, mask = -1) {
                long word = words[i] & mask;
                if (word != 0) return (number * CHUNK_WORDS + i) * 64 + Long.numberOfTrailingZeros(word);
            }
        }
        return -1;
    }

    public long sizeBytes() {
        return 8L * CHUNK_WORDS * ownChunks;
    }

    /** Equal sets give equal bytes, however they grew. */
    public void write(Pieces pieces) {
        int used = usedWords();
        pieces.next().i32(used);
        for (int at = 0; at < used; at += CHUNK_WORDS) {
            int count = Math.min(CHUNK_WORDS, used - at);
            Writer out = pieces.next();
            int offset = out.reserve(8 * count);
            longs(out.array(), offset, count).put(chunk(at >>> CHUNK_BITS), 0, count);
        }
    }

    private int usedWords() {
        int number = chunks.length;
        while (number > 0 && Arrays.equals(chunks[number - 1], ZEROS)) number--;
        int used = number * CHUNK_WORDS;
        while (used > 0 && word(used - 1) == 0) used--;
        return used;
    }

    public void read(Reader in) {
        clearAll();
        int used = in.count(8);
        for (int at = 0; at < used; at += CHUNK_WORDS) {
            int count = Math.min(CHUNK_WORDS, used - at);
            longs(in.array(), in.skip(8 * count), count).get(own(at >>> CHUNK_BITS), 0, count);
        }
    }

    /** For copies in bulk, since those run too seldom to be compiled. */
    private static LongBuffer longs(byte[] bytes, int offset, int count) {
        return ByteBuffer.wrap(bytes, offset, 8 * count)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer();
    }
}
