package io.driftwood.directory.coordinator;

import io.driftwood.directory.AdminRequest;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.directory.status.StatusFormat;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.config.Identity;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.LostShards.LeftOutCopy;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * R8. Copies with writes that a forced recovery went on without, on nodes that have come back. A cycle would free what
 * only those writes lead to, so none runs until an operator has given them up. Until then such a node is, for that shard,
 * neither a survivor nor a place for a member.
 */
final class LeftOutCopies {
    private LeftOutCopies() {}

    /** Whether there is one, or a copy that has yet to find out whether it is one. */
    static boolean mayExist(ClusterMap map, NodeLiveness liveness) {
        if (!map.lost().leftOut().isEmpty()) return true;
        for (ShardEntry shard : map.shards()) {
            if (shard.epoch() == 0) continue;
            MemberReport leader = liveness.leader(shard);
            for (MemberReport member : liveness.members(shard.id())) {
                if (member.status().isLeftOut()) return true;
                if (liveness.isHeard(member.node()) && leader != null && isUncompared(member, shard, leader))
                    return true;
            }
        }
        return false;
    }

    /** It finds out from the report of any member of the later epoch. */
    private static boolean isUncompared(MemberReport member, ShardEntry shard, @Nullable MemberReport leader) {
        MemberStatus status = member.status();
        return status.whole()
                && status.epoch() < shard.epoch()
                && status.yieldsTo() < shard.epoch()
                && (leader == null || status.leader() != leader.node());
    }

    /** The map lists them, since the next coordinator may never hear from their nodes. */
    static ClusterMap listIn(ClusterMap map, NodeLiveness liveness) {
        Set<LeftOutCopy> copies = new LinkedHashSet<>(map.lost().leftOut());
        copies.removeIf(copy -> isGone(copy, map, liveness));
        for (ShardEntry shard : map.shards()) {
            if (shard.epoch() == 0) continue;
            for (MemberReport member : liveness.members(shard.id())) {
                if (member.status().isLeftOut() && map.node(member.node()) != null)
                    copies.add(new LeftOutCopy(shard.id(), member.node()));
            }
        }
        List<LeftOutCopy> next = List.copyOf(copies);
        return next.equals(map.lost().leftOut()) ? map : map.withLost(map.lost().withLeftOut(next));
    }

    /** An operator has forgotten its node, or that node has said so. */
    private static boolean isGone(LeftOutCopy copy, ClusterMap map, NodeLiveness liveness) {
        ShardEntry shard = map.shard(copy.shard());
        if (shard == null || map.node(copy.node()) == null) return true;
        return liveness.report(copy.node()) != null
                && liveness.members(shard.id()).stream()
                        .filter(member -> member.node() == copy.node())
                        .noneMatch(member ->
                                member.status().isLeftOut() || isUncompared(member, shard, liveness.leader(shard)));
    }

    /** Whether the order that stands can't be carried out, since it would replace such a copy. */
    static boolean holdUp(ShardEntry group, NodeLiveness liveness) {
        return liveness.members(group.id()).stream()
                .anyMatch(member -> member.status().withholdsVote()
                        && group.isOn(member.node())
                        && liveness.isHeard(member.node()));
    }

    /** What an operator who would force the group on must know of them, after a space; or nothing. */
    static String about(ShardEntry group, NodeLiveness liveness) {
        List<Integer> nodes = keepers(group, liveness);
        if (nodes.isEmpty()) return "";
        if (areAllThereIs(group, liveness))
            return " That is the past which an earlier forced recovery left out. All that has been written since that"
                    + " recovery is lost, unless a node that has it comes back.";
        return " The writes that an earlier forced recovery left out stay on " + StatusFormat.nodes(nodes)
                + ", where the shard can have no member until 'driftwood recover --give-up " + group.id() + "'.";
    }

    /** What an operator who would retire the node must know, after a space; or nothing. */
    static String keptOn(int node, ClusterMap map) {
        return map.lost().leftOut().stream()
                .filter(copy -> copy.node() == node)
                .map(copy -> " It keeps CONFIRMED WRITES to shard " + copy.shard() + " that a forced recovery left out,"
                        + " until 'driftwood recover --give-up " + copy.shard() + "', or once it has stopped,"
                        + " 'driftwood recover --gone " + node + "'.")
                .collect(Collectors.joining());
    }

    static String costOfForgetting(LeftOutCopy copy) {
        return "Node " + copy.node() + " keeps CONFIRMED WRITES to shard " + copy.shard()
                + " that a forced recovery left out."
                + " To forget the node gives them up: cycles then free what only they led to.";
    }

    /** @param giveUp gives the operator's word to a process */
    static void giveUp(ShardEntry shard, NodeLiveness liveness, AdminRequest request, Consumer<Identity> giveUp) {
        List<Integer> nodes = keepers(shard, liveness);
        if (nodes.isEmpty()) {
            request.answerText("No node that is heard from keeps writes to shard " + shard.id()
                    + " that a forced recovery left out.");
            return;
        }
        if (areAllThereIs(shard, liveness)) {
            request.refuse("Shard " + shard.id() + " has no later copy than those on " + StatusFormat.nodes(nodes)
                    + " just now. To go on from them, see what 'driftwood recover " + shard.id() + "' says.");
            return;
        }
        String effect = "the writes to shard " + shard.id() + " that a forced recovery left out, and that only "
                + StatusFormat.nodes(nodes) + " still had, are DELETED, even acknowledged ones."
                + " Cycles then free what only they led to.";
        if (request.isForced()) {
            for (int node : nodes) giveUp.accept(new Identity(node, liveness.incarnation(node)));
            request.answerText(StatusFormat.capital(effect));
        } else {
            request.answerText("Nothing has been done yet. With --force, " + effect);
        }
    }

    private static boolean areAllThereIs(ShardEntry group, NodeLiveness liveness) {
        return liveness.leaderNode(group) == 0
                && Survivors.of(group, liveness).stream()
                        .anyMatch(member -> member.status().isLeftOut());
    }

    private static List<Integer> keepers(ShardEntry shard, NodeLiveness liveness) {
        return liveness.members(shard.id()).stream()
                .filter(member -> member.status().isLeftOut() && liveness.isHeard(member.node()))
                .map(MemberReport::node)
                .sorted()
                .toList();
    }
}
