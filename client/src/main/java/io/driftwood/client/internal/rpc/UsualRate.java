package io.driftwood.client.internal.rpc;

/**
 * A3: the rate at which a shard answered a program before it had a queue, and the window which that takes now. Without
 * that room, on a network that has become slow, the window itself would keep an overload going.
 *
 * <p>By Little's law the room is the rate times the mean round trip. The room may be what lengthens that, so it follows the
 * round trip only to twice what it was with few requests under way. Then it is given up, until that has been found again.
 */
final class UsualRate {
    /** The rate is the mean of about so many intervals, and the round trip of so many. */
    private static final int RATE_INTERVALS = 8;

    private static final int ROUND_TRIP_INTERVALS = 4;

    /** More would let programs that overload a shard together lengthen each other's round trips without end. */
    private static final double HEADROOM = 1.25;

    private final long slackNs;
    private double answersPerNs;
    private long roundTripNs;

    /** The least that that has been since few requests were under way, so it holds no queue of the program's own. Or 0. */
    private long bareNs;

    /** @param slackNs by how much more than that any round trip may grow */
    UsualRate(long slackNs) {
        this.slackNs = slackNs;
    }

    /** Of an interval in which no queue stood. */
    void noteRate(double perNs) {
        answersPerNs += (perNs - answersPerNs) / RATE_INTERVALS;
    }

    /** The mean of an interval. */
    void noteRoundTrip(long meanNs, boolean wereFew) {
        roundTripNs = wereFew ? meanNs : roundTripNs + (meanNs - roundTripNs) / ROUND_TRIP_INTERVALS;
        bareNs = wereFew ? meanNs : Math.min(bareNs, roundTripNs);
    }

    /** The window, with that room if it lacks it. */
    int widen(int window) {
        int room = (int) (HEADROOM * answersPerNs * Math.min(roundTripNs, 2 * bareNs));
        if (room <= window) return window;
        // Either the room only makes a queue, or the network is slower still. The least window will tell which.
        if (roundTripNs > 2 * bareNs + slackNs) bareNs = 0;
        return room;
    }

    /** Answers come in bunches, so a request may wait so long for a place in a window that is large enough. */
    long harmlessWaitNs() {
        return bareNs / 2;
    }
}
