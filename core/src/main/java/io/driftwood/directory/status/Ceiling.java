package io.driftwood.directory.status;

import io.driftwood.directory.status.RoomFacts.Contents;
import io.driftwood.directory.status.RoomFacts.NodeRoom;
import io.driftwood.directory.status.RoomFacts.ShardRoom;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Shortage;
import org.jspecify.annotations.Nullable;

/**
 * Something that a shard can't grow past, and what counts against it. The limit in the map is not one: that is raised as
 * the shard grows.
 *
 * @param node whose memory it shares with that node's other shards, or null for the cap on one shard, or its slots
 */
record Ceiling(@Nullable NodeRoom node, long limitBytes, Contents contents, boolean isOfSlots) {
    Ceiling(@Nullable NodeRoom node, long limitBytes, Contents contents) {
        this(node, limitBytes, contents, false);
    }

    /** What the shard would hold with every slot in use, if its objects stay as large as they are. */
    static Ceiling ofSlots(ShardRoom shard) {
        double objectBytes = (double) shard.contents().bytes() / Math.max(1, shard.objects());
        return new Ceiling(null, (long) (objectBytes * Refs.MAX_SLOTS), shard.contents(), true);
    }

    double fill() {
        return (double) contents.bytes() / Math.max(1, limitBytes);
    }

    double liveFill() {
        return (double) contents.liveBytes() / Math.max(1, limitBytes);
    }

    /** If nothing more is freed than has been lately. */
    long fullInMs() {
        return timeToFill((double) contents.bytes(), contents.growth());
    }

    /**
     * If all garbage is freed. Both rates must agree that live data is growing: the recent one alone would take every
     * wobble for growth, and the other is slow to see it begin or end.
     */
    long fullOfLiveDataInMs(long sinceFullCycleMs) {
        if (contents.liveBytes() + contents.liveTrend() * RoomDiagnosis.HORIZON_MS / 1e3 < limitBytes)
            return Shortage.UNKNOWN;
        double liveByNow = contents.liveBytes() + contents.liveGrowth() * sinceFullCycleMs / 1e3;
        return timeToFill(Math.min((double) contents.bytes(), liveByNow), contents.liveGrowth());
    }

    private long timeToFill(double bytes, double growth) {
        return growth <= 0 ? Shortage.UNKNOWN : Math.max(1, (long) (1e3 * (limitBytes - bytes) / growth));
    }
}
