package io.driftwood.backup;

import static io.driftwood.directory.DirectorySettings.REPLICATION_FACTOR;

import io.driftwood.backup.Manifest.ShardFile;
import io.driftwood.founding.FoundingDisk;
import io.driftwood.founding.FoundingPlan;
import io.driftwood.founding.ShardCopy;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Which node of a new cluster is given which file of a backup. Replication then makes the other two copies of each. */
public record RestorePlan(Manifest manifest, FoundingPlan founding) {
    /**
     * Deals the shards out, the largest first, to each three nodes in turn. The planner moves members if their sites or memory call for it, and the
     * cluster opens only once it has spread them (R15).
     *
     * @throws IllegalArgumentException if no cluster can be made so
     */
    public static RestorePlan draw(Manifest manifest, String name, List<String> addresses, RandomGenerator random) {
        int count = addresses.size();
        if (count < REPLICATION_FACTOR || Set.copyOf(addresses).size() < count)
            throw new IllegalArgumentException("a cluster needs at least 3 nodes, each with an address of its own");
        List<NodeEntry> nodes = IntStream.range(0, count)
                .mapToObj(i -> new NodeEntry(i + 1, addresses.get(i), addresses.get(i)))
                .toList();
        int[] order = machinesInTurn(nodes);
        List<ShardEntry> shards = new ArrayList<>();
        List<ShardCopy> sources = new ArrayList<>();
        long[] givenBytes = new long[count + 1];
        for (ShardFile file : manifest.shards().stream()
                .sorted(Comparator.comparingLong(each -> -each.bytes()))
                .toList()) {
            int first = REPLICATION_FACTOR * shards.size();
            int[] members = IntStream.range(first, first + REPLICATION_FACTOR)
                    .mapToObj(place -> order[place % count])
                    .sorted(Comparator.comparingLong(node -> givenBytes[node]))
                    .mapToInt(node -> node)
                    .toArray();
            givenBytes[members[0]] += file.bytes();
            shards.add(new ShardEntry(
                    file.shard(),
                    members,
                    true,
                    Objects.requireNonNull(manifest.map().shard(file.shard())).limitBytes()));
            sources.add(new ShardCopy(file.shard(), members[0], FoundingDisk.POSITION));
        }
        ClusterMap places = manifest.map()
                .withNodes(nodes, count)
                .withDirectory(new ShardEntry(Refs.DIRECTORY, Arrays.copyOf(order, REPLICATION_FACTOR), true, 0))
                .withShards(shards, manifest.map().highestShard());
        return new RestorePlan(
                manifest,
                FoundingPlan.draw(name, places, Set.of(), sources, Set.of(), FoundingPlan.OtherCopies.DELETE, random)
                        .asRestore());
    }

    /** The nodes' ids: the first of each machine, then the second of each, and so on. Only addresses tell machines apart as yet. */
    private static int[] machinesInTurn(List<NodeEntry> nodes) {
        Map<String, Integer> counts = new HashMap<>();
        int[] ranks = new int[nodes.size() + 1];
        for (NodeEntry node : nodes)
            ranks[node.id()] = counts.merge(node.address().replaceFirst(":\\d+$", ""), 1, Integer::sum);
        return nodes.stream()
                .sorted(Comparator.comparingInt(node -> ranks[node.id()]))
                .mapToInt(NodeEntry::id)
                .toArray();
    }

    /** Of the new cluster. */
    public String name() {
        return founding.name();
    }

    public List<String> addresses() {
        return founding.map().nodes().stream().map(NodeEntry::address).toList();
    }

    /** @throws IllegalArgumentException if the plan has no such node */
    public List<ShardFile> filesOf(String address) {
        NodeEntry node = founding.map().nodeAt(address);
        if (node == null)
            throw new IllegalArgumentException("the plan has no node at " + address + ", only " + addresses());
        return manifest.shards().stream()
                .filter(file ->
                        Objects.requireNonNull(founding.sourceOf(file.shard())).node() == node.id())
                .toList();
    }

    public void write(Writer out) {
        manifest.write(out);
        founding.write(out);
    }

    public static RestorePlan read(Reader in) {
        return new RestorePlan(Manifest.read(in), FoundingPlan.read(in));
    }
}
