package io.driftwood.client.program;

/** A bounded, exact filter of references: it forgets freely, but never claims one that it was not given. */
final class Recent {
    private final long[] slots;
    private final int shift;

    Recent(int bits) {
        slots = new long[1 << bits];
        shift = 64 - bits;
    }

    /** False if it was there already. */
    boolean add(long ref) {
        int slot = (int) (mix(ref) >>> shift);
        if (slots[slot] == ref) return false;
        slots[slot] = ref;
        return true;
    }

    static long mix(long ref) {
        return (ref ^ ref >>> 24) * 0x9E3779B97F4A7C15L;
    }
}
