package io.driftwood.client.internal.transactions;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * X9: some objects that this loop's commits have lately been kept from writing.
 */
final class HotObjects {
    private static final int SLOT_BITS = 8;
    private static final long LATELY_NS = 1000 * MS;

    // A direct-mapped cache. One that is pushed out comes back at its next loss.
    private final long[] objects = new long[1 << SLOT_BITS];
    private final long[] lostAtNs = new long[1 << SLOT_BITS];

    void lostAt(long object, long nowNs) {
        objects[slotOf(object)] = object;
        lostAtNs[slotOf(object)] = nowNs;
    }

    /** The write whose object has been lost at most recently, or null if none has been lately. */
    @Nullable
    Access hottest(List<Access> writes, long nowNs) {
        Access hottest = null;
        long leastAgeNs = LATELY_NS;
        for (int i = 0; i < writes.size(); i++) {
            Access write = writes.get(i);
            int slot = slotOf(write.object());
            if (objects[slot] != write.object() || nowNs - lostAtNs[slot] >= leastAgeNs || !write.excludesOthers())
                continue;
            hottest = write;
            leastAgeNs = nowNs - lostAtNs[slot];
        }
        return hottest;
    }

    private static int slotOf(long object) {
        return (int) ((object * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
    }
}
