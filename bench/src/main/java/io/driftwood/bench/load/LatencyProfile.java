package io.driftwood.bench.load;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** A planner's traced replans, summed by how long they took, since which are the slowest 1% is known only at the end. */
final class LatencyProfile {
    /** So a bucket is 4% wide. */
    private static final int BUCKETS_PER_DOUBLING = 16;

    private final NavigableMap<Integer, TimeSpent> buckets = new TreeMap<>();

    synchronized void add(ReplanTrace trace, long endNs, IntUnaryOperator nodeOfShard) {
        trace.charge(
                buckets.computeIfAbsent(bucket((double) trace.tookNs(endNs)), _ -> new TimeSpent()),
                endNs,
                nodeOfShard);
    }

    synchronized TimeSpent atLeast(double ms) {
        TimeSpent sum = new TimeSpent();
        buckets.tailMap(bucket(ms * 1e6), true).values().forEach(sum::add);
        return sum;
    }

    private static int bucket(double ns) {
        return (int) (BUCKETS_PER_DOUBLING * Math.log(Math.max(1, ns)) / Math.log(2));
    }
}
