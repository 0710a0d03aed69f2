package io.driftwood.freight;

/** The checksum that ends each object. It covers the run's seed, so data from another run never passes. */
public final class Checksum {
    private Checksum() {}

    static long of(long seed, long a, long b, long c, long d, long e, long f) {
        return mix(mix(mix(mix(mix(mix(seed, a), b), c), d), e), f);
    }

    public static long mix(long hash, long value) {
        long mixed = (hash ^ value) * 0x9E3779B97F4A7C15L + 1;
        return mixed ^ mixed >>> 31;
    }
}
