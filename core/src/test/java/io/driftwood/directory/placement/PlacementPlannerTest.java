package io.driftwood.directory.placement;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.NodeObservations;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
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
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacementPlannerTest {
    private static final long GB = 1L << 30;

    /** A cluster that does at once whatever the map says. */
    private static final class Model implements NodeObservations {
        final Map<Integer, Liveness> down = new HashMap<>();
        final Set<Integer> restarted = new HashSet<>();
        final Map<Integer, Long> bytes = new HashMap<>();
        DirectorySettings settings = DirectorySettings.DEFAULT;
        ClusterMap map = new ClusterMap(1, 1, List.of(), new int[] {1, 2, 3}, List.of(), 0);
        IntFunction<String> hosts = node -> "h" + node;
        long memory = 6 * GB;
        int copies;
        int plans;

        Model join(int count) {
            List<NodeEntry> nodes = new ArrayList<>(map.nodes());
            for (int i = 0; i < count; i++) {
                int id = nodes.size() + 1;
                nodes.add(new NodeEntry(id, "n" + id, hosts.apply(id), memory, false));
            }
            map = map.withNodes(nodes, nodes.size());
            return this;
        }

        ClusterMap plan() {
            return PlacementPlanner.plan(map, this, settings, true);
        }

        Model settle() {
            copies = 0;
            for (plans = 0; plans < 1000; plans++) {
                ClusterMap next = plan();
                if (Arrays.equals(encode(next), encode(map))) return this;
                for (ShardEntry before : map.shards()) {
                    int[] after =
                            Objects.requireNonNull(next.shard(before.id())).nodes();
                    copies += (int) Arrays.stream(after)
                            .filter(node -> !before.isOn(node))
                            .count();
                }
                map = next.withShards(
                        next.shards().stream()
                                .map(shard -> new ShardEntry(shard.id(), shard.nodes(), true, shard.limitBytes()))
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
            return each(
                    node -> on(node).filter(shard -> shard.nodes()[0] == node).count());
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
        public long incarnation(int node) {
            return restarted.contains(node) ? 2 : 1;
        }

        @Override
        public int[] voters(ShardEntry group) {
            long up = Arrays.stream(group.nodes())
                    .filter(node -> !down.containsKey(node))
                    .count();
            return group.open() && up > group.nodes().length / 2 ? group.nodes() : new int[0];
        }

        @Override
        public long bytes(int shard) {
            return bytes.getOrDefault(shard, 0L);
        }
    }

    @Test
    void nodesThatStartTogetherAreEvenWithFewPartnersAndNextToNoCopying() {
        for (int nodes : IntStream.concat(IntStream.rangeClosed(3, 40), IntStream.of(100, 400, 1000))
                .toArray()) {
            Model model = new Model().join(nodes).settle();
            assertEquals(nodes, model.map.shards().size());
            model.assertEven();
            assertTrue(model.copies <= 2, model.copies + " copies for " + nodes);
            if (nodes % 3 == 0) assertEquals(2, model.partners().getMax());
        }
    }

    @Test
    void aNodeThatJoinsAloneCostsAtMostTwoCopies() {
        Model model = new Model().join(3).settle();
        for (int nodes = 4; nodes <= 100; nodes++) {
            model.join(1).settle().assertEven();
            assertTrue(model.copies <= 2, model.copies + " copies for " + nodes);
        }
        assertEquals(5, model.map.directory().length);
    }

    @Test
    void manyThatJoinTogetherLeaveTheOthersAlone() {
        assertEquals(0, new Model().join(30).settle().join(99).settle().copies);
    }

    @Test
    void membersKeepToDifferentHostsAsFarAsThereAreAny() {
        for (int hosts : new int[] {1, 2, 3, 4, 5, 25}) {
            for (int perHost : new int[] {3, 4, 10}) {
                Model model = new Model();
                model.hosts = node -> "h" + (node - 1) / perHost;
                model.join(hosts * perHost).settle().assertApart(Math.min(3, hosts));
                model.assertEven();
            }
        }
    }

    @Test
    void aThirdHostIsUsedAsSoonAsItAppears() {
        Model model = new Model();
        model.hosts = node -> "h" + (node - 1) / 2;
        model.join(4).settle().join(2).settle().assertApart(3);
        model.assertEven();
    }

    @Test
    void itStaysEvenAsNodesComeAndGo() {
        SplittableRandom random = new SplittableRandom(1);
        for (int perNode = 1; perNode <= 4; perNode++) {
            Model model = new Model();
            model.settings = model.settings.withShardsPerNode(perNode);
            model.join(8).settle();
            for (int step = 0; step < 100; step++) {
                int node = 1 + random.nextInt(model.map.nodes().size());
                if (random.nextInt(4) == 0) model.join(1 + random.nextInt(3));
                else if (model.down.remove(node) == null && model.members().getCount() > 5)
                    model.down.put(node, NodeObservations.Liveness.DEAD);
                model.settle().assertEven();
                assertTrue(model.down.keySet().stream()
                        .allMatch(dead -> model.on(dead).count() == 0));
            }
        }
    }

    @Test
    void nothingMovesForANodeThatIsOnlyDoubtfulOrAShardWithoutAMajority() {
        Model model = new Model().join(9).settle();
        int[] trio = model.map.shards().getLast().nodes();
        model.down.put(trio[0], NodeObservations.Liveness.SUSPECT);
        assertEquals(0, model.settle().copies);
        model.down.put(trio[0], NodeObservations.Liveness.DEAD);
        model.down.put(trio[1], NodeObservations.Liveness.DEAD);
        assertEquals(0, model.settle().copies);
        assertArrayEquals(trio, model.map.shards().getLast().nodes());
    }

    @Test
    void anEmptyNodeIsKeptForEachThatIsDoubtfulSoThatFullShardsStillFit() {
        for (int nodes = 3; nodes <= 12; nodes++) {
            for (int lost = 1; lost <= nodes; lost++) {
                Model model = new Model().join(nodes).settle();
                model.map.shards().forEach(shard -> model.bytes.put(shard.id(), shard.limitBytes()));
                model.down.put(lost, NodeObservations.Liveness.SUSPECT);
                assertEquals(0, model.join(1).settle().copies);
                model.down.put(lost, NodeObservations.Liveness.DEAD);
                assertEquals(3, model.settle().copies);
                assertEquals(0, model.on(lost).count());
            }
        }
    }

    @Test
    void aMemberIsNotPutWhereItDoesNotFit() {
        Model model = new Model().join(6).settle();
        model.map.shards().forEach(shard -> model.bytes.put(shard.id(), 2 * GB - 1));
        model.down.put(6, NodeObservations.Liveness.DEAD);
        assertEquals(0, model.settle().copies);
    }

    @Test
    void aShardWhoseFounderRestartedIsGivenUpAndItsIdNeverReused() {
        Model model = new Model().join(3);
        model.map = model.plan();
        model.restarted.add(2);
        ClusterMap next = model.plan();
        assertNull(next.shard(1));
        assertEquals(
                List.of(4, 5, 6), next.shards().stream().map(ShardEntry::id).toList());
        assertFalse(next.shards().getFirst().open());
    }

    @Test
    void aDirectoryWithNoSpareNodeDropsItsDeadMember() {
        Model model = new Model().join(5).settle();
        model.down.put(2, NodeObservations.Liveness.DEAD);
        assertEquals(4, model.settle().map.directory().length);
    }

    @Test
    void aGrowingHeapGetsMoreShardsWithinTheNodesMemory() {
        Model model = new Model();
        model.memory = 20 * GB;
        model.join(6).settle();
        assertEquals(3 * GB, model.map.shards().getFirst().limitBytes());
        for (int round = 0; round < 5; round++) {
            model.map.shards().forEach(shard -> model.bytes.put(shard.id(), shard.limitBytes()));
            assertEquals(0, model.settle().copies);
            long promised = model.on(1).mapToLong(ShardEntry::limitBytes).sum();
            assertTrue(promised <= model.memory, promised + " bytes");
        }
        assertEquals(12, model.map.shards().size());
        assertEquals(2, model.partners().getMax());
    }
}
