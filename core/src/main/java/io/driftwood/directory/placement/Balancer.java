package io.driftwood.directory.placement;

import static io.driftwood.directory.placement.PlacementModel.LEVELS;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.placement.PlacementModel.FailureDomain;
import io.driftwood.directory.placement.PlacementModel.GroupModel;
import io.driftwood.directory.placement.PlacementModel.NodeModel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The moves that can wait: members apart in zones, racks and hosts, then members in proportion to memory, and leaders even over nodes.
 * Each one strictly lessens the sharing of those, or else the unevenness, so they come to an end. No member is moved
 * if that would waste memory, or heap up data on one node. Only groups at full strength are touched.
 */
final class Balancer {
    private final PlacementModel model;
    private final CapacityGauge gauge;
    private int steps;

    Balancer(PlacementModel model, DirectorySettings settings, int steps) {
        gauge = new CapacityGauge(model, settings.shardCapBytes());
        this.model = model;
        this.steps = steps;
    }

    void balance() {
        long[] domains = LEVELS.stream()
                .mapToLong(level -> model.usable.stream().map(level).distinct().count())
                .toArray();
        boolean isWaiting = separate(model.directory, domains);
        for (GroupModel shard : model.shards) isWaiting |= separate(shard, domains);
        // The nodes that those members wait for look idle, and would be filled with strangers.
        if (!isWaiting && !model.isMakingDoWithoutAZone()) evenMembers();
        evenLeaders();
    }

    /** Returns whether a member is waiting for its best place, which is busy with other copies. */
    private boolean separate(GroupModel group, long[] domains) {
        if (steps == 0 || !group.isAtRest() || isAsApartAsCanBe(group, domains)) return false;
        List<NodeModel> loosestFirst = new ArrayList<>(group.members.reversed());
        loosestFirst.sort(Comparator.<NodeModel>comparingInt(node -> node.ties(group, null))
                .thenComparingInt(node -> -node.load()));
        for (NodeModel member : loosestFirst) {
            NodeModel target = furtherApart(model, group, member);
            if (target == null) continue;
            if (!target.mayTry(group)) return true;
            model.replace(group, member, target);
            steps--;
            if (!group.isAtRest()) break;
        }
        return false;
    }

    /** The best place for the member that shares less with the others. To end a domain's majority is worth a node's slack. */
    static @Nullable NodeModel furtherApart(PlacementModel model, GroupModel group, NodeModel member) {
        Targets targets = new Targets(model, group, member);
        boolean isCrowded = model.separation.isCrowded(group);
        NodeModel target =
                targets.bestEver(node -> node.isWorthTrying(group) && (isCrowded || targets.leavesSlack(node)));
        return target != null && group.sharing(target, member) < group.sharing(member, member) ? target : null;
    }

    /** Whether no placement on so many zones, racks and hosts could share them less. */
    private static boolean isAsApartAsCanBe(GroupModel group, long[] domains) {
        for (int i = 0; i < domains.length; i++) {
            Map<FailureDomain, Long> members =
                    group.members.stream().collect(Collectors.groupingBy(LEVELS.get(i), Collectors.counting()));
            if (members.size() < Math.min(domains[i], group.members.size())
                    || Collections.max(members.values()) > Math.ceilDiv(group.members.size(), domains[i])) return false;
        }
        return true;
    }

    private void evenMembers() {
        List<NodeModel> idlestFirst = new ArrayList<>(model.usable);
        idlestFirst.sort(Comparator.comparingDouble(node -> node.burden(node.load() + 1)));
        double most = idlestFirst.stream().mapToDouble(Balancer::relief).max().orElse(0);
        for (NodeModel node : idlestFirst) {
            while (steps > 0 && cost(node) < most && takeMember(node)) steps--;
        }
    }

    /** Every node gets a member, however small it is, so that it can lead. */
    private static double cost(NodeModel taker) {
        return taker.load() == 0 ? 0 : taker.burden(taker.load() + 1);
    }

    private static double relief(NodeModel giver) {
        return giver.load() <= 1 ? 0 : giver.burden(giver.load());
    }

    /** Brings the node a member from one on which it weighs more. */
    private boolean takeMember(NodeModel node) {
        // It would come while the node was still too full to give it any room.
        if (!node.outgoing.isEmpty()) return false;
        List<MemberMove> moves = new ArrayList<>();
        for (NodeModel from : model.usable) {
            if (relief(from) <= cost(node)) continue;
            for (GroupModel shard : from.shards) {
                MemberMove move = new MemberMove(shard, from, node);
                if (move.isPossible(model.separation)) moves.add(move);
            }
        }
        moves.sort(Comparator.<MemberMove>comparingDouble(move -> -relief(move.from()))
                .thenComparing(move -> !move.shard().fresh)
                .thenComparingInt(move -> -Math.max(0, move.tiesGained()))
                .thenComparing(move -> move.shard().home() == move.from())
                .thenComparing(move -> move.tiesGained() < 0)
                .thenComparing(move -> !node.isPartnerOf(move.shard().home()))
                .thenComparingLong(move -> move.shard().bytes));
        for (MemberMove move : moves) {
            if (!gauge.hasTrials()) return false;
            if (move.opensGap() || !gauge.isNoLoss(gauge.bytesAfter(move))) continue;
            model.replace(move.shard(), move.from(), node);
            return true;
        }
        return false;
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
