package io.driftwood.directory.placement;

import io.driftwood.directory.NodeObservations;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.DiskStats;
import org.jspecify.annotations.Nullable;

/** What would be seen once every move that is under way was over. */
record SettledObservations(NodeObservations seen) implements NodeObservations {
    @Override
    public Liveness stateOf(int node) {
        return seen.stateOf(node);
    }

    @Override
    public boolean isGone(int node) {
        return seen.isGone(node);
    }

    @Override
    public long incarnation(int node) {
        return seen.incarnation(node);
    }

    @Override
    public int[] voters(ShardEntry group) {
        return seen.voters(group).length == 0 ? new int[0] : group.nodes();
    }

    @Override
    public long bytes(int shard) {
        return seen.bytes(shard);
    }

    @Override
    public long tableBytes(ShardEntry shard) {
        return seen.tableBytes(shard);
    }

    @Override
    public long tableRoomBytes(NodeEntry node) {
        return seen.tableRoomBytes(node);
    }

    @Override
    public @Nullable DiskStats disk(int node) {
        return seen.disk(node);
    }
}
