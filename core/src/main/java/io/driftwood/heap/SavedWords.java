package io.driftwood.heap;

import io.driftwood.wire.Bytes;
import java.util.Arrays;

/** The words of one large object that have changed since a snapshot began, as they were before each change. */
final class SavedWords {
    private static final int OVERHEAD_BYTES = 112;

    /** Offsets and words, in turn. */
    private long[] changes = new long[2];

    private int length;

    void add(int offset, long word) {
        if (length == changes.length) changes = Arrays.copyOf(changes, 2 * length);
        changes[length++] = offset;
        changes[length++] = word;
    }

    int sizeBytes() {
        return OVERHEAD_BYTES + Long.BYTES * changes.length;
    }

    /** Takes the changes back in a copy of the slot, last first. */
    void undoIn(byte[] copy, int imageAt) {
        for (int i = length - 2; i >= 0; i -= 2) Bytes.putI64(copy, imageAt + (int) changes[i], changes[i + 1]);
    }
}
