package io.driftwood.client.internal.routing;

import io.driftwood.client.internal.common.RefFilter;
import io.driftwood.wire.Refs;

/**
 * Where migrated objects were last seen. A hint is not a root, and may name a forwarder or nothing at all (T4).
 *
 * <p>There are two generations, and the older is dropped when the newer is full. So the latest hints always survive,
 * which a batch relies on when it has just looked up each of its targets.
 */
public final class ForwardingCache {
    static final int GENERATION = 1 << 15;

    private Table newer = new Table(1);
    private Table older = new Table(1);

    /** The hint, or the reference itself. */
    public long locationOf(long home) {
        long location = newer.get(home);
        if (location == Refs.NULL) location = older.get(home);
        return location == Refs.NULL ? home : location;
    }

    public void put(long home, long location) {
        if (newer.size == GENERATION) {
            older = newer;
            newer = new Table(1);
        } else if (newer.isFull()) {
            newer = newer.doubled();
        }
        newer.put(home, location);
    }

    public void forget(long home) {
        put(home, home);
    }

    /** Pairs of home and location, probed linearly. Every request looks here, so nothing is boxed. */
    private static final class Table {
        final long[] pairs;
        final int bits;
        int size;

        Table(int bits) {
            this.bits = bits;
            pairs = new long[2 << bits];
        }

        boolean isFull() {
            return 4 * size >= pairs.length;
        }

        long get(long home) {
            return size == 0 ? Refs.NULL : pairs[find(home) + 1];
        }

        void put(long home, long location) {
            int at = find(home);
            if (pairs[at] == Refs.NULL) size++;
            pairs[at] = home;
            pairs[at + 1] = location;
        }

        Table doubled() {
            Table larger = new Table(bits + 1);
            for (int at = 0; at < pairs.length; at += 2)
                if (pairs[at] != Refs.NULL) larger.put(pairs[at], pairs[at + 1]);
            return larger;
        }

        private int find(long home) {
            int at = 2 * (int) (RefFilter.mix(home) >>> 64 - bits);
            while (pairs[at] != home && pairs[at] != Refs.NULL) at = at + 2 & pairs.length - 1;
            return at;
        }
    }
}
