package io.driftwood.directory.status;

import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.DiskStats;
import java.util.List;

/**
 * All that a {@link RoomDiagnosis} rests on.
 *
 * @param shardCapBytes the most that one shard may hold
 */
public record RoomFacts(List<ShardRoom> shards, List<NodeRoom> nodes, long shardCapBytes, Cycles cycles) {
    /**
     * What a shard holds, or all those of a node. Growth is in bytes a second.
     *
     * @param growth of what it stores, garbage included
     * @param liveBytes what the latest full cycle kept, or -1 if this coordinator has seen none
     * @param liveGrowth of that, over the last few cycles
     * @param liveTrend the same, over many more
     */
    public record Contents(long bytes, double growth, long liveBytes, double liveGrowth, double liveTrend) {
        /** A shard that has opened since the latest full cycle adds nothing to what that found. */
        Contents plus(Contents other) {
            return new Contents(
                    bytes + other.bytes,
                    growth + other.growth,
                    Math.min(liveBytes, other.liveBytes) < 0
                            ? Math.max(liveBytes, other.liveBytes)
                            : liveBytes + other.liveBytes,
                    liveGrowth + other.liveGrowth,
                    liveTrend + other.liveTrend);
        }
    }

    public record ShardRoom(ShardEntry entry, Contents contents, long objects, boolean isRefusing) {}

    /**
     * @param isStaying false if it is dead or draining
     * @param hasDiskStopped whether it says that it can't write or read
     */
    public record NodeRoom(int id, long memoryBytes, boolean isStaying, DiskStats disk, boolean hasDiskStopped) {}

    /**
     * @param lastMs how long the latest to be completed took
     * @param underWayMs for how long cycles have been begun and none completed; 0 at rest
     * @param sinceFullMs the age of {@link Contents#liveBytes}
     * @param silentPrograms those that old garbage waits for
     * @param absentShards likewise
     */
    public record Cycles(long lastMs, long underWayMs, long sinceFullMs, int[] silentPrograms, int[] absentShards) {}
}
