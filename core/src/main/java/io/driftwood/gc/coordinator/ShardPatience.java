package io.driftwood.gc.coordinator;

import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Q8: for how long cycles wait for a silent shard, before they go on without it. To go on loses the mark so far, and all that is
 * old stays. That pays in one long outage. But where short ones follow each other, no boundary lasts and no cycle ends. So the
 * patience is learnt from the outages that have lately ended, and there is none for the first.
 *
 * <p>No rule of safety depends on it. A cycle that waits still needs every answer, and one that stops waiting is abandoned (G7).
 */
final class ShardPatience {
    /** In times the silence that makes a shard absent, which is two minutes by default. */
    private static final int MAX_ABSENCES = 60;

    private final long maxNs;

    /** The shards that are absent, and for how long each had been silent when last seen. */
    private Map<Integer, Long> absent = Map.of();

    /** The longest outage that has ended since the last full cycle did, and the same for the period before. */
    private long longestNs;

    private long earlierLongestNs;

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
    void observe(Map<Integer, Long> silences, boolean hasRoom) {
        absent.forEach((shard, silenceNs) -> {
            if (silences.containsKey(shard)) return;
            wasDeniedInVain |= denied.remove(shard) && silenceNs <= patienceNs();
            longestNs = Math.max(longestNs, silenceNs);
        });
        absent = silences;
        if (!hasRoom && !wasDeniedInVain) denied.addAll(silences.keySet());
    }

    boolean waitsFor(int shard) {
        return absent.getOrDefault(shard, 0L) < patienceNs() && !denied.contains(shard);
    }

    long patienceNs() {
        return Math.min(maxNs, 2 * Math.max(longestNs, earlierLongestNs));
    }

    void fullCycleEnded() {
        earlierLongestNs = longestNs;
        longestNs = 0;
        wasDeniedInVain = false;
    }
}
