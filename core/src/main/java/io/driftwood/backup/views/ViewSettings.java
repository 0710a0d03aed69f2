package io.driftwood.backup.views;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * @param every zero if views are taken only when they are asked for
 * @param gap the least time between two cuts, since each costs every shard a checkpoint
 * @param keep how old a view gets
 * @param hold the same for one that is being read, if that is more
 * @param diskBytes the most that the views may take just now
 * @param cacheBytes for the objects of all the views that are being read
 */
public record ViewSettings(
        Duration every, Duration gap, Duration keep, Duration hold, LongSupplier diskBytes, long cacheBytes) {
    public static final Duration DEFAULT_KEEP = Duration.ofMinutes(20);
    public static final Duration DEFAULT_HOLD = Duration.ofHours(1);

    public ViewSettings {
        if (every.isPositive() && every.compareTo(gap) < 0)
            throw new IllegalArgumentException("--every is less than --gap, the least time between two views");
        if (!keep.isPositive()) throw new IllegalArgumentException("--keep must be more than 0");
    }
}
