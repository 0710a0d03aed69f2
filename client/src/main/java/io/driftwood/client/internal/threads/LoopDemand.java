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

    // Where packets are scarce, a further loop has hundreds of sessions to open, nearly doubles the packets, and takes
    // half as much
    // again for the same calls. To catch up after a stall is no reason for that (journal/planner-among-shards.md).
    private static final int SCARCE_PERIODS_TO_GROW = 20;
    private static final double SCARCE_UPKEEP = 0.4;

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
     * @param areScarce whether packets are (N3)
     */
    public int review(int inUse, double busy, boolean areScarce) {
        crowdedPeriods = busy > CROWDED * inUse ? crowdedPeriods + 1 : 0;
        if (crowdedPeriods >= (areScarce ? SCARCE_PERIODS_TO_GROW : PERIODS_TO_GROW)) return startAgainWith(inUse + 1);
        busySum += busy;
        if (++periods < PERIODS_TO_SHRINK) return inUse;
        boolean hasOneTooMany = busySum / periods - (areScarce ? SCARCE_UPKEEP : UPKEEP) < ROOMY * (inUse - 1);
        busySum = 0;
        periods = 0;
        return hasOneTooMany ? startAgainWith(inUse - 1) : inUse;
    }

    private int startAgainWith(int wanted) {
        crowdedPeriods = 0;
        periods = 0;
        busySum = 0;
        return Math.max(least, Math.min(most, wanted));
    }
}
