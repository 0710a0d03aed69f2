package io.driftwood.directory.placement;

import io.driftwood.directory.placement.PlacementModel.GroupModel;
import io.driftwood.directory.placement.PlacementModel.NodeModel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds room for a member that no node can take as things stand, by moving smaller members off one. A node counts as rid of those that
 * are on their way out. So the one that has begun to make room is the nearest to having it, and the next plan chooses it again.
 */
final class RoomMaker {
    /** Each takes a look at every node for each of its members. */
    private static final int MAX_CANDIDATES = 4;

    private RoomMaker() {}

    /** The moves that have yet to begin before some suitable node will have room, or null if none can be given it. */
    static @Nullable List<MemberMove> moves(
            PlacementModel model, GroupModel shard, NodeModel leaving, Predicate<NodeModel> suits) {
        Targets targets = new Targets(model, shard, leaving);
        return targets.nodes()
                .filter(suits.and(node -> node.hasJavaHeapFor(shard)))
                .sorted(Comparator.<NodeModel>comparingInt(node -> shard.sharing(node, leaving))
                        .thenComparingLong(targets::excessBytes))
                .limit(MAX_CANDIDATES)
                .map(node -> clear(model, node, targets.excessBytes(node), shard.bytes))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Only smaller members go, or two shards could take each other's room for ever. */
    private static @Nullable List<MemberMove> clear(PlacementModel model, NodeModel node, long bytes, long belowBytes) {
        List<GroupModel> movable = new ArrayList<>(node.shards);
        movable.removeIf(shard -> !shard.isAtRest() || shard.bytes == 0 || shard.bytes >= belowBytes);
        movable.sort(Comparator.comparingLong(shard -> shard.bytes));
        Map<Integer, Long> promisedBytes = new HashMap<>();
        List<MemberMove> moves = new ArrayList<>();
        for (long leftBytes = bytes; leftBytes > 0; ) {
            if (movable.isEmpty()) return null;
            GroupModel shard = leastOf(movable, leftBytes);
            movable.remove(shard);
            Targets targets = new Targets(model, shard, node);
            NodeModel to = targets.bestEver(other -> shard.sharing(other, node) <= shard.sharing(node, node)
                    && other.hasRoomFor(shard)
                    && targets.excessBytes(other) + promisedBytes.getOrDefault(other.id(), 0L) <= 0);
            if (to == null) continue;
            promisedBytes.merge(to.id(), shard.bytes, Long::sum);
            moves.add(new MemberMove(shard, node, to));
            leftBytes -= shard.bytes;
        }
        return moves;
    }

    /** The smallest that has so much, or else the largest. */
    private static GroupModel leastOf(List<GroupModel> smallestFirst, long bytes) {
        return smallestFirst.stream()
                .filter(shard -> shard.bytes >= bytes)
                .findFirst()
                .orElse(smallestFirst.getLast());
    }
}
