package io.driftwood.client.typed;

import java.util.Arrays;

/** Objects by their identity, in about 5 bytes each, where an {@code IdentityHashMap} takes up to 24. Its caller guards it. */
final class IdentityBag {
    private static final int MAX_MEAN_BUCKET = 32;
    private static final Object[] NONE = {};

    private Object[][] buckets = {NONE};
    private long size;

    void add(Object member) {
        if (++size > (long) MAX_MEAN_BUCKET * buckets.length) grow();
        insert(member);
    }

    /** It must be there. */
    void remove(Object member) {
        int at = bucketOf(member);
        Object[] bucket = buckets[at];
        bucket[positionOf(member)] = bucket[bucket.length - 1];
        buckets[at] = Arrays.copyOf(bucket, bucket.length - 1);
        size--;
    }

    boolean contains(Object member) {
        return positionOf(member) >= 0;
    }

    private int positionOf(Object member) {
        Object[] bucket = buckets[bucketOf(member)];
        for (int i = 0; i < bucket.length; i++) if (bucket[i] == member) return i;
        return -1;
    }

    private int bucketOf(Object member) {
        return System.identityHashCode(member) & (buckets.length - 1);
    }

    private void insert(Object member) {
        int at = bucketOf(member);
        buckets[at] = Arrays.copyOf(buckets[at], buckets[at].length + 1);
        buckets[at][buckets[at].length - 1] = member;
    }

    private void grow() {
        Object[][] former = buckets;
        buckets = new Object[2 * former.length][];
        Arrays.fill(buckets, NONE);
        for (int i = 0; i < former.length; i++) {
            for (Object member : former[i]) insert(member);
            former[i] = NONE;
        }
    }
}
