package io.driftwood.client.internal.rpc;

/**
 * A2: what all of a program's sessions have waiting, at one tick. Among hundreds of shards some are always slow, so the longest
 * wait says little by itself. Each counts by its shard's share of the program's requests.
 */
final class QueueCensus {
    /** To refuse work everywhere, for shards that get less of it than this, would lose far more than it saved. */
    private static final double MIN_SHARE = 0.125;

    int requests;
    long longestWaitNs;

    private long longestBegunWaitNs;
    private double meanBegunWaitNs;
    private double begunShare;
    private double queuedShare;

    /** @param share of the program's requests, since work began to wait at this shard */
    void add(int outstanding, long newWorkWaitNs, long begunWaitNs, double share) {
        long waitNs = Math.max(newWorkWaitNs, begunWaitNs);
        requests += outstanding;
        longestWaitNs = Math.max(longestWaitNs, waitNs);
        longestBegunWaitNs = Math.max(longestBegunWaitNs, begunWaitNs);
        meanBegunWaitNs += share * begunWaitNs;
        if (begunWaitNs >= LoadShedder.QUEUE_NS) begunShare += share;
        if (waitNs >= LoadShedder.QUEUE_NS) queuedShare += share;
    }

    /** How long commits and later reads wait. They may have begun at any shard, so this counts at all. */
    long begunWaitNs() {
        return begunShare < MIN_SHARE ? 0 : Math.min(longestBegunWaitNs, (long) (meanBegunWaitNs / MIN_SHARE));
    }

    /** Whether work queues at so few shards that the program as a whole keeps up. */
    boolean isLocal() {
        return queuedShare < MIN_SHARE;
    }
}
