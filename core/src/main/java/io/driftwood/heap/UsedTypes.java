package io.driftwood.heap;

import io.driftwood.wire.ObjectLayout;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * H7. The declared types of which this copy of a shard has held an object since it was loaded. It is not replicated, and no request
 * depends on it. The node's loop may read it while entries are being applied on the offload thread.
 */
public final class UsedTypes {
    private static final int COUNT = ObjectLayout.MAX_USER_TYPE + 1 - ObjectLayout.FIRST_DECLARED_TYPE;

    private final AtomicLongArray words = new AtomicLongArray(Math.ceilDiv(COUNT, Long.SIZE));

    void note(int type) {
        int bit = type - ObjectLayout.FIRST_DECLARED_TYPE;
        if (bit < 0 || bit >= COUNT) return;
        long word = words.getPlain(bit >>> 6);
        if ((word & (1L << bit)) == 0) words.set(bit >>> 6, word | (1L << bit));
    }

    /** Bit 0 is for {@link ObjectLayout#FIRST_DECLARED_TYPE}. */
    public void addTo(BitSet all) {
        long[] copy = new long[words.length()];
        for (int i = 0; i < copy.length; i++) copy[i] = words.get(i);
        all.or(BitSet.valueOf(copy));
    }
}
