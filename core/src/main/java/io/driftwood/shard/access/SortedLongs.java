package io.driftwood.shard.access;

import static io.driftwood.wire.Invariants.check;

import java.util.Arrays;

/** A multiset of numbers whose extremes are at hand. M4: one frame can ask for those thousands of times, among thousands. */
final class SortedLongs {
    private static final long[] NONE = {};

    private long[] values = NONE;
    private int size;

    void add(long value) {
        int found = Arrays.binarySearch(values, 0, size, value);
        int at = found < 0 ? ~found : found;
        if (size == values.length) values = Arrays.copyOf(values, Math.max(2, 2 * size));
        System.arraycopy(values, at, values, at + 1, size - at);
        values[at] = value;
        size++;
    }

    void remove(long value) {
        int at = Arrays.binarySearch(values, 0, size, value);
        check(at >= 0, "only what was added is removed");
        size--;
        System.arraycopy(values, at + 1, values, at, size - at);
        // M1. One long-lived member of each of many sets must not keep the room that a crowd once took.
        if (size > 0 && size < values.length / 4) values = Arrays.copyOf(values, 2 * size);
    }

    boolean isEmpty() {
        return size == 0;
    }

    long first() {
        return values[0];
    }

    long last() {
        return values[size - 1];
    }
}
