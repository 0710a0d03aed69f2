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
 * Whatever is beyond the end of a chunk is 0.
 */
public final class Bitmap {
    private static final int CHUNK_BITS = 13;
    private static final int CHUNK_WORDS = 1 << CHUNK_BITS;
    private static final int IN_CHUNK = CHUNK_WORDS - 1;
    private static final long[] NONE = {};
    private static final long[] ZEROS = new long[CHUNK_WORDS];

    private long[][] chunks = {};

    public boolean get(int bit) {
        return (word(bit >>> 6) & 1L << bit) != 0;
    }

    public void set(int bit) {
        int at = bit >>> 6 & IN_CHUNK;
        chunkWith(bit >>> 6 + CHUNK_BITS, at + 1)[at] |= 1L << bit;
    }

    public void clear(int bit) {
        long[] words = chunk(bit >>> 6 + CHUNK_BITS);
        int at = bit >>> 6 & IN_CHUNK;
        if (at < words.length) words[at] &= ~(1L << bit);
    }

    public long word(int index) {
        long[] words = chunk(index >>> CHUNK_BITS);
        return (index & IN_CHUNK) < words.length ? words[index & IN_CHUNK] : 0;
    }

    private long[] chunk(int number) {
        return number < chunks.length ? chunks[number] : NONE;
    }

    private long[] chunkWith(int number, int leastWords) {
        long[] words = chunk(number);
        return words.length >= leastWords ? words : grow(number, leastWords);
    }

    private long[] grow(int number, int leastWords) {
        int had = chunks.length;
        if (number >= had) {
            chunks = Arrays.copyOf(chunks, number + 1);
            Arrays.fill(chunks, had, number + 1, NONE);
        }
        int words = number > 0 ? CHUNK_WORDS : Integer.highestOneBit(2 * leastWords - 1);
        chunks[number] = Arrays.copyOf(chunks[number], words);
        return chunks[number];
    }

    public void clearAll() {
        for (long[] words : chunks) Arrays.fill(words, 0);
    }

    public void copyFrom(Bitmap other) {
        for (int i = 0; i < Math.max(chunks.length, other.chunks.length); i++) {
            long[] from = other.chunk(i);
            long[] to = chunkWith(i, from.length);
            System.arraycopy(from, 0, to, 0, from.length);
            Arrays.fill(to, from.length, to.length, 0);
        }
    }

    // Whole-shard work is made of these small loops, which the JIT compiles once. A loop of its own in code that runs
    // once a cycle stays in the interpreter, and takes ten times as long.

    public void or(Bitmap other) {
        for (int i = 0; i < other.chunks.length; i++) or(chunkWith(i, other.chunks[i].length), other.chunks[i]);
    }

    private static void or(long[] words, long[] other) {
        for (int i = 0; i < other.length; i++) words[i] |= other[i];
    }

    public void and(Bitmap other) {
        for (int i = 0; i < chunks.length; i++)
            Arrays.fill(chunks[i], and(chunks[i], other.chunk(i), 0), chunks[i].length, 0);
    }

    public void andNot(Bitmap other) {
        for (int i = 0; i < chunks.length; i++) and(chunks[i], other.chunk(i), -1);
    }

    /** Returns how many words the two have in common. */
    private static int and(long[] words, long[] other, long flip) {
        int shared = Math.min(words.length, other.length);
        for (int i = 0; i < shared; i++) words[i] &= other[i] ^ flip;
        return shared;
    }

    /** Flips every bit of so many words. */
    public void invert(int count) {
        for (int at = 0; at < count; at += CHUNK_WORDS) {
            int here = Math.min(CHUNK_WORDS, count - at);
            invert(chunkWith(at >>> CHUNK_BITS, here), here);
        }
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
            for (int i = first; i < words.length; i++, mask = -1) {
                long word = words[i] & mask;
                if (word != 0) return (number * CHUNK_WORDS + i) * 64 + Long.numberOfTrailingZeros(word);
            }
        }
        return -1;
    }

    public long sizeBytes() {
        long words = 0;
        for (long[] chunk : chunks) words += chunk.length;
        return 8 * words;
    }

    /** Equal sets give equal bytes, however they grew. */
    public void write(Pieces pieces) {
        int used = usedWords();
        pieces.next().i32(used);
        for (int at = 0; at < used; at += CHUNK_WORDS) {
            int count = Math.min(CHUNK_WORDS, used - at);
            Writer out = pieces.next();
            int offset = out.reserve(8 * count);
            longs(out.array(), offset, count).put(chunkWith(at >>> CHUNK_BITS, count), 0, count);
        }
    }

    private int usedWords() {
        for (int number = chunks.length - 1; number >= 0; number--) {
            long[] words = chunks[number];
            if (Arrays.equals(words, 0, words.length, ZEROS, 0, words.length)) continue;
            int used = words.length;
            while (words[used - 1] == 0) used--;
            return number * CHUNK_WORDS + used;
        }
        return 0;
    }

    public void read(Reader in) {
        clearAll();
        int used = in.count(8);
        for (int at = 0; at < used; at += CHUNK_WORDS) {
            int count = Math.min(CHUNK_WORDS, used - at);
            longs(in.array(), in.skip(8 * count), count).get(chunkWith(at >>> CHUNK_BITS, count), 0, count);
        }
    }

    /** For copies in bulk, since those run too seldom to be compiled. */
    private static LongBuffer longs(byte[] bytes, int offset, int count) {
        return ByteBuffer.wrap(bytes, offset, 8 * count)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer();
    }
}
