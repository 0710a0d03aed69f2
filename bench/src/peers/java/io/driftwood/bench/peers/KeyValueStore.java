package io.driftwood.bench.peers;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** A client of one peer. Each write returns once the primary and one backup have it in memory. */
interface KeyValueStore {
    byte @Nullable [] get(long key);

    /** In the order of their keys, which Ignite needs to be free of deadlocks. */
    void putAll(SortedMap<Long, byte[]> objects);

    boolean compareAndSet(long key, byte[] expected, byte[] update);

    void deleteAll(long[] keys);

    /** Keys of the same affinity share a partition. */
    static long key(int affinity, long id) {
        return (long) affinity << 40 | id;
    }

    static int affinity(long key) {
        return (int) (key >>> 40);
    }
}
