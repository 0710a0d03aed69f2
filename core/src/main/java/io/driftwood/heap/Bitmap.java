package io.driftwood.heap;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** One bit for each slot. Unlike {@link java.util.BitSet} it gives out whole words, which is how sweeps work. */
public final class Bitmap {
    private long[] words = {};

    public boolean get(int bit) {
        int index = bit >>> 6;
        return index < words.length && (words[index] & 1L << bit) != 0;
    }

    public void set(int bit) {
        int index = bit >>> 6;
        if (index >= words.length) grow(index);
        words[index] |= 1L << bit;
    }

    public void clear(int bit) {
        int index = bit >>> 6;
        if (index < words.length) words[index] &= ~(1L << bit);
    }

    public long word(int index) {
        return index < words.length ? words[index] : 0;
    }

    private void grow(int index) {
        words = Arrays.copyOf(words, index + index / 4 + 1);
    }

    public void clearAll() {
        Arrays.fill(words, 0);
    }

    public void copyFrom(Bitmap other) {
        if (words.length < other.words.length) words = new long[other.words.length];
        System.arraycopy(other.words, 0, words, 0, other.words.length);
        Arrays.fill(words, other.words.length, words.length, 0);
    }

    // Whole-shard work is made of these small loops, which the JIT compiles once. A loop of its own in code that runs
    // once a cycle stays in the interpreter, and takes ten times as long.

    public void or(Bitmap other) {
        if (words.length < other.words.length) words = Arrays.copyOf(words, other.words.length);
        for (int i = 0; i < other.words.length; i++) words[i] |= other.words[i];
    }

    public void and(Bitmap other) {
        int shared = Math.min(words.length, other.words.length);
        for (int i = 0; i < shared; i++) words[i] &= other.words[i];
        Arrays.fill(words, shared, words.length, 0);
    }

    public void andNot(Bitmap other) {
        int shared = Math.min(words.length, other.words.length);
        for (int i = 0; i < shared; i++) words[i] &= ~other.words[i];
    }

    /** Flips every bit of so many words. */
    public void invert(int count) {
        if (count > words.length) grow(count - 1);
        for (int i = 0; i < count; i++) words[i] = ~words[i];
    }

    /** The first set bit at or after this one, or -1. */
    public int next(int from) {
        long mask = -1L << from;
        for (int index = from >>> 6; index < words.length; index++, mask = -1) {
            long word = words[index] & mask;
            if (word != 0) return index * 64 + Long.numberOfTrailingZeros(word);
        }
        return -1;
    }

    public long sizeBytes() {
        return 8L * words.length;
    }

    /** Equal sets give equal bytes, however they grew. */
    public void write(Writer out) {
        int used = words.length;
        while (used > 0 && words[used - 1] == 0) used--;
        int at = out.i32(used).reserve(8 * used);
        // In bulk, since this runs too seldom to be compiled.
        ByteBuffer.wrap(out.array(), at, 8 * used)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer()
                .put(words, 0, used);
    }

    public void read(Reader in) {
        words = in.longs();
    }
}
