package io.driftwood.founding;

import io.driftwood.raft.log.LogPosition;
import io.driftwood.wire.Ancestry;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ObjectIds;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Salvages;
import io.driftwood.wire.Site;
import io.driftwood.wire.VersionRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Works out a founded cluster's first map. It keeps the former placement wherever it can, and the planner does the rest later. */
final class FirstMap {
    /** A write is confirmed only once two disks have it (R1). */
    private static final int MIN_FOUNDERS = 2;

    private final ClusterMap former;
    private final SortedMap<Integer, NodeEntry> present = new TreeMap<>();
    private final SortedMap<Integer, ShardEntry> groups = new TreeMap<>();
    private final List<ShardCopy> sources = new ArrayList<>();
    private final NavigableSet<Integer> older;
    private final NavigableSet<Integer> emptied = new TreeSet<>();

    /** How many members each node has been given that it did not have. */
    private final Map<Integer, Integer> added = new HashMap<>();

    FirstMap(ClusterMap former, Set<Integer> absent, Collection<ShardCopy> copies, Set<Integer> mayHaveLostWrites) {
        this.former = former;
        older = new TreeSet<>(mayHaveLostWrites);
        for (NodeEntry node : former.nodes()) if (!absent.contains(node.id())) present.put(node.id(), node);
        if (present.size() < MIN_FOUNDERS)
            throw new IllegalArgumentException("a cluster can't be founded on fewer than two nodes");
        SortedMap<Integer, List<ShardCopy>> byShard = new TreeMap<>();
        // T7. One that this map has as not yet open may have opened since, and be the birthplace of a migrant.
        boolean mayBeStale = older.contains(Refs.DIRECTORY);
        for (ShardEntry shard : former.shards())
            if (shard.open() || mayBeStale) byShard.put(shard.id(), new ArrayList<>());
        for (ShardCopy copy : copies) {
            if (!present.containsKey(copy.node()))
                throw new IllegalArgumentException("node " + copy.node() + " has a copy, but is absent or not listed");
            if (copy.shard() != Refs.DIRECTORY && copy.end().index() > 0)
                byShard.computeIfAbsent(copy.shard(), _ -> new ArrayList<>()).add(copy);
        }
        place(Refs.DIRECTORY, List.of());
        byShard.forEach(this::place);
    }

    private void place(int id, List<ShardCopy> copies) {
        ShardEntry before = id == Refs.DIRECTORY ? former.directoryGroup() : former.shard(id);
        List<Integer> placed = before == null
                ? List.of()
                : IntStream.of(before.nodes()).boxed().toList();
        List<Integer> nodes = new ArrayList<>();
        ShardCopy best = copies.isEmpty() ? null : ShardCopy.best(copies);
        if (best != null) nodes.add(best.node());
        // Whatever was confirmed, and is still on two disks, is in the next best copy too. In a move, that may be
        // outside the placement.
        copies.stream()
                .filter(copy -> !nodes.contains(copy.node()))
                .max(Comparator.comparing(ShardCopy::end, LogPosition.ORDER)
                        .thenComparing(copy -> placed.contains(copy.node())))
                .ifPresent(copy -> nodes.add(copy.node()));
        // An absent node is given no member, since a recovery waits for every node of the placement (R4).
        for (int node : placed) if (present.containsKey(node) && !nodes.contains(node)) nodes.add(node);
        // A member that was leaving stays, if its successor is absent. Its copy would be deleted with none in its
        // place.
        for (ShardCopy copy : copies) if (!nodes.contains(copy.node())) nodes.add(copy.node());
        while (nodes.size() < MIN_FOUNDERS) nodes.add(another(nodes));

        ShardCopy source = best != null ? best : new ShardCopy(id, nodes.getFirst(), LogPosition.START);
        if (best == null && id != Refs.DIRECTORY) emptied.add(id);
        sources.add(source);
        int[] inFormerOrder = nodes.stream()
                .limit(Math.max(placed.size(), MIN_FOUNDERS))
                .sorted(Comparator.comparingInt(node -> placed.contains(node) ? placed.indexOf(node) : placed.size()))
                .mapToInt(node -> node)
                .toArray();
        long limitBytes = before == null ? 0 : before.limitBytes();
        groups.put(
                id,
                new ShardEntry(id, inFormerOrder, true, limitBytes, source.end().epoch(), new long[0]));
    }

    /** A node in another zone, or on another host, than these, if there is one, that has been given the fewest members. */
    private int another(List<Integer> nodes) {
        List<String> zones = present.values().stream()
                .filter(node -> nodes.contains(node.id()))
                .map(node -> node.site().domain(Site.Level.ZONE))
                .toList();
        int chosen = present.values().stream()
                .filter(node -> !nodes.contains(node.id()))
                .min(Comparator.comparing(
                                (NodeEntry node) -> zones.contains(node.site().domain(Site.Level.ZONE)))
                        .thenComparing(NodeEntry::draining)
                        .thenComparing(node -> added.getOrDefault(node.id(), 0)))
                .orElseThrow()
                .id();
        added.merge(chosen, 1, Integer::sum);
        return chosen;
    }

    List<ShardCopy> sources() {
        return List.copyOf(sources);
    }

    ClusterMap map(long cluster) {
        ClusterMap map = new ClusterMap(cluster, 1, List.of(), new int[0], List.of(), former.rootShard())
                .withNodes(former.nodes(), former.highestNode())
                .withDirectory(groups.firstEntry().getValue())
                .withShards(
                        List.copyOf(groups.tailMap(Refs.DIRECTORY + 1).values()),
                        Math.max(former.highestShard(), groups.lastKey()));
        // A backup may be older than any version that is still spoken. Its shards then switch as the founding begins.
        Ancestry ancestry = ancestry(map.rootShard());
        return map.withAncestry(ancestry.with(salvages(ancestry)))
                .withProtocol(Math.max(VersionRange.SPOKEN.oldest(), former.protocol()))
                .withFormer(former.isRestored());
    }

    /** A loss begins a hold (H10), and objects keep their ids (H11). */
    private Salvages salvages(Ancestry next) {
        if (former.protocol() < Salvages.SINCE_PROTOCOL) return Salvages.NONE;
        long[] eraClusters = IntStream.rangeClosed(0, former.ancestry().era())
                .mapToLong(era -> ObjectIds.clusterOfEra(era, former))
                .toArray();
        Salvages.Hold inherited = former.ancestry().salvages().hold();
        return new Salvages(next.hasLoss() ? Salvages.Hold.UNCOUNTED : inherited, eraClusters);
    }

    private Ancestry ancestry(int rootShard) {
        Ancestry before = former.ancestry();
        // A founding that has not ended may have yet to deal with its own loss.
        if (before.isFounding()) {
            IntStream.of(before.older()).forEach(older::add);
            IntStream.of(before.emptied()).forEach(emptied::add);
        }
        older.removeAll(emptied);
        int era = before.era() + (older.isEmpty() && emptied.isEmpty() ? 0 : 1);
        if (era > Ancestry.MAX_ERA)
            throw new IllegalArgumentException("this data has been through " + Ancestry.MAX_ERA
                    + " losses, which is as many as a reference can count. Restore a backup");
        boolean mayLackTypes = older.contains(rootShard) || emptied.contains(rootShard);
        return new Ancestry(
                era,
                mayLackTypes ? era : before.typesEra(),
                before.reservedTypes(),
                true,
                older.stream().mapToInt(id -> id).toArray(),
                emptied.stream().mapToInt(id -> id).toArray());
    }
}
