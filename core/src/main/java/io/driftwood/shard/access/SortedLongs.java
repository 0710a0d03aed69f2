package io.driftwood.shard.access;

import static io.driftwood.wire.Invariants.check;

import java.util.Arrays;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A multiset of numbers whose extremes are at hand. Nearly all have a few, in an array. M4: one frame can add and remove thousands, among
 * thousands, and a program chooses where they sort. So a set that has once been large is a tree.
 */
final class SortedLongs {
    private static final long[] NONE = {};
    private static final int MAX_IN_ARRAY = 16;

    private long[] values = NONE;
    private @Nullable TreeMap<Long, Integer> counts;
    private int size;

    void add(long value) {
        if (counts == null && size == MAX_IN_ARRAY) {
            counts = new TreeMap<>();
            for (long each : values) counts.merge(each, 1, Integer::sum);
            values = NONE;
        }
        if (counts == null) insert(value);
        else counts.merge(value, 1, Integer::sum);
        size++;
    }

    private void insert(long value) {
        int found = Arrays.binarySearch(values, 0, size, value);
        int at = found < 0 ? ~found : found;
        if (size == values.length) values = Arrays.copyOf(values, Math.max(2, 2 * size));
        System.arraycopy(values, at, values, at + 1, size - at);
        values[at] = value;
    }

    void remove(long value) {
        if (counts == null) {
            int at = Arrays.binarySearch(values, 0, size, value);
            check(at >= 0, "only what was added is removed");
            System.arraycopy(values, at + 1, values, at, size - at - 1);
        } else {
            check(counts.containsKey(value), "only what was added is removed");
            counts.computeIfPresent(value, (_, count) -> count == 1 ? null : count - 1);
        }
        size--;
    }

    boolean isEmpty() {
        return size == 0;
    }

    long first() {
        return counts == null ? values[0] : counts.firstKey();
    }

    long last() {
        return counts == null ? values[size - 1] : counts.lastKey();
    }
}
