package io.driftwood.shard.commit;

import io.driftwood.shard.access.EntryLocks;
import io.driftwood.shard.access.Lock;
import io.driftwood.shard.access.LockList;
import io.driftwood.shard.access.LockTable;
import java.util.Arrays;
import java.util.BitSet;

/** X5: the locks that keep one prepare's guards true. Each long that it has read has its own, so adds to the others go on. */
final class ReadLocks {
    /** One that reads more longs of an object than this locks them all. */
    private static final int MAX_FOR_AN_OBJECT = 4;

    private static final int FEW = 32;

    // In the order of their guards.
    private final LockList onObjects = new LockList();
    private final LockList onKeys = new LockList();

    private final LockList all = new LockList();

    /** The object of each of {@link #onObjects}, sorted. An object's <i>place</i> is where a binary search finds it. */
    private long[] objects = new long[FEW];

    /** The place and the index of each, sorted. */
    private long[] order = new long[FEW];

    private final BitSet placesWritten = new BitSet();

    void addLatest(Guards guards, byte[] request) {
        if (onKeys.count() < EntryLocks.MAX_KEYS_PER_REQUEST && guards.addLatestKeyLock(request, onKeys))
            onKeys.dropIfRepeated(0);
        else guards.addLatestLock(onObjects);
    }

    /** Once every guard has been added: those on objects, in ascending order of their objects, and then those on keys. */
    LockList all() {
        int count = onObjects.count();
        if (count > objects.length) {
            objects = new long[count];
            order = new long[count];
        }
        for (int lock = 0; lock < count; lock++) objects[lock] = onObjects.object(lock);
        Arrays.sort(objects, 0, count);
        for (int lock = 0; lock < count; lock++)
            order[lock] = ((long) placeOf(onObjects.object(lock)) << Integer.SIZE) | lock;
        Arrays.sort(order, 0, count);
        for (int i = 0, first = 0; i < count; i++) {
            if (i > 0 && objects[i] != objects[i - 1]) first = all.count();
            merge((int) order[i], first);
        }
        for (int lock = 0; lock < onKeys.count(); lock++) all.add(onKeys, lock);
        return all;
    }

    private int placeOf(long object) {
        return Arrays.binarySearch(objects, 0, onObjects.count(), object);
    }

    /** @param first where its object's locks begin */
    private void merge(int lock, int first) {
        if (first < all.count() && isWhole(first)) return;
        all.add(onObjects, lock);
        if (all.dropIfRepeated(first)) return;
        if (isWhole(all.count() - 1) || all.count() - first > MAX_FOR_AN_OBJECT) {
            all.truncate(first);
            all.addShared(onObjects.object(lock), LockTable.ALL_LONGS);
        }
    }

    private boolean isWhole(int lock) {
        return all.kind(lock) == Lock.SHARED && all.part(lock) == LockTable.ALL_LONGS;
    }

    /** Adds {@link #all} of them to the locks of its edits, but for those on an object that it locks exclusively. */
    void addTo(LockList wanted) {
        for (int lock = 0; lock < wanted.count(); lock++) {
            int place = wanted.kind(lock) == Lock.EXCLUSIVE ? placeOf(wanted.object(lock)) : -1;
            if (place >= 0) placesWritten.set(place);
        }
        for (int lock = 0; lock < all.count(); lock++) {
            if (placesWritten.isEmpty()
                    || all.kind(lock) == Lock.ON_KEY
                    || !placesWritten.get(placeOf(all.object(lock)))) wanted.add(all, lock);
        }
    }

    /** A node has many shards, so none keeps the buffers of its largest request. */
    void clear() {
        onObjects.clear();
        onKeys.clear();
        all.clear();
        placesWritten.clear();
        if (objects.length == FEW) return;
        objects = new long[FEW];
        order = new long[FEW];
    }
}
