package io.driftwood.wire;

/**
 * The least of recent round trips: what the network takes, without the queues. Waiting longer because the average has
 * risen would raise it further, so only this may say that a network is slow.
 */
public final class Floor {
    private static final int SAMPLES = 1024;

    private long earlierNs = Long.MAX_VALUE;
    private long laterNs = Long.MAX_VALUE;
    private int count;

    public void add(long sampleNs) {
        laterNs = Math.min(laterNs, sampleNs);
        if (++count % SAMPLES != 0) return;
        earlierNs = laterNs;
        laterNs = Long.MAX_VALUE;
    }

    public boolean isOver(long ns) {
        return count != 0 && Math.min(earlierNs, laterNs) > ns;
    }
}
