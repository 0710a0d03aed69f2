package io.driftwood.raft.pacing;

/**
 * Keeps sendings apart on a slow network, so that they batch. It is a token bucket: a busy sender gets one for each interval,
 * while a nearly idle one, whose sendings come close together only by chance, never waits.
 */
public final class SendSpacing {
    private static final int BURST = 3;

    /** How far the sendings so far are ahead of one for each interval, as of the last of them. */
    private long debtNs;

    private long sentNs;

    public boolean allows(long nowNs, long intervalNs) {
        return debt(nowNs) <= (BURST - 1) * intervalNs;
    }

    /** A sending that did not ask counts too, but never delays the next by more than an interval. */
    public void sent(long nowNs, long intervalNs) {
        debtNs = Math.min(debt(nowNs) + intervalNs, BURST * intervalNs);
        sentNs = nowNs;
    }

    private long debt(long nowNs) {
        return debtNs == 0 ? 0 : Math.max(0, debtNs - (nowNs - sentNs));
    }
}
