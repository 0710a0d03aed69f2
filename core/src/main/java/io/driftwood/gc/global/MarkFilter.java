package io.driftwood.gc.global;

import io.driftwood.gc.Tracer;
import io.driftwood.wire.Refs;
import java.util.Arrays;
import java.util.BitSet;

/**
 * G4: drops repeats, so that a hub hears about once from each shard. It is exact: it may forget a mark, but never
 * claims one that it has not seen. A reference hashes to a pair of places. Seen twice, it moves to the first, where the
 * stream of references that are seen only once cannot evict it.
 */
final class MarkFilter implements Tracer.Sieve {
    private final long[] pairs;
    private long[] shards = {};

    /** Only so that the compiler cannot drop the loads that {@link #sift} makes. */
    long fetched;

    MarkFilter(int size) {
        pairs = new long[2 * size];
    }

    @Override
    public int sift(long[] refs, int count) {
        // This brings their pairs into the cache, all at once.
        long sum = 0;
        for (int i = 0; i < count; i++) sum += pairs[pair(refs[i])];
        fetched = sum;
        int kept = 0;
        for (int i = 0; i < count; i++) if (passes(refs[i])) refs[kept++] = refs[i];
        return kept;
    }

    boolean passes(long ref) {
        int shard = Refs.shard(ref);
        return shard >>> 6 < shards.length && (shards[shard >>> 6] & (1L << shard)) != 0 && !isRepeat(ref);
    }

    private boolean isRepeat(long ref) {
        int at = pair(ref);
        long hub = pairs[at];
        if (hub == ref) return true;
        boolean repeat = pairs[at + 1] == ref;
        if (repeat) pairs[at] = ref;
        pairs[at + 1] = repeat ? hub : ref;
        return repeat;
    }

    private int pair(long ref) {
        return (int) (ref * 0x9E3779B97F4A7C15L >>> 40) & pairs.length - 2;
    }

    /** Forgets all marks. From now on it passes only those for these shards, which must not change. */
    void reset(BitSet present) {
        shards = present.toLongArray();
        Arrays.fill(pairs, Refs.NULL);
    }
}
