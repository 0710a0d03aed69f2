package io.driftwood.directory.placement;

import io.driftwood.directory.placement.PlacementModel.GroupModel;
import io.driftwood.directory.placement.PlacementModel.NodeModel;
import java.util.Arrays;

/** Divides each node's memory among its members. A shard's limit is the least share that any of its members has. */
final class MemoryShares {
    private MemoryShares() {}

    static void assign(PlacementModel model, long capBytes) {
        for (GroupModel shard : model.shards) {
            long limit = Long.MAX_VALUE;
            for (NodeModel member : shard.members) limit = Math.min(limit, level(member));
            // A shard that has outgrown its share keeps what it has, so that it can still replace its own garbage.
            limit = Math.min(capBytes, Math.max(limit, Math.min(shard.bytes, shard.limitBytes)));
            // Sizes drift, and each new limit is a new map for every node. Small changes wait for a large one.
            if (Math.abs(limit - shard.limitBytes) > shard.limitBytes / 32) shard.limitBytes = limit;
        }
    }

    /** An equal share of the node's memory, after the members that are over such a share have kept what they hold. */
    private static long level(NodeModel node) {
        long[] sizes = new long[node.load()];
        for (int i = 0; i < sizes.length; i++) sizes[i] = node.shards.get(i).bytes;
        Arrays.sort(sizes);
        long left = node.entry.memoryLimitBytes();
        int sharing = sizes.length;
        while (sharing > 1 && sizes[sharing - 1] > left / sharing) left -= sizes[--sharing];
        return Math.max(0, left / sharing);
    }
}
