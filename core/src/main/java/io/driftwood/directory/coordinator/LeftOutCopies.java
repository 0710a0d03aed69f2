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
import org.jspecify.annotations.Nullable;

/**
 * R8. Copies with writes that a forced recovery went on without, on nodes that have come back. A cycle would free what
 * only those writes lead to, so none runs until an operator has given them up.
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

    /** It finds out from the leader's report, and then names that leader. */
    private static boolean isUncompared(MemberReport member, ShardEntry shard, @Nullable MemberReport leader) {
        MemberStatus status = member.status();
        return status.whole() && status.epoch() < shard.epoch() && (leader == null || status.leader() != leader.node());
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

    /**
     * Answers a request to recover the shard, and returns true, if it has such copies.
     *
     * @param giveUp gives the operator's word to a process
     */
    static boolean answer(ShardEntry shard, NodeLiveness liveness, AdminRequest request, Consumer<Identity> giveUp) {
        List<Integer> nodes = liveness.members(shard.id()).stream()
                .filter(member -> member.status().isLeftOut() && liveness.isHeard(member.node()))
                .map(MemberReport::node)
                .sorted()
                .toList();
        if (nodes.isEmpty()) return false;
        String effect = "the writes to shard " + shard.id() + " that a forced recovery left out, and that only "
                + StatusFormat.nodes(nodes) + " still had, are DELETED, even acknowledged ones."
                + " Cycles then free what only they led to.";
        if (request.isForced()) {
            for (int node : nodes) giveUp.accept(new Identity(node, liveness.incarnation(node)));
            request.answerText(StatusFormat.capital(effect));
        } else {
            request.answerText("Nothing has been done yet. With --force, " + effect);
        }
        return true;
    }
}
