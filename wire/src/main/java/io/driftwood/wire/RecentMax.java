package io.driftwood.wire;

/** The longest of some durations: ever, and in the last three to six seconds, which every heartbeat falls within. */
public final class RecentMax {
    private static final long PERIOD_NS = 3_000_000_000L;

    private long everNs;
    private long period;
    private long thisPeriodNs;
    private long lastPeriodNs;

    public void add(long tookNs, long nowNs) {
        long now = Math.floorDiv(nowNs, PERIOD_NS);
        if (now != period) {
            lastPeriodNs = now == period + 1 ? thisPeriodNs : 0;
            thisPeriodNs = 0;
            period = now;
        }
        thisPeriodNs = Math.max(thisPeriodNs, tookNs);
        everNs = Math.max(everNs, tookNs);
    }

    public long everNs() {
        return everNs;
    }

    /** It changes nothing, so another thread may ask, and get a figure that is a moment old. */
    public long recentNs(long nowNs) {
        long age = Math.floorDiv(nowNs, PERIOD_NS) - period;
        return age > 1 ? 0 : Math.max(thisPeriodNs, age == 1 ? 0 : lastPeriodNs);
    }
}
