package io.driftwood.directory.placement;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;

import io.driftwood.directory.placement.PlacementModel.GroupModel;
import io.driftwood.directory.placement.PlacementModel.NodeModel;
import io.driftwood.wire.Refs;
import java.util.Comparator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where one new member of a group could go, as the model stands. */
final class Targets {
    /** Of a node's memory. Garbage needs half as much again as the live objects. */
    static final double COMFORTABLE_FILL = 2.0 / 3;

    /** A fourth member takes a node from {@link #COMFORTABLE_FILL} to 89%, so a cluster that is sized by the manual needs no less. */
    private static final double MAX_REPAIR_FILL = 0.9;

    /** Members differ in size, so nodes can't all be just as full as the cluster. */
    private static final double MAX_FILL_OVER_MEAN = 1.0 / 16;

    private final PlacementModel model;
    private final GroupModel group;
    private final @Nullable NodeModel replaced;
    private final Predicate<NodeModel> admitted;
    private final double maxFill;

    /** @param replaced the member that it replaces, if any */
    Targets(PlacementModel model, GroupModel group, @Nullable NodeModel replaced) {
        this.model = model;
        this.group = group;
        this.replaced = replaced;
        admitted = model.separation.admits(group, replaced);
        double meanFill = (double) REPLICATION_FACTOR * model.heapBytes / Math.max(1, model.usableBytes);
        double fill = Math.max(MAX_REPAIR_FILL, meanFill + MAX_FILL_OVER_MEAN);
        for (NodeModel member : group.members) if (member != replaced) fill = Math.max(fill, member.fill(0));
        maxFill = Math.min(1, fill);
    }

    /** The usable nodes that have no member, and keep the group spread (R15). */
    Stream<NodeModel> nodes() {
        return model.usable.stream().filter(this::admits);
    }

    boolean admits(NodeModel node) {
        return !group.members.contains(node) && admitted.test(node);
    }

    /**
     * Whether the node would still have room for garbage. A node that is full stops the allocations of all its shards, whatever the other
     * nodes have. There is no such room to keep if the group's other nodes are as full, or the whole cluster is.
     */
    boolean leavesSlack(NodeModel node) {
        return group.id == Refs.DIRECTORY || group.bytes == 0 || group.votes(node) || excessBytes(node) <= 0;
    }

    /** How much the node would have to give up in order to take the member. */
    long excessBytes(NodeModel node) {
        return Math.round((node.fill(group.bytes) - maxFill) * node.memoryBytes());
    }

    boolean hasRoom(NodeModel node) {
        return (group.votes(node) || node.hasMemoryFor(group)) && leavesSlack(node);
    }

    /** For a member that the group needs. It may wait at a node that refuses it, which then says that it lacks room. */
    @Nullable
    NodeModel bestEffort() {
        return bestNow(this::leavesSlack);
    }

    /** For a move that is not worth making to a node that is sure to refuse it. */
    @Nullable
    NodeModel bestWorthTrying(Predicate<NodeModel> suits) {
        return bestNow(suits.and(node -> node.isWorthTrying(group)));
    }

    /** The best of the candidates that are not busy with copies. */
    private @Nullable NodeModel bestNow(Predicate<NodeModel> suits) {
        return best(candidates(suits).and(node -> node.mayTry(group)));
    }

    /** The best of the candidates, which may be busy. */
    @Nullable
    NodeModel bestEver(Predicate<NodeModel> suits) {
        return best(candidates(suits));
    }

    /**
     * The suitable nodes with room for a member. One whose disk is not sure to hold it counts if it is further from the other members than
     * any that is. It may hold it, and refuses a copy that it can't (S9).
     */
    private Predicate<NodeModel> candidates(Predicate<NodeModel> suits) {
        Predicate<NodeModel> isSure = node -> node.canTake(group) || node.hasRoomFor(group);
        NodeModel sure = best(suits.and(isSure));
        int sharing = sure == null ? Integer.MAX_VALUE : group.sharing(sure, replaced);
        return suits.and(isSure.or(node -> group.sharing(node, replaced) < sharing && node.hasMemoryFor(group)));
    }

    /** A node that is short of members and shares other shards with these comes before an idler one, so that trios form again. */
    private @Nullable NodeModel best(Predicate<NodeModel> allowed) {
        return nodes().filter(allowed)
                .min(Comparator.<NodeModel>comparingInt(node -> group.sharing(node, replaced))
                        .thenComparing(node -> !group.votes(node)) // It was on its way out, and has the data still.
                        .thenComparingDouble(this::strain)
                        .thenComparingInt(node -> model.isShortOfMembers(node) ? -node.ties(group, replaced) : 0)
                        .thenComparingDouble(node -> node.burden(node.load() + 1))
                        .thenComparing(node -> !node.isPartnerOf(group.home())))
                .orElse(null);
    }

    /** In tenths of its memory, so that garbage alone does not choose between nodes. */
    private double strain(NodeModel node) {
        if (group.id == Refs.DIRECTORY) return 0;
        return Math.ceil(10 * Math.max(0, node.fill(group.bytes) - COMFORTABLE_FILL));
    }
}
