package io.driftwood.storage;

/**
 * How long a small batch waits for more, as by PostgreSQL's {@code commit_delay}. It waits only if more is likely to come:
 * others have lately been writing at the same time, and fast enough to fill a block meanwhile.
 */
final class Linger {
    /** From the start of the write before. */
    private static final long MAX_NS = 1_000_000;

    private static final int RECENT_WRITES = 16;

    private final int blockBytes;
    private long beganNs;
    private long recentNs;
    private long recentBytes;

    /** A bit for each recent write during which more was added. */
    private int overlaps;

    Linger(int blockBytes) {
        this.blockBytes = blockBytes;
    }

    void writing(int bytes, long nowNs) {
        recentNs += Math.clamp(nowNs - beganNs, 0, RECENT_WRITES * MAX_NS) - recentNs / RECENT_WRITES;
        recentBytes += Math.min(bytes, blockBytes) - recentBytes / RECENT_WRITES;
        beganNs = nowNs;
    }

    void written(boolean hasMore) {
        overlaps = ((overlaps << 1) | (hasMore ? 1 : 0)) & 0xFF;
    }

    long leftNs(long nowNs) {
        boolean isWorthIt = Integer.bitCount(overlaps) >= 3 && recentBytes * MAX_NS >= blockBytes * recentNs;
        return isWorthIt ? beganNs + MAX_NS - nowNs : 0;
    }
}
