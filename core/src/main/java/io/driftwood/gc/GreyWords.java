package io.driftwood.gc;

import java.util.Arrays;

/** The words that a trace has yet to look at. It has a summary, so that the next member is found quickly however few there are. */
final class GreyWords {
    static final int NONE = -1;

    private long[] members = {};

    /** One bit for each long of {@link #members}, set if that is not zero. */
    private long[] summary = {};

    /** Empties it. From now on every member must be below the limit. */
    void reset(int limit) {
        int length = Math.ceilDiv(limit + 1, 64 * 64);
        if (length > summary.length) {
            summary = new long[length];
            members = new long[64 * length];
        } else {
            Arrays.fill(summary, 0);
            Arrays.fill(members, 0);
        }
    }

    void add(int word) {
        members[word >>> 6] |= 1L << word;
        summary[word >>> 12] |= 1L << (word >>> 6);
    }

    void remove(int word) {
        members[word >>> 6] &= ~(1L << word);
        if (members[word >>> 6] == 0) summary[word >>> 12] &= ~(1L << (word >>> 6));
    }

    /** The first member at or after this word, going round to the start if need be, or {@link #NONE}. */
    int next(int word) {
        long rest = members[word >>> 6] & (-1L << word);
        if (rest != 0) return (word & -64) + Long.numberOfTrailingZeros(rest);
        int index = word >>> 12;
        long later = summary[index] & (-2L << (word >>> 6));
        for (int left = summary.length; later == 0; later = summary[index]) {
            if (left-- == 0) return NONE;
            if (++index == summary.length) index = 0;
        }
        int at = 64 * index + Long.numberOfTrailingZeros(later);
        return 64 * at + Long.numberOfTrailingZeros(members[at]);
    }

    long sizeBytes() {
        return (long) Long.BYTES * (members.length + summary.length);
    }
}
