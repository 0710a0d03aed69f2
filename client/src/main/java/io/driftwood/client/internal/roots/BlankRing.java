package io.driftwood.client.internal.roots;

import io.driftwood.wire.Invariants;
import io.driftwood.wire.Refs;

/** The blanks of one pool, in the order in which they are to be used. */
final class BlankRing extends RootHolder {
    /** Its length is a power of two, and a place that is not in use has NULL. */
    private long[] ring = new long[16];

    private int first;
    private int count;

    int count() {
        return count;
    }

    void addLast(long blank) {
        makeRoom();
        ring[(first + count++) & (ring.length - 1)] = blank;
    }

    void addFirst(long blank) {
        makeRoom();
        ring[--first & (ring.length - 1)] = blank;
        count++;
    }

    /** The one that has so many before it. */
    long peek(int place) {
        return ring[(first + place) & (ring.length - 1)];
    }

    long removeFirst() {
        int at = first++ & (ring.length - 1);
        long blank = ring[at];
        Invariants.check(blank != Refs.NULL, "X1: a blank leaves its pool once");
        ring[at] = Refs.NULL;
        count--;
        return blank;
    }

    /** Each blank stays where it is or moves to a higher index, so it can't slip behind a scan that is under way. */
    private void makeRoom() {
        if (count < ring.length) return;
        long[] larger = new long[2 * ring.length];
        for (int i = first; i != first + count; i++) larger[i & (larger.length - 1)] = ring[i & (ring.length - 1)];
        ring = larger;
    }

    @Override
    int size() {
        return ring.length;
    }

    @Override
    long get(int index) {
        return ring[index];
    }
}
