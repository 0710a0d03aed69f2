package io.driftwood.shard;

/**
 * A6: whether a leader is falling behind a load that it used to keep up with. A leader that programs queue for because they ask more
 * gets more done than it did. One that has become slow does not.
 */
final class BacklogWatch {
    /** Only the first request of new work is counted, so what waits takes several times as long. */
    private static final long LONG_BACKLOG_NS = 200_000_000;

    private static final int LASTING_SAMPLES = 2;

    /** The usual rate is the mean over about so long. */
    private static final long USUAL_NS = 2_000_000_000L;

    /** Rates differ by so much from one moment to the next. */
    private static final double RISE = 1.25;

    private long sampledNs;
    private long sampledRequests;

    // The requests that were done while it kept up, and in how long.
    private double usualRequests;
    private double usualNs;

    // The same since it last did.
    private long behindRequests;
    private long behindNs;
    private int behindSamples;

    BacklogWatch(long nowNs) {
        sampledNs = nowNs;
    }

    /**
     * Call it a few times a second.
     *
     * @param requests how many the leader has done in all
     * @param backlogNs see {@link CreditPool#backlogNs}
     */
    boolean isFallingBehind(long requests, long backlogNs, long nowNs) {
        long done = requests - sampledRequests;
        long tookNs = nowNs - sampledNs;
        sampledRequests = requests;
        sampledNs = nowNs;
        if (backlogNs < LONG_BACKLOG_NS) {
            double kept = (double) USUAL_NS / (USUAL_NS + tookNs);
            usualRequests = kept * usualRequests + done;
            usualNs = kept * usualNs + tookNs;
            behindRequests = 0;
            behindNs = 0;
            behindSamples = 0;
            return false;
        }
        behindRequests += done;
        behindNs += tookNs;
        return ++behindSamples >= LASTING_SAMPLES && behindRequests * usualNs <= RISE * usualRequests * behindNs;
    }
}
