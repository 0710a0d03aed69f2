package io.driftwood.gc.global;

import io.driftwood.wire.Refs;
import java.util.Arrays;

/**
 * G4: drops repeats, so that a hub hears about once from each shard. It is exact: it may forget a mark, but never
 * claims one that it has not seen. A reference hashes to a pair of places. Seen twice, it moves to the first, where the
 * stream of references that are seen only once cannot evict it.
 */
final class MarkFilter {
    private final long[] pairs;

    MarkFilter(int size) {
        pairs = new long[2 * size];
    }

    /** Leaves only those that are not repeats at the start of the array, and returns how many they are. */
    int dropRepeats(long[] refs, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            long ref = refs[i];
            refs[kept] = ref;
            kept += 1 + (int) see(ref);
        }
        return kept;
    }

    boolean isRepeat(long ref) {
        return see(ref) != 0;
    }

    /** Returns -1 for a repeat, and otherwise 0. That is a toss-up, so nothing here branches on it. */
    private long see(long ref) {
        int at = pair(ref);
        long first = pairs[at];
        long second = pairs[at + 1];
        long isFirst = isZero(first ^ ref);
        long isRepeat = isFirst | isZero(second ^ ref);
        pairs[at] = choose(isRepeat, ref, first);
        pairs[at + 1] = choose(isFirst, second, choose(isRepeat, first, ref));
        return isRepeat;
    }

    private static long isZero(long value) {
        return ~(value | -value) >> 63;
    }

    private static long choose(long mask, long ifSet, long ifClear) {
        return ifClear ^ ((ifSet ^ ifClear) & mask);
    }

    private int pair(long ref) {
        return (int) (ref * 0x9E3779B97F4A7C15L >>> 40) & pairs.length - 2;
    }

    void clear() {
        Arrays.fill(pairs, Refs.NULL);
    }
}
