package io.driftwood.directory.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.NodeObservations;
import io.driftwood.storage.DiskBudget;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.DiskStats;
import io.driftwood.wire.Site;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster that does at once whatever the map says. */
final class ObedientCluster implements NodeObservations {
    final Map<Integer, Liveness> down = new HashMap<>();
    final Set<Integer> gone = new HashSet<>();
    final Set<Integer> restarted = new HashSet<>();
    final Map<Integer, Long> bytes = new HashMap<>();
    final Map<Integer, Long> objects = new HashMap<>();
    final Map<Integer, Long> rates = new HashMap<>();

    /** By node. Nothing is known of the others' disks. */
    final Map<Integer, Long> disks = new HashMap<>();

    /** By group, for those that have yet to do as they are told. */
    final Map<Integer, int[]> voters = new HashMap<>();

    final Set<Integer> refusing = new HashSet<>();

    /** The limits of leaders that have yet to hear of the latest map. */
    final Map<Integer, Long> lagging = new HashMap<>();

    DirectorySettings settings = DirectorySettings.DEFAULT;
    ClusterMap map = new ClusterMap(1, 1, List.of(), new int[] {1, 2, 3}, List.of(), 0);
    IntFunction<String> hosts = node -> "h" + node;
    IntFunction<String> racks = _ -> "";
    IntFunction<String> zones = _ -> "";
    long memory = 6L << 30;
    Consumer<ClusterMap> eachPlan = _ -> {};
    int copies;
    int plans;

    ObedientCluster join(int count) {
        List<NodeEntry> nodes = new ArrayList<>(map.nodes());
        for (int i = 0; i < count; i++) {
            int id = nodes.size() + 1;
            nodes.add(new NodeEntry(id, "n" + id, new Site(zones.apply(id), racks.apply(id), hosts.apply(id)), memory));
        }
        map = map.withNodes(nodes, nodes.size());
        return this;
    }

    ObedientCluster drain(int id) {
        map = map.withEachNode(node -> node.id() == id ? node.withDraining(true) : node);
        return this;
    }

    ClusterMap plan() {
        return PlacementPlanner.plan(map, this, settings, true);
    }

    ObedientCluster settle() {
        copies = 0;
        for (plans = 0; plans < 1000; plans++) {
            ClusterMap next = plan();
            if (Arrays.equals(encode(next), encode(map))) return this;
            eachPlan.accept(next);
            for (ShardEntry before : map.shards()) {
                int[] after = Objects.requireNonNull(next.shard(before.id())).nodes();
                copies += (int)
                        Arrays.stream(after).filter(node -> !before.isOn(node)).count();
            }
            map = next.withShards(
                    next.shards().stream()
                            .map(shard -> new ShardEntry(
                                    shard.id(),
                                    shard.nodes(),
                                    true,
                                    shard.limitBytes(),
                                    0,
                                    0,
                                    new long[0],
                                    shard.fullness(),
                                    shard.suspended()))
                            .toList(),
                    next.highestShard());
        }
        throw new AssertionError("the planner never rests");
    }

    private static byte[] encode(ClusterMap map) {
        Writer out = new Writer();
        map.write(out);
        return out.toArray();
    }

    Stream<ShardEntry> on(int node) {
        return map.shards().stream().filter(shard -> shard.isOn(node));
    }

    IntSummaryStatistics each(ToLongFunction<Integer> figure) {
        return map.nodes().stream()
                .filter(node -> !down.containsKey(node.id()))
                .mapToInt(node -> (int) figure.applyAsLong(node.id()))
                .summaryStatistics();
    }

    IntSummaryStatistics members() {
        return each(node -> on(node).count());
    }

    IntSummaryStatistics leaders() {
        return each(node -> on(node).filter(shard -> shard.nodes()[0] == node).count());
    }

    IntSummaryStatistics partners() {
        return each(node -> on(node).flatMapToInt(shard -> IntStream.of(shard.nodes()))
                        .distinct()
                        .count()
                - 1);
    }

    void assertEven() {
        String what = map.nodes().size() + " nodes: members " + members() + ", leaders " + leaders();
        assertTrue(
                members().getMax() - members().getMin() <= 1
                        && leaders().getMax() - leaders().getMin() <= 1,
                what);
    }

    void assertApart(int hostsEach) {
        for (ShardEntry shard : map.shards())
            assertEquals(
                    hostsEach,
                    Arrays.stream(shard.nodes()).mapToObj(hosts).distinct().count());
    }

    @Override
    public Liveness stateOf(int node) {
        return down.getOrDefault(node, Liveness.UP);
    }

    @Override
    public boolean isGone(int node) {
        return gone.contains(node);
    }

    @Override
    public long incarnation(int node) {
        return restarted.contains(node) ? 2 : 1;
    }

    @Override
    public int[] voters(ShardEntry group) {
        if (voters.containsKey(group.id())) return voters.get(group.id());
        long up = Arrays.stream(group.nodes())
                .filter(node -> !down.containsKey(node))
                .count();
        return group.open() && up > group.nodes().length / 2 ? group.nodes() : new int[0];
    }

    @Override
    public long requestsPerSecond(int shard) {
        return rates.getOrDefault(shard, 0L);
    }

    @Override
    public long limitBytes(ShardEntry shard) {
        return lagging.getOrDefault(shard.id(), shard.limitBytes());
    }

    @Override
    public @Nullable DiskStats disk(int node) {
        Long limit = disks.get(node);
        if (limit == null) return null;
        return new DiskStats(0, limit, 0, DiskBudget.stateLimitBytes(limit), true, DiskStats.NOT_FILLING);
    }

    @Override
    public boolean hasRefused(int node, int group) {
        return refusing.contains(node) && bytes(group) > 0;
    }

    @Override
    public long objects(int shard) {
        return objects.getOrDefault(shard, 0L);
    }

    @Override
    public long bytes(int shard) {
        return bytes.getOrDefault(shard, 0L);
    }
}
