package io.driftwood.wire;

/**
 * How long answers take from one place, and the one home of the thresholds by which a network counts as slow.
 *
 * <p>The <em>floor</em> is the least of the recent round trips: what the network takes, without the queues. Waiting
 * longer because the average has risen would raise it further, so only the floor may say that a place is far. One quick
 * answer makes it near at once, and it stays so for a thousand samples or more.
 */
public final class RoundTrip {
    /** With a floor as low as this, packets are cheap enough not to be spaced out or saved. */
    private static final long NEAR_MEMBER_NS = 400_000;

    /** A shard also runs the request, and may ask a follower. */
    private static final long NEAR_SHARD_NS = 1_000_000;

    private static final long CONGESTED_NS = 10_000_000;
    private static final int SAMPLES = 1024;

    private final long nearNs;
    private long usualNs;
    private long earlierFloorNs = Long.MAX_VALUE;
    private long laterFloorNs = Long.MAX_VALUE;
    private long count;

    private RoundTrip(long nearNs) {
        this.nearNs = nearNs;
    }

    /** For a leader's probes, which a follower answers without its disk. */
    public static RoundTrip toMember() {
        return new RoundTrip(NEAR_MEMBER_NS);
    }

    /** For a program's requests. */
    public static RoundTrip toShard() {
        return new RoundTrip(NEAR_SHARD_NS);
    }

    /** @param mostNs the most that it counts for in the average: one long sample, as after a pause, says little */
    public void add(long sampleNs, long mostNs) {
        usualNs += (Math.min(sampleNs, mostNs) - usualNs) / 8;
        laterFloorNs = Math.min(laterFloorNs, sampleNs);
        if (++count % SAMPLES != 0) return;
        earlierFloorNs = laterFloorNs;
        laterFloorNs = Long.MAX_VALUE;
    }

    public long usualNs() {
        return usualNs;
    }

    public long nearNs() {
        return nearNs;
    }

    /** Very long, until there is a sample. */
    public long floorNs() {
        return Math.min(earlierFloorNs, laterFloorNs);
    }

    public boolean isFar() {
        return count != 0 && floorNs() > nearNs;
    }

    /** Far, and so slow that the time is probably spent in queues of packets. */
    public boolean isCongested() {
        return usualNs > CONGESTED_NS && isFar();
    }

    /** How much longer than from a near place the usual answer takes, or 0 if this one is near. */
    public long excessNs() {
        return isFar() ? Math.max(0, usualNs - nearNs) : 0;
    }
}
