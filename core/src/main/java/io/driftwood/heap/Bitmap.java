package io.driftwood.heap;

import io.driftwood.wire.Reader;
import java.nio.LongBuffer;
import java.util.Arrays;

/**
 * One bit for each slot. Unlike {@link java.util.BitSet} it gives out whole words, which is how sweeps work. The words
 * lie in chunks, because one large array would make the JVM find megabytes of fresh memory in the middle of a turn.
 * Whatever is beyond the end of a chunk is 0.
 *
 * <p>Nothing here passes over all the words at once. Clearing the bitmap, or writing it out, only lets go of its
 * chunks, and each is zeroed or copied when it next changes.
 */
public final class Bitmap {
    private static final int CHUNK_BITS = 13;
    private static final int CHUNK_WORDS = 1 << CHUNK_BITS;
    private static final int IN_CHUNK = CHUNK_WORDS - 1;
    private static final long[] NONE = {};
    private static final long[] ZEROS = new long[CHUNK_WORDS];

    private long[][] chunks = {};

    /** The array that each chunk may be changed in. If the chunk is another, it has to be copied here first. */
    private long[][] owned = {};

    /** The bits of a word that come before this one. */
    public static long below(int word, int bit) {
        long count = bit - 64L * word;
        return count <= 0 ? 0 : count >= 64 ? -1 : (1L << count) - 1;
    }

    /** The lowest of the bits that are set, so many at most. */
    static long lowest(long bits, int most) {
        long others = most >= Long.bitCount(bits) ? 0 : bits;
        for (int i = 0; i < most && others != 0; i++) others &= others - 1;
        return bits & ~others;
    }

    public boolean get(int bit) {
        return (word(bit >>> 6) & 1L << bit) != 0;
    }

    /** 1 or 0, for callers that must not branch on it. */
    public int bit(int bit) {
        return (int) (word(bit >>> 6) >>> bit) & 1;
    }

    public void set(int bit) {
        toChange(bit >>> 6)[bit >>> 6 & IN_CHUNK] |= 1L << bit;
    }

    public void clear(int bit) {
        if (get(bit)) toChange(bit >>> 6)[bit >>> 6 & IN_CHUNK] &= ~(1L << bit);
    }

    public long word(int index) {
        long[] words = chunk(index >>> CHUNK_BITS);
        return (index & IN_CHUNK) < words.length ? words[index & IN_CHUNK] : 0;
    }

    public void setWord(int index, long word) {
        toChange(index)[index & IN_CHUNK] = word;
    }

    /** Sets these bits of a word. */
    public void setAll(int index, long bits) {
        toChange(index)[index & IN_CHUNK] |= bits;
    }

    /** Clears these bits of a word. */
    public void clearAll(int index, long bits) {
        if ((word(index) & bits) != 0) toChange(index)[index & IN_CHUNK] &= ~bits;
    }

    private long[] chunk(int number) {
        return number < chunks.length ? chunks[number] : NONE;
    }

    /** The chunk that has this word. */
    private long[] toChange(int index) {
        int number = index >>> CHUNK_BITS;
        long[] words = chunk(number);
        return (index & IN_CHUNK) < words.length && words == owned[number] ? words : own(number, index & IN_CHUNK);
    }

    private long[] own(int number, int at) {
        if (number >= chunks.length) {
            chunks = extended(chunks, number + 1);
            owned = extended(owned, number + 1);
        }
        long[] from = chunks[number];
        int length = number > 0 ? CHUNK_WORDS : Math.max(from.length, Integer.highestOneBit(2 * at + 1));
        if (owned[number].length < length) owned[number] = new long[length];
        long[] words = owned[number];
        // Not Arrays.fill, which is ten times as slow until it has been compiled.
        System.arraycopy(from, 0, words, 0, from.length);
        System.arraycopy(ZEROS, 0, words, from.length, words.length - from.length);
        chunks[number] = words;
        return words;
    }

    private static long[][] extended(long[][] all, int length) {
        long[][] more = Arrays.copyOf(all, length);
        Arrays.fill(more, all.length, length, NONE);
        return more;
    }

    /** A copy, which shares each chunk until either of the two changes that. */
    public Bitmap snapshot() {
        Bitmap copy = new Bitmap();
        copy.chunks = chunks.clone();
        Arrays.fill(owned, NONE);
        copy.owned = owned.clone();
        return copy;
    }

    public void clearAll() {
        Arrays.fill(chunks, NONE);
    }

    /** The first set bit at or after this one, or the limit if there is none before that. */
    public int next(int from, int limit) {
        long mask = -1L << from;
        for (int index = from >>> 6; index << 6 < limit; index++, mask = -1) {
            long word = word(index) & mask;
            if (word != 0) return Math.min(limit, 64 * index + Long.numberOfTrailingZeros(word));
        }
        return limit;
    }

    public long sizeBytes() {
        long words = 0;
        for (long[] chunk : owned) words += chunk.length;
        return 8 * words;
    }

    /** Equal sets give equal bytes, however they grew. Later changes do not show in them. */
    public void write(ChunkedBuffer pieces) {
        int used = usedWords();
        pieces.next().i32(used);
        for (int at = 0; at < used; at += CHUNK_WORDS) {
            int count = Math.min(CHUNK_WORDS, used - at);
            long[] words = chunks[at >>> CHUNK_BITS];
            pieces.share(LongBuffer.wrap(words, 0, Math.min(count, words.length)));
            if (count > words.length) pieces.share(LongBuffer.wrap(ZEROS, 0, count - words.length));
            if (words == owned[at >>> CHUNK_BITS]) owned[at >>> CHUNK_BITS] = NONE;
        }
    }

    private int usedWords() {
        for (int number = chunks.length - 1; number >= 0; number--) {
            long[] words = chunks[number];
            for (int used = words.length; used > 0; used--)
                if (words[used - 1] != 0) return number * CHUNK_WORDS + used;
        }
        return 0;
    }

    public void read(Reader in) {
        clearAll();
        int used = in.count(8);
        for (int at = 0; at < used; at += CHUNK_WORDS) {
            int count = Math.min(CHUNK_WORDS, used - at);
            ChunkedBuffer.longs(in.array(), in.skip(8 * count), count).get(toChange(at + count - 1), 0, count);
        }
    }
}
