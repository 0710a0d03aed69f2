package io.driftwood.gc.global;

import io.driftwood.wire.Refs;
import java.util.Arrays;

/**
 * G4: drops repeats, so that a hub hears about once from each shard. It is exact: it may forget a mark, but never
 * claims one that it has not seen. A reference seen twice moves to a second table, where the stream of references that
 * are seen only once cannot evict it.
 */
final class MarkFilter {
    private final long[] seenOnce;
    private final long[] hubs;

    MarkFilter(int size) {
        seenOnce = new long[size];
        hubs = new long[size];
    }

    boolean isRepeat(long ref) {
        long hash = ref * 0x9E3779B97F4A7C15L;
        int hub = (int) (hash >>> 44) & hubs.length - 1;
        if (hubs[hub] == ref) return true;
        int once = (int) (hash >>> 28) & seenOnce.length - 1;
        boolean repeat = seenOnce[once] == ref;
        if (repeat) hubs[hub] = ref;
        else seenOnce[once] = ref;
        return repeat;
    }

    void clear() {
        Arrays.fill(seenOnce, Refs.NULL);
        Arrays.fill(hubs, Refs.NULL);
    }
}
