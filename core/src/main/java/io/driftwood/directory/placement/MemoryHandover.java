package io.driftwood.directory.placement;

import io.driftwood.directory.placement.PlacementModel.GroupModel;
import io.driftwood.directory.placement.PlacementModel.NodeModel;
import java.util.ArrayList;
import java.util.List;

/**
 * M5. Memory passes from one shard to another in two steps: the first's limit is lowered, and only when its leader has said
 * so, and how large it is by then, is the room given away. Sizes are a heartbeat old, so the first may have used it already.
 * This holds back the second step of a plan: higher limits, and the moves that can wait. A later plan finds them again.
 */
final class MemoryHandover {
    private final PlacementModel model;

    /** Each shard's members, in the order of the model's shards, to which balancing only adds. */
    private final List<List<NodeModel>> membersBefore = new ArrayList<>();

    /** Make it after the repairs, which never wait. */
    MemoryHandover(PlacementModel model) {
        this.model = model;
        for (GroupModel shard : model.shards) membersBefore.add(List.copyOf(shard.members));
    }

    /** Call it last: it leaves the model good only for its map. */
    void holdBack() {
        List<NodeModel> waiting =
                model.nodes.stream().filter(MemoryHandover::awaitsRoom).toList();
        // All the moves or none, so that the next plan is this one again, and wants the room that this one has made.
        boolean movesWait = waiting.stream().anyMatch(node -> freeBytes(node) < 0 && gainsMember(node));
        for (NodeModel node : waiting) {
            for (GroupModel shard : node.held()) shard.limitBytes = Math.min(shard.limitBytes, shard.reachBytes);
        }
        for (int i = 0; movesWait && i < membersBefore.size(); i++) {
            model.shards.get(i).members.clear();
            model.shards.get(i).members.addAll(membersBefore.get(i));
        }
    }

    private static boolean awaitsRoom(NodeModel node) {
        long wantedBytes = 0;
        boolean isAnyLowered = false;
        for (GroupModel shard : node.held()) {
            wantedBytes += Math.max(0, shard.limitBytes - shard.reachBytes);
            isAnyLowered |= shard.reachBytes > Math.max(shard.limitBytes, shard.bytes);
        }
        return isAnyLowered && wantedBytes > freeBytes(node);
    }

    private static long freeBytes(NodeModel node) {
        return node.memoryBytes()
                - node.held().stream().mapToLong(shard -> shard.reachBytes).sum();
    }

    private boolean gainsMember(NodeModel node) {
        return node.shards.stream()
                .anyMatch(shard -> shard.index < membersBefore.size()
                        && !membersBefore.get(shard.index).contains(node));
    }
}
