package io.driftwood.directory.placement;

import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.placement.PlacementModel.GroupModel;
import io.driftwood.directory.placement.PlacementModel.NodeModel;
import io.driftwood.wire.Fullness;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Divides each node's memory among its members, as a pool. A shard gets what it holds, then headroom in proportion to
 * that, and then a max-min fair share of the rest, by progressive filling: all limits rise together, and each stops when
 * one of its nodes has nothing left. So what a shard can't use, because another of its nodes is small or full, goes to
 * its neighbours.
 */
final class MemoryShares {
    /** A shard may grow by this part of its size before it needs a new limit. */
    private static final int HEADROOM_PART = 4;

    /** Sizes drift, and each new limit is a new map for every node. A change of less than this part waits. */
    private static final int DRIFT_PART = 32;

    private final PlacementModel model;
    private final long capBytes;
    /** Whether this is for the present, with the members that are on their way out, or for when all moves are over. */
    private final boolean isForNow;

    // By a shard's index.
    private final long[] limits;
    private final boolean[] isFinal;

    private record Level(NodeModel node, long bytes) {}

    private MemoryShares(PlacementModel model, long capBytes, boolean isForNow) {
        this.model = model;
        this.capBytes = capBytes;
        this.isForNow = isForNow;
        limits = new long[model.shards.size()];
        isFinal = new boolean[limits.length];
        for (int i = 0; i < limits.length; i++) model.shards.get(i).index = i;
        giveHeadroom();
        fill();
    }

    /** The limits that the shards would have once every member was where the model has it. */
    static MemoryShares foresee(PlacementModel model, long capBytes) {
        return new MemoryShares(model, capBytes, false);
    }

    /** Sets the limits, which on no node add up to more than it has, and says how full each shard is. */
    static void assign(PlacementModel model, long capBytes) {
        MemoryShares shares = new MemoryShares(model, capBytes, true);
        for (GroupModel shard : model.shards) {
            long limit = shares.limits[shard.index];
            if (Math.abs(limit - shard.limitBytes) > shard.limitBytes / DRIFT_PART) shard.limitBytes = limit;
        }
        for (NodeModel node : model.nodes) {
            List<GroupModel> held = node.held();
            if (held.stream().mapToLong(shard -> shard.limitBytes).sum() <= node.memoryBytes()) continue;
            for (GroupModel shard : held) shard.limitBytes = Math.min(shard.limitBytes, shares.limits[shard.index]);
        }
        for (GroupModel shard : model.shards) {
            if (!shard.isUnheard()) shard.fullness = fullness(shard);
        }
    }

    /** It falls at a lower mark than it rose at, or garbage would change the map twice in every cycle. */
    private static Fullness fullness(GroupModel shard) {
        double room = 1 - shard.fill(shard.limitBytes);
        if (room <= 1.0 / (shard.fullness == Fullness.FULL ? 16 : 32)) return Fullness.FULL;
        double eighths = shard.fullness == Fullness.ROOMY ? 2 : 3;
        return room <= eighths / 8 ? Fullness.CROWDED : Fullness.ROOMY;
    }

    /** What the shards could hold between them. */
    long capacityBytes() {
        return Arrays.stream(limits).sum();
    }

    /** What none of the node's members can use. */
    long unusedBytes(NodeModel node) {
        long unused = node.memoryBytes();
        for (GroupModel shard : held(node)) unused -= limits[shard.index];
        return unused;
    }

    private List<GroupModel> held(NodeModel node) {
        return isForNow ? node.held() : node.shards;
    }

    /** A node that can't give its members all of their headroom, or even of their size, gives each the same part. */
    private void giveHeadroom() {
        long[] wishes = new long[limits.length];
        for (GroupModel shard : model.shards) {
            // Its size is not known, as when the coordinator is new, and it may be using all that it was given.
            isFinal[shard.index] = isForNow && shard.isUnheard() && !mustShare(shard);
            wishes[shard.index] = headroom(shard);
            limits[shard.index] =
                    isFinal[shard.index] ? shard.limitBytes : Math.min(capBytes, shard.bytes + wishes[shard.index]);
        }
        for (NodeModel node : model.nodes) {
            long sizes = 0;
            long wished = 1;
            long promised = 0;
            for (GroupModel shard : held(node)) {
                if (isFinal[shard.index]) {
                    promised += shard.limitBytes;
                } else {
                    sizes += shard.bytes;
                    wished += wishes[shard.index];
                }
            }
            double ofSize = Math.min(1, (double) node.memoryBytes() / Math.max(1, sizes));
            double ofWish = (double) Math.max(0, node.memoryBytes() - promised - sizes) / wished;
            for (GroupModel shard : held(node)) {
                long affordable = (long) (ofSize * shard.bytes + ofWish * wishes[shard.index]);
                if (!isFinal[shard.index]) limits[shard.index] = Math.min(limits[shard.index], affordable);
            }
        }
    }

    /**
     * A repair or a recovery can put a member on a node whose memory has all been given to shards that are down. Unless those
     * give some back, its shard has no room until they return.
     */
    private static boolean mustShare(GroupModel shard) {
        return shard.leaderless && shard.members.stream().anyMatch(MemoryShares::hasPromisedTooMuch);
    }

    private static boolean hasPromisedTooMuch(NodeModel node) {
        return node.liveness == Liveness.UP
                && node.held().stream().mapToLong(shard -> shard.limitBytes).sum() > node.memoryBytes();
    }

    /** A small shard counts as half of an equal share, or a large neighbour would leave it no room to begin to grow. */
    private static long headroom(GroupModel shard) {
        long share = Long.MAX_VALUE;
        for (NodeModel member : shard.members) share = Math.min(share, member.memoryBytes() / member.load());
        return Math.max(shard.bytes, share / 2) / HEADROOM_PART;
    }

    private void fill() {
        PriorityQueue<Level> lowestFirst =
                new PriorityQueue<>(Comparator.comparingLong(Level::bytes).thenComparingInt(level -> level.node.id()));
        for (NodeModel node : model.nodes) lowestFirst.add(new Level(node, level(node)));
        for (Level lowest; (lowest = lowestFirst.poll()) != null; ) {
            long level = level(lowest.node);
            if (level > lowest.bytes) {
                lowestFirst.add(new Level(lowest.node, level)); // Some of its members have stopped lower since.
                continue;
            }
            for (GroupModel shard : held(lowest.node)) {
                if (!isFinal[shard.index]) limits[shard.index] = Math.max(limits[shard.index], level);
                isFinal[shard.index] = true;
            }
        }
    }

    /** The limit at which the node's memory runs out, if those of its members that are still rising all come up to it. */
    private long level(NodeModel node) {
        List<GroupModel> held = held(node);
        long[] rising = new long[held.size()];
        int sharing = 0;
        long left = node.memoryBytes();
        for (GroupModel shard : held) {
            if (isFinal[shard.index]) left -= limits[shard.index];
            else rising[sharing++] = limits[shard.index];
        }
        Arrays.sort(rising, 0, sharing);
        while (sharing > 1 && rising[sharing - 1] > left / sharing) left -= rising[--sharing];
        return sharing == 0 ? 0 : Math.clamp(left / sharing, 0, capBytes);
    }
}
