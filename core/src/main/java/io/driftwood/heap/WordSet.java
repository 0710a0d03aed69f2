package io.driftwood.heap;

import java.util.BitSet;

/** Some of a heap's words, of which the lowest is quick to find. */
final class WordSet {
    private final Bitmap members = new Bitmap();

    /** The words of {@link #members} that are not zero. */
    private final BitSet summary = new BitSet();

    void set(int word, boolean isMember) {
        long before = members.word(word >>> 6);
        long after = isMember ? before | (1L << word) : before & ~(1L << word);
        if (after == before) return;
        members.setWord(word >>> 6, after);
        if (before == 0 || after == 0) summary.set(word >>> 6, after != 0);
    }

    /** Or -1 if it is empty. */
    int lowest() {
        int index = summary.nextSetBit(0);
        return index < 0 ? -1 : 64 * index + Long.numberOfTrailingZeros(members.word(index));
    }
}
