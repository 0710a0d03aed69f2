package io.driftwood.client.internal.threads;

/**
 * How many loops a program's load needs. Each further one makes every batch smaller, and so costs the nodes packets. So one is added
 * only when those in use have little time to spare, and is left idle again when the rest would do. See journal/client-loops.md.
 */
public final class LoopDemand {
    public static final long PERIOD_NS = 50_000_000;

    /** The share of their time that the loops in use must be busy for another to be added. */
    private static final double CROWDED = 0.8;
    /** The most that one fewer would be, for one to be given up. */
    private static final double ROOMY = 0.7;

    /** About this much of a busy loop's time goes on its turns and packets, however little is in them. One fewer saves that. */
    private static final double UPKEEP = 0.25;

    /** One period may be a pause of the whole JVM, or a burst. */
    private static final int PERIODS_TO_GROW = 2;

    private static final int PERIODS_TO_SHRINK = 20;

    private final int least;
    private final int most;
    private int crowdedPeriods;
    private int periods;
    private double busySum;

    public LoopDemand(int least, int most) {
        this.least = least;
        this.most = most;
    }

    /**
     * Returns how many should be in use for the next period.
     *
     * @param busy the shares of the last period for which each of those in use was busy, added up
     */
    public int review(int inUse, double busy) {
        crowdedPeriods = busy > CROWDED * inUse ? crowdedPeriods + 1 : 0;
        if (crowdedPeriods == PERIODS_TO_GROW) return startAgainWith(inUse + 1);
        busySum += busy;
        if (++periods < PERIODS_TO_SHRINK) return inUse;
        return startAgainWith(busySum / periods - UPKEEP < ROOMY * (inUse - 1) ? inUse - 1 : inUse);
    }

    private int startAgainWith(int wanted) {
        crowdedPeriods = 0;
        periods = 0;
        busySum = 0;
        return Math.max(least, Math.min(most, wanted));
    }
}
