package io.driftwood.node;

import io.driftwood.directory.status.StatusFormat;
import io.driftwood.founding.FoundingPlan;
import io.driftwood.founding.ShardCopy;
import io.driftwood.node.DirectoryCopy.LogEnd;
import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * The data directories of a stopped cluster, which are known to be all of them, and of one moment. Shards from different
 * moments would point to each other's freed objects.
 */
public final class Backup {
    private final List<DirectoryCopy> copies;
    private final Set<String> without;
    private final ClusterMap map;
    private final SortedMap<Integer, DirectoryCopy> byNode = new TreeMap<>();

    /**
     * @param without the addresses of nodes whose directories an operator knows to be missing
     * @throws IllegalArgumentException if it is partial or mixed
     */
    public Backup(List<DirectoryCopy> copies, Set<String> without) {
        this.copies = List.copyOf(copies);
        this.without = without;
        checkOneCluster();
        // Not the latest of all: nothing would show that a node which holds no log is from a later time.
        map = copies.stream()
                .filter(copy -> copy.logs().containsKey(Refs.DIRECTORY))
                .map(copy -> copy.owner().identity().map())
                .max(Comparator.comparingLong(ClusterMap::version))
                .orElseThrow(() -> refusal("partial: it has none of the nodes that keep the cluster's directory"));
        copies.forEach(this::list);
        copies.forEach(this::checkNoneIsOlder);
        checkWhole(map.directoryGroup());
        map.shards().stream().filter(ShardEntry::open).forEach(this::checkWhole);
        checkNoGroupIsOlder();
    }

    private static IllegalArgumentException refusal(String why) {
        return new IllegalArgumentException("the backup is " + why);
    }

    private void checkOneCluster() {
        for (DirectoryCopy copy : copies) {
            if (clusterOf(copy) != clusterOf(copies.getFirst()))
                throw refusal(
                        "mixed: " + copies.getFirst().place() + " and " + copy.place() + " are of different clusters");
        }
    }

    private static long clusterOf(DirectoryCopy copy) {
        return copy.owner().identity().map().cluster();
    }

    private void list(DirectoryCopy copy) {
        NodeEntry node = map.nodeAt(copy.owner().address());
        if (node == null)
            throw refusal("mixed: " + copy.place() + " is of the node at "
                    + copy.owner().address()
                    + ", which the others do not list. If it joined later, or had been forgotten, take it out");
        DirectoryCopy other = byNode.put(node.id(), copy);
        if (other != null)
            throw refusal(
                    "mixed: " + other.place() + " and " + copy.place() + " are both of the node at " + node.address());
    }

    /** A node that runs again takes a new identity, which its partners' logs then name. */
    private void checkNoneIsOlder(DirectoryCopy later) {
        for (LogEnd log : later.logs().values()) {
            for (Identity member : log.configuration().members()) {
                DirectoryCopy copy = byNode.get(member.node());
                if (copy != null && !copy.hasRun(member))
                    throw refusal("mixed: " + later.place() + " knows of a start of node " + member.node() + " that "
                            + copy.place() + " does not. They were not copied while all nodes were stopped together");
            }
        }
    }

    /** F6. Three nodes may share all their shards with each other alone, and then no other log names them. */
    private void checkNoGroupIsOlder() {
        Map<Integer, LogPosition> ends = new TreeMap<>();
        for (DirectoryCopy copy : copies) {
            copy.logs()
                    .forEach((group, log) -> ends.merge(
                            group,
                            new LogPosition(log.index(), log.term(), log.configuration()),
                            BinaryOperator.maxBy(LogPosition.ORDER)));
        }
        for (DirectoryCopy later : copies) {
            later.witnessed().forEach((group, committed) -> {
                if (!ends.containsKey(group) || !committed.isAfter(ends.get(group))) return;
                List<String> older = copies.stream()
                        .filter(copy -> copy.logs().containsKey(group))
                        .map(DirectoryCopy::place)
                        .toList();
                throw refusal("mixed: " + later.place() + " knows of writes to " + StatusFormat.group(group)
                        + " that none of " + older
                        + " has. They were not copied while all nodes were stopped together");
            });
        }
    }

    private void checkWhole(ShardEntry group) {
        String name = StatusFormat.group(group.id());
        Configuration latest = copies.stream()
                .map(copy -> copy.logs().get(group.id()))
                .filter(Objects::nonNull)
                .max(LogEnd.ORDER)
                .map(LogEnd::configuration)
                .orElse(Configuration.NONE);
        Set<Integer> members = new TreeSet<>(Configuration.nodes(latest.members()));
        Arrays.stream(group.nodes()).forEach(members::add);
        for (int id : members) {
            NodeEntry node = map.node(id);
            if (node != null && !byNode.containsKey(id) && !without.contains(node.address()))
                throw refusal("partial: it lacks node " + id + ", which has a member of " + name
                        + ". If that directory can't be had, add --without " + node.address());
        }
        long lacking = lacking(latest.voters(), group);
        // One of two voters may have promoted a learner, and gone on with that alone.
        if (lacking > 0 && latest.voters().size() <= 2) lacking += lacking(latest.learners(), group);
        // R1: each confirmed write is on two disks, so on one that is here.
        if (latest.voters().isEmpty() || lacking > 1)
            throw refusal("partial: it lacks more than one copy of " + name + ", and so may lack confirmed writes");
    }

    private long lacking(List<Identity> members, ShardEntry group) {
        return Configuration.nodes(members).stream()
                .filter(id -> !byNode.containsKey(id) || !byNode.get(id).hasWhole(group.id()))
                .count();
    }

    public String name() {
        return copies.getFirst().owner().name();
    }

    /** The addresses of the nodes that it lists and has no directory of. */
    public List<String> absent() {
        return map.nodes().stream()
                .filter(node -> !byNode.containsKey(node.id()))
                .map(NodeEntry::address)
                .toList();
    }

    /**
     * F4. Terms, indexes and references will all be used again, so nothing of the old cluster may be taken for the new one's. The
     * id keeps out its nodes and disks, the secret its programs, and the name keeps a node with an empty disk from joining what is
     * left of it.
     */
    public FoundingPlan restoreAs(String name, RandomGenerator random) {
        NodeSettings.checkRestoredName(name, name());
        List<ShardCopy> found = new ArrayList<>();
        byNode.forEach((node, copy) -> copy.logs().forEach((group, log) -> {
            if (!map.hasGivenUp(group))
                found.add(new ShardCopy(group, node, new LogPosition(log.index(), log.term(), log.configuration())));
        }));
        Set<Integer> absent = map.nodes().stream()
                .map(NodeEntry::id)
                .filter(id -> !byNode.containsKey(id))
                .collect(Collectors.toSet());
        return FoundingPlan.draw(name, map, absent, found, Set.of(), FoundingPlan.OtherCopies.KEEP, random)
                .asRestore();
    }
}
