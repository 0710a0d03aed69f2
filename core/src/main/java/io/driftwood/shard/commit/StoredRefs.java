package io.driftwood.shard.commit;

import io.driftwood.heap.Heap;
import io.driftwood.shard.access.Mutator;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;

/**
 * The references in a commit's new objects that are yet to be shown {@link Mutator#storable}. How many an image has, and which shard
 * each is on, are toss-ups. So they are gathered without a branch on either, and then checked together, when their misses overlap.
 */
final class StoredRefs {
    /** Most objects have no more references than this. */
    private static final int FEW_REFS = 4;

    private static final int MAX_REFS = 64;

    private final Heap heap;
    private final Mutator mutator;
    private final long[] refs = new long[MAX_REFS + FEW_REFS];
    private int count;

    StoredRefs(Heap heap, Mutator mutator) {
        this.heap = heap;
        this.mutator = mutator;
    }

    /** Takes a valid image. It may {@link #check} those that it has so far. */
    void add(byte[] image, int at, int size) {
        int fields = ObjectLayout.refs(Bytes.i64(image, at));
        int field = 0;
        if (size >= ObjectLayout.refOffset(FEW_REFS)) {
            if (count >= MAX_REFS) check();
            int end = count;
            for (; field < FEW_REFS; field++) {
                long ref = Bytes.i64(image, at + ObjectLayout.refOffset(field));
                refs[end] = ref;
                end += needsCheck(ref) & ((field - fields) >>> 31);
            }
            count = end;
        }
        for (; field < fields; field++) {
            if (count >= MAX_REFS) check();
            long ref = Bytes.i64(image, at + ObjectLayout.refOffset(field));
            refs[count] = ref;
            count += needsCheck(ref);
        }
    }

    /** 0 for null and for a reference to another shard, which are always storable, and otherwise 1. */
    private int needsCheck(long ref) {
        int shard = Refs.shard(ref);
        int isOfNoShard = ((shard - 1) | (Refs.MAX_SHARD - shard)) >>> 31;
        int isNotNull = (int) ((ref | -ref) >>> 63);
        return heap.localBit(ref) | (isOfNoShard & isNotNull);
    }

    /** Refuses the first that can't be stored, if there is one. Either way it forgets them all. */
    void check() {
        int end = count;
        count = 0;
        for (int i = 0; i < end; i++) mutator.storable(refs[i]);
    }
}
