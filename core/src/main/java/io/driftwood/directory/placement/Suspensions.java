package io.driftwood.directory.placement;

import io.driftwood.directory.NodeObservations;
import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.placement.PlacementModel.GroupModel;
import io.driftwood.directory.placement.PlacementModel.NodeModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * R9. Chooses the members that a group is to do without for now. A restarted member can't vote, so one restart beside one absent member
 * leaves no majority, and the recovery that follows waits for every member. Once the absent one is out of the configuration, each write
 * is on both the other disks, and either of those nodes can restart.
 *
 * <ol>
 *   <li>An absent member is suspended if one more loss would stop the group, and the grace period is over. To do it sooner would
 *       be worse than never: a member that was only paused could not then stand in for one that dies or stops.
 *   <li>If one zone would have a majority of the rest, members there are suspended too, until it does not.
 *   <li>They are dropped one at a time, from whichever zone has the most, so that no zone has a majority on the way.
 *   <li>A suspension ends when the node is heard again. It has kept its copy, and rejoins as a learner.
 *   <li>It is lifted, until the member votes again, for a node whose disk is full of a state that has shrunk since. Only a smaller copy
 *       can give it room, and only a learner is sent one.
 * </ol>
 */
final class Suspensions {
    /** A write is confirmed only once two disks have it (R1). */
    private static final int MIN_VOTERS = 2;

    private final NodeObservations seen;
    private final GroupModel group;
    private final List<NodeModel> all;

    private Suspensions(PlacementModel model, GroupModel group) {
        this.group = group;
        seen = model.seen;
        all = model.membersAndVoters(group);
    }

    static void assign(PlacementModel model) {
        model.directory.suspended = new Suspensions(model, model.directory).choose();
        for (GroupModel shard : model.shards) {
            if (!shard.open) continue;
            shard.suspended = IntStream.of(new Suspensions(model, shard).choose())
                    .filter(node -> shard.votes(model.node(node)) || !model.seen.needsSmallerCopy(node, shard.id))
                    .toArray();
        }
    }

    private int[] choose() {
        List<NodeModel> staying = new ArrayList<>(all);
        staying.removeIf(node -> wasSuspended(node) && node.liveness != Liveness.UP);
        List<NodeModel> present =
                staying.stream().filter(node -> !seen.isAbsent(node.id())).toList();
        if (present.stream().filter(group::votes).count() >= MIN_VOTERS) {
            long left = present.stream().filter(group::votes).count() - 1;
            if (2 * left <= Math.max(group.voters.length, staying.size()))
                staying.removeIf(node -> seen.isLongAbsent(node.id()));
        }
        if (Collections.disjoint(staying, group.members)) return new int[0];
        if (staying.size() < all.size() && all.size() > MIN_VOTERS * 2) evenZones(staying);
        return inOrderOfDropping(staying);
    }

    private boolean wasSuspended(NodeModel node) {
        return IntStream.of(group.suspended).anyMatch(id -> id == node.id());
    }

    private void evenZones(List<NodeModel> staying) {
        while (staying.size() > MIN_VOTERS && staying.stream().noneMatch(node -> seen.isAbsent(node.id()))) {
            NodeModel crowded = Collections.max(
                    staying,
                    byCrowding(staying)
                            .thenComparing(this::wasSuspended)
                            .thenComparing(node -> seen.isStopping(node.id())));
            long there = inZoneOf(crowded, staying);
            long otherVoters = staying.stream()
                    .filter(node -> node != crowded && group.votes(node) && group.members.contains(node))
                    .count();
            if (2 * there <= staying.size()
                    || there == staying.size()
                    || (otherVoters < MIN_VOTERS && !wasSuspended(crowded))) return;
            staying.remove(crowded);
        }
    }

    private int[] inOrderOfDropping(List<NodeModel> staying) {
        List<NodeModel> left = new ArrayList<>(all);
        int[] order = new int[all.size() - staying.size()];
        for (int i = 0; i < order.length; i++) {
            NodeModel next = left.stream()
                    .filter(node -> !staying.contains(node))
                    .max(byCrowding(left).thenComparing(node -> node.liveness != Liveness.UP))
                    .orElseThrow();
            order[i] = next.id();
            left.remove(next);
        }
        return order;
    }

    private static Comparator<NodeModel> byCrowding(List<NodeModel> nodes) {
        return Comparator.comparingLong(node -> inZoneOf(node, nodes));
    }

    private static long inZoneOf(NodeModel node, List<NodeModel> nodes) {
        return nodes.stream().filter(other -> other.zone == node.zone).count();
    }
}
