package io.driftwood.shard.commit;

import io.driftwood.heap.NativeBlock;
import java.util.Arrays;

/**
 * Where each bundle of the {@link HomeCopies} is. A reference has a bucket of eight entries, which forgets the one that will leave the
 * ring first, so no choice of references makes it slow (M4).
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

    private int parts;

    /** Entries go in many at a time. A lone store that misses the cache holds up all the stores behind it. */
    private final long[] waitingRefs = new long[MAX_WAITING];

    private final long[] waitingPositions = new long[MAX_WAITING];
    private int waiting;
    private long ringEnd;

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
        return LINE_BYTES * buckets;
    }

    void grow() {
        if (parts == 0) {
            Arrays.fill(entries, new NativeBlock(LINE_BYTES * buckets, false));
        } else {
            NativeBlock newEntries = entries[parts].copy(parts >= FEW_PARTS);
            for (int part = parts; part < MAX_PARTS; part += 2 * Integer.highestOneBit(parts))
                entries[part] = newEntries;
        }
        parts++;
    }

    /** @param end that of the ring, which is not before the position */
    void add(long ref, long position, long end) {
        ringEnd = end;
        waitingRefs[waiting] = ref;
        waitingPositions[waiting] = position;
        if (++waiting == MAX_WAITING) enterWaiting();
    }

    /** Until this is called, the latest entries can't be found. */
    void enterWaiting() {
        if (waiting == 0) return;
        fetch(waitingRefs, waiting);
        for (int i = 0; i < waiting; i++) enter(waitingRefs[i], waitingPositions[i]);
        waiting = 0;
    }

    private void enter(long ref, long position) {
        long hash = hash(ref);
        NativeBlock part = entries[part(hash)];
        int first = LINE_BYTES * bucket(hash);
        int oldest = first;
        long mostAge = 0;
        for (int at = first; at < first + LINE_BYTES; at += Long.BYTES) {
            long entry = part.getLong(at);
            long age = (ringEnd - entry) & POSITION_MASK;
            if (entry == 0 || age > mostAge) oldest = at;
            if (entry == 0) break;
            mostAge = Math.max(age, mostAge);
        }
        part.putLong(oldest, entry(hash, position));
    }

    void remove(long ref, long position) {
        long hash = hash(ref);
        NativeBlock part = entries[part(hash)];
        int first = LINE_BYTES * bucket(hash);
        long entry = entry(hash, position);
        for (int at = first; at < first + LINE_BYTES; at += Long.BYTES) {
            if (part.getLong(at) != entry) continue;
            part.putLong(at, 0);
            return;
        }
    }

    private static long entry(long hash, long position) {
        return fingerprint(hash) | (position & POSITION_MASK);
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
     * A position that has the same fingerprint, which may be long gone, or -1.
     *
     * @param end that of the ring
     */
    long find(long ref, long end) {
        long hash = hash(ref);
        NativeBlock part = entries[part(hash)];
        int first = LINE_BYTES * bucket(hash);
        long fingerprint = fingerprint(hash);
        for (int at = first; at < first + LINE_BYTES; at += Long.BYTES) {
            long entry = part.getLong(at);
            if ((entry & ~POSITION_MASK) == fingerprint) return end - ((end - entry) & POSITION_MASK);
        }
        return -1;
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
