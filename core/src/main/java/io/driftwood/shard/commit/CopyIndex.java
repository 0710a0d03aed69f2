package io.driftwood.shard.commit;

import io.driftwood.heap.NativeBlock;
import java.util.Arrays;

/**
 * Where each of the {@link HomeCopies} is. A reference has a bucket of eight entries, which forgets its oldest, so nothing is ever
 * removed, and no choice of references makes it slow (M4).
 *
 * <p>It grows a part at a time, by linear hashing. A part is split by cloning it: the entries that belong to the other half are
 * never asked for, and go as they grow old.
 */
final class CopyIndex {
    static final int MAX_PARTS = 128;

    private static final int MAX_WAITING = 128;
    private static final int FEW_PARTS = 4;
    private static final int WAYS = 8;
    private static final int LINE_BYTES = WAYS * Long.BYTES;

    /** An entry is {@code | fingerprint: 16 | position: 48 |}. No fingerprint is 0. */
    private static final int POSITION_BITS = 48;

    private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;

    private final int buckets;

    /** By the hash. A part that has yet to be split is in many places. */
    private final NativeBlock[] entries = new NativeBlock[MAX_PARTS];

    /** For each bucket, how many entries it has been given. */
    private final byte[][] added = new byte[MAX_PARTS][];

    private int parts;

    /** Entries go in many at a time. A lone store that misses the cache holds up all the stores behind it. */
    private final long[] waitingRefs = new long[MAX_WAITING];

    private final long[] waitingPositions = new long[MAX_WAITING];
    private int waiting;

    /** Only so that the compiler cannot drop loads that are made to fill the cache. */
    long fetched;

    /** @param partBytes a power of two */
    CopyIndex(int partBytes) {
        this.buckets = partBytes / LINE_BYTES;
    }

    int parts() {
        return parts;
    }

    int partBytes() {
        return (LINE_BYTES + 1) * buckets;
    }

    void grow() {
        if (parts == 0) {
            Arrays.fill(entries, new NativeBlock(LINE_BYTES * buckets, false));
            Arrays.fill(added, new byte[buckets]);
        } else {
            NativeBlock newEntries = entries[parts].copy(parts >= FEW_PARTS);
            byte[] newAdded = added[parts].clone();
            for (int part = parts; part < MAX_PARTS; part += 2 * Integer.highestOneBit(parts)) {
                entries[part] = newEntries;
                added[part] = newAdded;
            }
        }
        parts++;
    }

    void add(long ref, long position) {
        waitingRefs[waiting] = ref;
        waitingPositions[waiting] = position;
        if (++waiting == MAX_WAITING) enterWaiting();
    }

    private void enterWaiting() {
        fetch(waitingRefs, waiting);
        for (int i = 0; i < waiting; i++) enter(waitingRefs[i], waitingPositions[i]);
        waiting = 0;
    }

    private void enter(long ref, long position) {
        long hash = hash(ref);
        int bucket = bucket(hash);
        int way = added[part(hash)][bucket]++ & (WAYS - 1);
        entries[part(hash)].putLong(
                LINE_BYTES * bucket + Long.BYTES * way, fingerprint(hash) | (position & POSITION_MASK));
    }

    /** Brings the buckets of these into the cache. The loads don't depend on one another, so their misses overlap. */
    void fetch(long[] refs, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            long hash = hash(refs[i]);
            sum += entries[part(hash)].getLong(LINE_BYTES * bucket(hash));
        }
        fetched = sum;
    }

    /**
     * The latest position that has the same fingerprint, or one that is below 0 or long gone.
     *
     * @param end that of the ring
     */
    long find(long ref, long end) {
        if (waiting > 0) enterWaiting();
        long hash = hash(ref);
        NativeBlock part = entries[part(hash)];
        int first = LINE_BYTES * bucket(hash);
        long fingerprint = fingerprint(hash);
        long leastAge = POSITION_MASK;
        for (int way = 0; way < WAYS; way++) {
            // Which way matches is a toss-up, so nothing branches on it. Any other is made older than all.
            long entry = part.getLong(first + Long.BYTES * way);
            long age = (((entry ^ fingerprint) >>> POSITION_BITS) << (POSITION_BITS - 1))
                    | ((end - entry) & POSITION_MASK);
            long less = age - leastAge;
            leastAge += less & (less >> 63);
        }
        return end - leastAge;
    }

    void close() {
        for (int part = 0; part < parts; part++) entries[part].free();
    }

    private static long hash(long ref) {
        long product = ref * 0x9E3779B97F4A7C15L;
        return (product ^ (product >>> 32)) * 0x9E3779B97F4A7C15L;
    }

    private static long fingerprint(long hash) {
        return (hash | (1L << POSITION_BITS)) & ~POSITION_MASK;
    }

    private static int part(long hash) {
        return (int) (hash >>> 39) & (MAX_PARTS - 1);
    }

    private int bucket(long hash) {
        return (int) (hash >>> 27) & (buckets - 1);
    }
}
