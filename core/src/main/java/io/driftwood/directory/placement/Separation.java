package io.driftwood.directory.placement;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;

import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.directory.placement.PlacementModel.FailureDomain;
import io.driftwood.directory.placement.PlacementModel.GroupModel;
import io.driftwood.directory.placement.PlacementModel.NodeModel;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.wire.Site.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * R15. Where the cluster has three zones, racks or hosts, no step of a plan gives one of them a majority of a group. That domain could
 * confirm writes alone (R13), and its loss would lose them. So a third copy there is worse than none, and the group goes on with two.
 *
 * <p>A domain that is down still counts, however long for. Only an operator ends that, by draining its nodes once they have stopped, or calling them gone.
 */
final class Separation {
    private final List<NodeModel> counted;

    /** Those at which the cluster has three domains, from the largest. */
    private final List<Level> levels;

    Separation(List<NodeModel> nodes, GroupModel directory) {
        counted = nodes.stream()
                .filter(node -> !node.isGivenUp)
                .filter(node -> node.liveness != Liveness.DEAD || node.load() > 0 || directory.members.contains(node))
                .toList();
        levels = Stream.of(Level.values())
                .filter(level -> count(labelled(counted, level), level) >= REPLICATION_FACTOR)
                .toList();
    }

    /** A node whose label was left out is no further domain, if another on its host has one. */
    private static List<NodeModel> labelled(List<NodeModel> nodes, Level level) {
        Predicate<NodeModel> hasLabel = node ->
                !node.entry.site().domain(level).equals(node.entry.site().domain(Level.HOST));
        Set<FailureDomain> hosts =
                nodes.stream().filter(hasLabel).map(node -> node.host).collect(Collectors.toSet());
        return nodes.stream()
                .filter(hasLabel.or(node -> !hosts.contains(node.host)))
                .toList();
    }

    List<Level> levels() {
        return levels;
    }

    /** The largest level that would be left with two domains without the node. One that is silent and empty may soon not count. */
    Optional<Level> needs(NodeModel node) {
        if (!counted.contains(node)) return Optional.empty();
        return levels.stream()
                .filter(level -> count(labelled(counted, level), level) == REPLICATION_FACTOR)
                .filter(level -> counted.stream()
                        .filter(other -> other != node && (other.isUsable() || other.load() > 0))
                        .noneMatch(other -> other.domain(level) == node.domain(level)))
                .filter(level -> !node.entry.site().label(level).isEmpty())
                .findFirst();
    }

    /** The nodes that may take the place of that member, or else be added. */
    Predicate<NodeModel> admits(GroupModel group, @Nullable NodeModel replaced) {
        List<FailureDomain> barred = barred(group, replaced);
        return node -> !barred.contains(node.zone) && !barred.contains(node.rack) && !barred.contains(node.host);
    }

    /** Those that one more member would give a majority. */
    private List<FailureDomain> barred(GroupModel group, @Nullable NodeModel replaced) {
        List<NodeModel> staying = without(group, replaced);
        List<FailureDomain> barred = new ArrayList<>();
        for (Level level : levels) {
            if (group.members.size() > 1 && !isSpread(group.members, level)) continue;
            for (NodeModel member : staying)
                if (!isSpread(with(staying, member), level)) barred.add(member.domain(level));
        }
        return barred;
    }

    /** Whether the other members would be in three domains, none of which had a majority. */
    boolean canDoWithout(GroupModel group, NodeModel member) {
        List<NodeModel> staying = without(group, member);
        return levels.stream()
                .filter(level -> isSpread(group.members, level))
                .allMatch(level -> isSpread(staying, level) && count(staying, level) >= REPLICATION_FACTOR);
    }

    /** Whether one domain has a majority, as after a restore, or when the third has only just joined. */
    boolean isCrowded(GroupModel group) {
        return !levels.stream().allMatch(level -> isSpread(group.members, level));
    }

    /** Whether they would have no majority without some one domain. */
    boolean needOneDomain(List<NodeModel> nodes) {
        return levels.stream().anyMatch(level -> nodes.stream().anyMatch(node -> !isSpread(with(nodes, node), level)));
    }

    /** How many of a new shard's members these nodes could keep apart. */
    int places(List<NodeModel> nodes) {
        long places = REPLICATION_FACTOR;
        for (Level level : levels) places = Math.min(places, count(nodes, level));
        return (int) places;
    }

    private static List<NodeModel> with(List<NodeModel> nodes, NodeModel other) {
        return Stream.concat(nodes.stream(), Stream.of(other)).toList();
    }

    private static List<NodeModel> without(GroupModel group, @Nullable NodeModel member) {
        return group.members.stream().filter(other -> other != member).toList();
    }

    private static boolean isSpread(List<NodeModel> nodes, Level level) {
        return GroupPlacement.isSpread(
                nodes.stream().map(node -> node.domain(level)).toList());
    }

    private static long count(List<NodeModel> nodes, Level level) {
        return nodes.stream().map(node -> node.domain(level)).distinct().count();
    }
}
