package io.driftwood.client.internal.common;

/**
 * A filter of repeated references, as a direct-mapped cache: it forgets freely, but never claims one that it was not
 * given.
 */
public final class RefFilter {
    private final long[] slots;
    private final int shift;

    public RefFilter(int bits) {
        slots = new long[1 << bits];
        shift = 64 - bits;
    }

    /** False if it was there already. */
    public boolean add(long ref) {
        int slot = (int) (mix(ref) >>> shift);
        if (slots[slot] == ref) return false;
        slots[slot] = ref;
        return true;
    }

    public static long mix(long ref) {
        return (ref ^ ref >>> 24) * 0x9E3779B97F4A7C15L;
    }
}
