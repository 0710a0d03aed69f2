package io.driftwood.directory.placement;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;

import io.driftwood.directory.placement.PlacementModel.NodeModel;
import java.util.Arrays;

/** Says how much the shards could hold between them, as they are placed or after a move. */
final class CapacityGauge {
    /** A placement is good enough if its shards can use this much of what the best one could. */
    private static final double ENOUGH = 0.93;

    /** Each trial looks at every node. This bounds the looks in one plan. */
    private static final int MAX_NODE_VISITS = 32_000;

    private final PlacementModel model;
    private final long capBytes;
    private int trials;

    /** The most that any placement could hold. */
    final long idealBytes;

    CapacityGauge(PlacementModel model, long capBytes) {
        this.model = model;
        this.capBytes = capBytes;
        idealBytes = idealBytes(model);
        trials = MAX_NODE_VISITS / Math.max(1, model.nodes.size());
    }

    /** No zone, or no node if zones are too few, can have two copies of an object. */
    static long idealBytes(PlacementModel model) {
        long[] sizes = model.usable.stream()
                .map(node -> node.zone)
                .distinct()
                .mapToLong(zone -> zone.usableBytes)
                .toArray();
        if (sizes.length < REPLICATION_FACTOR)
            sizes = model.usable.stream().mapToLong(NodeModel::memoryBytes).toArray();
        if (sizes.length < REPLICATION_FACTOR) return 0;
        Arrays.sort(sizes);
        long left = Arrays.stream(sizes).sum();
        int copies = REPLICATION_FACTOR;
        for (int i = sizes.length - 1; copies > 1 && sizes[i] > left / copies; i--, copies--) left -= sizes[i];
        return left / copies;
    }

    boolean hasTrials() {
        return trials > 0;
    }

    MemoryShares shares() {
        trials--;
        return MemoryShares.foresee(model, capBytes);
    }

    long bytesAfter(MemberMove move) {
        model.suppose(move.shard(), move.from(), move.to());
        long capacity = shares().capacityBytes();
        model.suppose(move.shard(), move.to(), move.from());
        return capacity;
    }

    boolean isEnough(long capacityBytes) {
        return capacityBytes >= ENOUGH * Math.min((double) idealBytes, (double) model.shards.size() * capBytes);
    }

    /** Whether it is enough, or else as much as there is now. */
    boolean isNoLoss(long capacityBytes) {
        // Each limit is rounded down.
        return isEnough(capacityBytes) || capacityBytes + model.shards.size() >= shares().capacityBytes();
    }
}
