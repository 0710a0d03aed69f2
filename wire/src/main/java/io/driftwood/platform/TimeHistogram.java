package io.driftwood.platform;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Counts times in the fixed buckets that Prometheus is given, so that they can be added up over shards and nodes. One thread records,
 * with no lock or garbage. Any thread may read, and sees counts that are a moment old.
 */
public final class TimeHistogram {
    private static final long[] BOUNDS_NS = LongStream.of(
                    100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 1_000_000, 5_000_000)
            .map(microseconds -> microseconds * 1000)
            .toArray();

    private static final int SUM_AT = BOUNDS_NS.length + 1;

    /** A count for each bound, one for all longer times, and then the sum. */
    private final AtomicLongArray cells = new AtomicLongArray(SUM_AT + 1);

    public void record(long ns) {
        record(ns, 1);
    }

    /** Records so many things that each took so long. */
    public void record(long ns, int count) {
        int bucket = 0;
        while (bucket < BOUNDS_NS.length && ns > BOUNDS_NS[bucket]) bucket++;
        cells.setOpaque(bucket, cells.getPlain(bucket) + count);
        // Waits overlap, so a busy shard's sum of nanoseconds would overflow within months.
        cells.setOpaque(SUM_AT, cells.getPlain(SUM_AT) + (ns * count + 500) / 1000);
    }

    /** The longest time that each bucket but the last takes. */
    public static LongStream boundsNs() {
        return LongStream.of(BOUNDS_NS);
    }

    /** By bucket. Each time is in only one. */
    public long[] counts() {
        return IntStream.range(0, SUM_AT).mapToLong(cells::getOpaque).toArray();
    }

    public long count() {
        return LongStream.of(counts()).sum();
    }

    /** How many times were longer than this, which must be one of the bounds. */
    public long countOver(long boundNs) {
        int bucket = Arrays.binarySearch(BOUNDS_NS, boundNs);
        if (bucket < 0) throw new IllegalArgumentException("no bucket ends at " + boundNs + " ns");
        return LongStream.of(counts()).skip(bucket + 1L).sum();
    }

    public double sumSeconds() {
        return cells.getOpaque(SUM_AT) / 1e6;
    }
}
