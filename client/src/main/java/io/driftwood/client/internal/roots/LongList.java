package io.driftwood.client.internal.roots;

import java.util.Arrays;

/** A growing list of longs. */
final class LongList {
    private long[] values;
    private int size;

    LongList(int capacity) {
        values = new long[capacity];
    }

    int size() {
        return size;
    }

    void add(long value) {
        if (size == values.length) values = Arrays.copyOf(values, Math.max(16, 2 * size));
        values[size++] = value;
    }

    void dropFirst(int count) {
        size -= count;
        System.arraycopy(values, count, values, 0, size);
    }

    /** It may be the list's own, so it is good only until the list changes. */
    long[] toArray() {
        return size == values.length ? values : Arrays.copyOf(values, size);
    }
}
