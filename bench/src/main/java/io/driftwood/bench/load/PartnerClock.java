package io.driftwood.bench.load;

/**
 * Tells a time of ours by the clock of a planner on another machine, never later than the truth.
 *
 * <p>The partner sends us readings of its clock. Each was taken before it arrived, so it gives a lower bound on the
 * offset between the two clocks, and the quickest gives the best. A replan that we start and the partner publishes is
 * therefore timed too long, by the quickest recent trip through a channel, and never too short.
 */
final class PartnerClock {
    /** Clocks are trusted only to run at the same speed within one part in this many. */
    private static final long DRIFT_DIVISOR = 5_000;

    private boolean heard;
    private long offsetNs;
    private long heardAtNs;

    synchronized void heard(long theirsNs, long oursNs) {
        if (heard && toTheirs(oursNs) - theirsNs > 0) return;
        heard = true;
        offsetNs = theirsNs - oursNs;
        heardAtNs = oursNs;
    }

    synchronized boolean isKnown() {
        return heard;
    }

    synchronized long toTheirs(long oursNs) {
        return oursNs + offsetNs - Math.abs(oursNs - heardAtNs) / DRIFT_DIVISOR;
    }
}
