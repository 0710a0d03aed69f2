package io.driftwood.heap;

import java.util.BitSet;

/** Some of a heap's words, of which the lowest is quick to find. */
final class WordSet {
    private final Bitmap members = new Bitmap();

    /** The words of {@link #members} that are not zero. */
    private final BitSet summary = new BitSet();

    void set(int word, boolean isMember) {
        if (members.get(word) == isMember) return;
        if (isMember) members.set(word);
        else members.clear(word);
        summary.set(word >>> 6, members.word(word >>> 6) != 0);
    }

    /** Or -1 if it is empty. */
    int lowest() {
        int index = summary.nextSetBit(0);
        return index < 0 ? -1 : 64 * index + Long.numberOfTrailingZeros(members.word(index));
    }
}
