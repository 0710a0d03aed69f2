package io.driftwood.directory.placement;

import io.driftwood.directory.placement.PlacementModel.GroupModel;
import io.driftwood.directory.placement.PlacementModel.NodeModel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The moves that can wait: members apart on hosts, then members and leaders even over nodes. Each one strictly lessens
 * the sharing of hosts, or else the unevenness, so they come to an end. Only groups at full strength are touched.
 */
final class Balancer {
    private final PlacementModel model;
    private int steps;

    Balancer(PlacementModel model, int steps) {
        this.model = model;
        this.steps = steps;
    }

    void balance() {
        long hosts =
                model.usable.stream().map(node -> node.entry.host()).distinct().count();
        separate(model.directory, hosts);
        for (GroupModel shard : model.shards) separate(shard, hosts);
        evenMembers();
        evenLeaders();
    }

    private void separate(GroupModel group, long hosts) {
        for (NodeModel member : List.copyOf(group.members.reversed())) {
            if (group.sharingHost(member, member) == 0 || steps == 0 || !group.isAtRest()) continue;
            if (group.members.stream().map(node -> node.entry.host()).distinct().count() >= hosts) return;
            NodeModel target = PlacementPlanner.bestTarget(model, group, member);
            if (target == null || group.sharingHost(target, member) > 0) return;
            model.replace(group, member, target);
            steps--;
        }
    }

    private void evenMembers() {
        List<NodeModel> idlestFirst = new ArrayList<>(model.usable);
        idlestFirst.sort(Comparator.comparingInt(NodeModel::load));
        int most = idlestFirst.isEmpty() ? 0 : idlestFirst.getLast().load();
        for (NodeModel node : idlestFirst) {
            while (steps > 0 && node.load() + 2 <= most && takeMember(node)) steps--;
        }
    }

    private record MemberMove(GroupModel shard, NodeModel from) {}

    /** Brings the node a member from one that has at least two more. */
    private boolean takeMember(NodeModel node) {
        Comparator<MemberMove> best = Comparator.<MemberMove>comparingInt(move -> -move.from.load())
                .thenComparing(move -> !move.shard.fresh)
                .thenComparing(move -> move.shard.home() == move.from)
                .thenComparing(move -> !node.isPartnerOf(move.shard.home()))
                .thenComparingLong(move -> move.shard.bytes);
        MemberMove chosen = null;
        for (NodeModel from : model.usable) {
            if (from.load() < node.load() + 2) continue;
            for (GroupModel shard : from.shards) {
                if (shard.members.contains(node) || !shard.isAtRest() || !PlacementPlanner.canTake(node, shard))
                    continue;
                if (shard.sharingHost(node, from) > shard.sharingHost(from, from)) continue;
                MemberMove move = new MemberMove(shard, from);
                if (chosen == null || best.compare(move, chosen) < 0) chosen = move;
            }
        }
        if (chosen != null) model.replace(chosen.shard, chosen.from, node);
        return chosen != null;
    }

    private void evenLeaders() {
        int fewest = model.usable.stream().mapToInt(node -> node.homes).min().orElse(0);
        for (NodeModel node : model.usable) {
            while (steps > 0 && node.homes >= fewest + 2 && shedLeadership(node)) steps--;
        }
    }

    /**
     * Finds the shortest chain of shards, each handed to another of its members, that ends at a node leading at least
     * two fewer. The nodes in between lead as many as before. No data moves.
     */
    private boolean shedLeadership(NodeModel start) {
        Map<Integer, GroupModel> reachedBy = new HashMap<>();
        NodeModel end = search(start, reachedBy);
        if (end == null) return false;
        for (NodeModel node = end; node != start; ) {
            GroupModel shard = Objects.requireNonNull(reachedBy.get(node.id()));
            NodeModel former = shard.home();
            model.makeHome(shard, node);
            node = former;
        }
        return true;
    }

    private static @Nullable NodeModel search(NodeModel start, Map<Integer, GroupModel> reachedBy) {
        ArrayDeque<NodeModel> queue = new ArrayDeque<>(List.of(start));
        for (NodeModel node; (node = queue.poll()) != null; ) {
            for (GroupModel shard : node.shards) {
                if (shard.home() != node || !shard.isAtRest()) continue;
                for (NodeModel member : shard.members) {
                    if (member == node || member == start || reachedBy.putIfAbsent(member.id(), shard) != null)
                        continue;
                    if (member.homes + 2 <= start.homes) return member;
                    queue.add(member);
                }
            }
        }
        return null;
    }
}
