package io.driftwood.raft;

import io.driftwood.raft.pacing.TurnClock;

/**
 * How far a state machine is behind its log, in time. Bytes say little of that: an entry of 50 may copy a megabyte, or lie far
 * from the next on a slow disk. So it is timed in laps, each of which ends when all that was committed at its start has been applied.
 */
final class ApplyLag {
    /** The cost of an entry is the mean over about so much of the latest work. */
    private static final long MEMORY_NS = 1_000_000_000;

    private final TurnClock clock;
    private long lapEndIndex;
    private long lapBeganNs;
    private long waitingEntries;
    private boolean wasLastLapShort;
    private double recentNs;
    private double recentEntries;
    private double leastBacklogNs = Double.MAX_VALUE;

    ApplyLag(TurnClock clock) {
        this.clock = clock;
        waitingEntries = Long.MAX_VALUE;
    }

    private long limitNs() {
        return clock.electionNs() / 2;
    }

    void worked(long entries, long tookNs) {
        double kept = MEMORY_NS / (double) (MEMORY_NS + tookNs);
        recentNs = kept * recentNs + tookNs;
        recentEntries = kept * recentEntries + entries;
    }

    void look(long appliedIndex, long commitIndex) {
        if (appliedIndex >= lapEndIndex) {
            wasLastLapShort = appliedIndex >= commitIndex || waitingEntries == 0 || isLapShort();
            lapEndIndex = commitIndex;
            lapBeganNs = clock.nowNs();
        }
        waitingEntries = commitIndex - appliedIndex;
    }

    private boolean isLapShort() {
        return clock.nowNs() - lapBeganNs <= limitNs();
    }

    /** As of the latest look. A burst shows in no lap until it has taken too long, so what is waiting is reckoned too. */
    boolean isShort() {
        return wasLastLapShort && isLapShort() && waitingEntries * recentNs <= limitNs() * Math.max(1, recentEntries);
    }

    /**
     * R14. Whether what is waiting would take an election timeout longer to apply than at its least. That is mostly nothing. But one
     * that begins to vote with a long log to replay, as after a full restart, need only not fall further behind.
     */
    boolean hasGrown(boolean isVoter) {
        if (recentEntries == 0) return false;
        double backlogNs = waitingEntries * recentNs / Math.max(1, recentEntries);
        leastBacklogNs = isVoter ? Math.min(leastBacklogNs, backlogNs) : backlogNs;
        return backlogNs > leastBacklogNs + clock.electionNs();
    }
}
