package io.driftwood.shard.commit;

import io.driftwood.wire.Refs;

/**
 * Where a leader's latest posts are in their queues. It may forget one, but a reader then meets a blank and waits for milliseconds, so
 * that must be rare (journal/finding-posts.md). Each reference has a bucket of one cache line, which forgets its oldest.
 */
final class OutboxIndex {
    static final long NOWHERE = -1;

    private static final int BUCKET_BITS = 11;
    private static final int WAYS = 8;

    /** An entry is {@code | shard: 14 | fingerprint: 10 | the position's lowest bits: 40 |}. No shard is numbered 0. */
    private static final int POSITION_BITS = 40;

    private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;

    private final long[] entries = new long[WAYS << BUCKET_BITS];

    /** For each bucket, how many entries it has been given. With this, to add one is only to store it, and waits for no miss. */
    private final byte[] added = new byte[1 << BUCKET_BITS];

    void add(long ref, long position) {
        int bucket = bucket(ref);
        int way = added[bucket]++ & (WAYS - 1);
        entries[WAYS * bucket + way] = (key(ref) << POSITION_BITS) | (position & POSITION_MASK);
    }

    /**
     * The position of the latest object for this shard that has the same fingerprint, or {@link #NOWHERE}.
     *
     * @param end that of the shard's queue
     */
    long find(long ref, long end) {
        int bucket = bucket(ref);
        long key = key(ref);
        long age = Long.MAX_VALUE;
        for (int way = 0; way < WAYS; way++) {
            long entry = entries[WAYS * bucket + way];
            if (entry >>> POSITION_BITS == key) age = Math.min(age, (end - entry) & POSITION_MASK);
        }
        return age == Long.MAX_VALUE ? NOWHERE : end - age;
    }

    /** Blanks are used in order, so neighbours share a bucket, and a miss. */
    private static long hash(long ref) {
        return (ref >>> (Refs.GENERATION_BITS + 1)) * 0x9E3779B97F4A7C15L;
    }

    private static int bucket(long ref) {
        return (int) (hash(ref) >>> (Long.SIZE - BUCKET_BITS));
    }

    private static long key(long ref) {
        return ((long) Refs.shard(ref) << 10) | ((hash(ref) >>> 42) & 0x3FE) | (Refs.slot(ref) & 1);
    }
}
