package io.driftwood.gc.coordinator;

import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Q8: for how long cycles wait for a silent shard, before they go on without it. To go on loses the mark so far, and all that is
 * old stays. That pays in one long outage. But where short ones follow each other, no boundary lasts and no cycle ends. So the
 * patience is learnt from the outages that have lately ended. A cycle also waits for as long as it had run, which is what it would lose.
 *
 * <p>No rule of safety depends on it. A cycle that waits still needs every answer, and one that stops waiting is abandoned (G7).
 */
final class ShardPatience {
    /** In times the silence that makes a shard absent, which is two minutes by default. */
    private static final int MAX_ABSENCES = 60;

    /** Outages are forgotten when a full cycle ends, if none has ended for so many times the patience. */
    private static final int CALM_PATIENCES = 4;

    private final long maxNs;

    /** The shards that are absent, and for how long each had been silent when last seen. */
    private Map<Integer, Long> absent = Map.of();

    /** Of the outages that have ended and are not forgotten: the longest, and when the last did. */
    private long longestNs;

    private long lastEndedNs;

    /** Whether another has begun since the first of those ended. */
    private boolean hasRecurred;

    /** The shards that were not waited for because room was short. */
    private final Set<Integer> denied = new TreeSet<>();

    /** One of those came back in time. Only a full cycle can make room then, so from now on it waits regardless. */
    private boolean wasDeniedInVain;

    ShardPatience(long absentNs) {
        this.maxNs = MAX_ABSENCES * absentNs;
    }

    /**
     * @param silences of the shards that are absent now
     * @param hasRoom whether partial cycles could still keep the heap within its bounds, if they began a little later
     */
    void observe(Map<Integer, Long> silences, boolean hasRoom, long nowNs) {
        hasRecurred |= longestNs > 0 && !absent.keySet().containsAll(silences.keySet());
        absent.forEach((shard, silenceNs) -> {
            if (silences.containsKey(shard)) return;
            wasDeniedInVain |= denied.remove(shard) && silenceNs <= patienceNs();
            longestNs = Math.max(longestNs, silenceNs);
            lastEndedNs = nowNs;
        });
        absent = silences;
        if (!hasRoom && !wasDeniedInVain) denied.addAll(silences.keySet());
    }

    /** @param cycleNs the age of the cycle that is under way, or 0 */
    boolean waitsFor(int shard, long cycleNs) {
        long silenceNs = absent.getOrDefault(shard, 0L);
        long spentNs = Math.min(maxNs, cycleNs - silenceNs);
        return silenceNs < Math.max(patienceNs(), spentNs) && !denied.contains(shard);
    }

    private long patienceNs() {
        return Math.min(maxNs, 2 * longestNs);
    }

    /** For how long the next cycle is likely to wait at a time. One outage alone is no reason to expect another. */
    long expectedWaitNs() {
        return hasRecurred ? patienceNs() : 0;
    }

    void fullCycleEnded(long nowNs) {
        wasDeniedInVain = false;
        if (nowNs - lastEndedNs < CALM_PATIENCES * patienceNs()) return;
        longestNs = 0;
        hasRecurred = false;
    }
}
