package io.driftwood.client;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Fullness;
import io.driftwood.wire.ObjectIds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One version of the cluster's map, in the form that callers ask about. Any thread may read it. */
final class Topology {
    final ClusterMap map;
    final long cluster;
    final int rootShard;

    final List<Node> nodes;
    /** Whether any open shard is not full. */
    final boolean hasRoom;

    private final int[] nodeOfShard;
    private final BitSet full = new BitSet();

    Topology(ClusterMap map) {
        this.map = map;
        cluster = map.cluster();
        rootShard = map.rootShard();

        nodeOfShard = new int
                [1
                        + map.shards().stream()
                                .mapToInt(ClusterMap.ShardEntry::id)
                                .max()
                                .orElse(0)];
        Map<Integer, List<Integer>> led = new HashMap<>();
        for (var shard : map.shards()) {
            if (shard.nodes().length == 0) continue;
            nodeOfShard[shard.id()] = shard.nodes()[0];
            full.set(shard.id(), shard.fullness() == Fullness.FULL);
            if (shard.open())
                led.computeIfAbsent(shard.nodes()[0], node -> new ArrayList<>()).add(shard.id());
        }
        hasRoom = map.shards().stream().anyMatch(shard -> shard.open() && shard.fullness() != Fullness.FULL);
        nodes = map.nodes().stream()
                .map(node -> new Node(
                        node.id(), node.address(), node.host(), List.copyOf(led.getOrDefault(node.id(), List.of()))))
                .toList();
    }

    ObjectId objectId(long id) {
        return new ObjectId(ObjectIds.clusterOf(id, map), id);
    }

    boolean isRoomOnlyElsewhere(int shard) {
        return hasRoom && shard >= 0 && full.get(shard);
    }

    int nodeOf(int shard) {
        return shard >= 0 && shard < nodeOfShard.length ? nodeOfShard[shard] : 0;
    }
}
