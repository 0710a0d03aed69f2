package io.driftwood.client.program;

import java.util.LinkedHashMap;

/** Where migrated objects were last seen. A hint is not a root, and may name a forwarder or nothing at all (T4). */
final class Hints {
    private static final int CAPACITY = 1 << 16;

    private final LinkedHashMap<Long, Long> locations = new LinkedHashMap<>();

    /** Counts the hints in each bucket, so that the usual answer, "none", costs one small lookup. */
    private int[] buckets = {};

    /** The hint, or the reference itself. */
    long locationOf(long home) {
        if (buckets.length == 0 || buckets[bucket(home)] == 0) return home;
        Long location = locations.get(home);
        return location == null ? home : location;
    }

    void put(long home, long location) {
        if (buckets.length == 0) buckets = new int[CAPACITY];
        if (locations.put(home, location) == null) buckets[bucket(home)]++;
        if (locations.size() > CAPACITY) forget(locations.keySet().iterator().next());
    }

    void forget(long home) {
        if (locations.remove(home) != null) buckets[bucket(home)]--;
    }

    private static int bucket(long home) {
        return (int) (Recent.mix(home) >>> 48);
    }
}
