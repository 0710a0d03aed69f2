package io.driftwood.gc;

import org.slf4j.event.Level;

/**
 * How the collector is paced. None of this affects safety, so the simulator draws it at random.
 *
 * @param sliceWork the most objects and references that a slice of marking visits
 * @param resendNs how long marks, moves and commands wait for an answer before they are sent again
 * @param absentNs how long a shard or program is silent before cycles go on without it (Q1)
 * @param idleCycleNs the least time between cycles when nothing is being allocated
 * @param garbagePercent how much garbage, as a share of the live objects, the pace of cycles aims to stay under
 * @param minGarbage allocations that are always allowed between cycles, and between local collections
 * @param maxRemoteSatb the bound on a shard's remote SATB queue (G7); a sixteenth of it is sent early (G9). A leader puts
 *     its own in the log
 * @param filterSize pairs of entries in a leader's filter of marks; a power of two
 * @param directShards the most shards that the coordinator asks itself, without a tree, and that programs report to one by one (G17)
 * @param deepHops a mark that has gone from shard to shard so many times in a row looks for shortcuts (G12); at most 255
 * @param progressNs how often the leader of a small shard logs the progress of its mark (G10)
 */
public record CollectorSettings(
        int sliceWork,
        long resendNs,
        long absentNs,
        long idleCycleNs,
        int garbagePercent,
        int minGarbage,
        int maxRemoteSatb,
        int filterSize,
        int directShards,
        int deepHops,
        long progressNs) {
    /** Cycles and sweeps are paced for a mark, or a cycle, that takes this many times as long as the last. */
    public static final double MARGIN = 1.25;

    public static final CollectorSettings DEFAULT = new CollectorSettings(
            1 << 16, 200_000_000, 2_000_000_000L, 1_000_000_000L, 42, 2_000, 2 << 20, 1 << 12, 24, 64, 1_000_000_000L);

    /** For the line that says where the time of a cycle, or of one shard's mark, went. */
    public static Level levelFor(long tookNs) {
        return tookNs >= 3_000_000_000L ? Level.INFO : Level.DEBUG;
    }
}
