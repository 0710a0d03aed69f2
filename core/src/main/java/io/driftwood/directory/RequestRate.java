package io.driftwood.directory;

import io.driftwood.directory.NodeReport.MemberReport;

/**
 * One shard's sustained rate of requests: the lower of its last two periods', so that a burst moves no member.
 *
 * @param term with the next two, of the leader's report with which the present period began
 */
record RequestRate(long term, long uptimeNs, long requests, long latestPerSecond, long earlierPerSecond) {
    static final RequestRate UNKNOWN = new RequestRate(0, 0, 0, 0, 0);

    private static final long PERIOD_NS = 10_000_000_000L;

    /** A new leader has counts and a clock of its own, so it begins a new period. */
    RequestRate after(NodeReport node, MemberReport leader) {
        long newTerm = leader.status().term();
        long count = leader.stats().requests();
        if (newTerm > term) return new RequestRate(newTerm, node.uptimeNs(), count, latestPerSecond, earlierPerSecond);
        long tookNs = node.uptimeNs() - uptimeNs;
        if (newTerm < term || tookNs < PERIOD_NS) return this;
        return new RequestRate(
                term, node.uptimeNs(), count, (long) (1e9 * (count - requests) / tookNs), latestPerSecond);
    }

    long perSecond() {
        return Math.max(0, Math.min(latestPerSecond, earlierPerSecond));
    }
}
