package io.driftwood.directory.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.testing.Slow;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** How much of the nodes' memory the heap can fill, when programs put new objects where the map says that there is room. */
class CapacityTest {
    private static final long MB = 1 << 20;

    private static ObedientCluster join(ObedientCluster cluster, int... megabytes) {
        for (int size : megabytes) {
            cluster.memory = size * MB;
            cluster.join(1);
        }
        return cluster.settle();
    }

    private static ObedientCluster of(int... megabytes) {
        return join(new ObedientCluster(), megabytes);
    }

    private static long heapBytes(ObedientCluster cluster) {
        return cluster.bytes.values().stream().mapToLong(Long::longValue).sum();
    }

    private static long heldBytes(ObedientCluster cluster, int node) {
        return cluster.on(node).mapToLong(shard -> cluster.bytes(shard.id())).sum();
    }

    private static long idealBytes(ObedientCluster cluster) {
        return CapacityGauge.idealBytes(new PlacementModel(cluster.map, cluster));
    }

    /** Until that part of the ideal is reached, or nothing more fits. Returns the part that was. */
    private static double fill(ObedientCluster cluster, double part, boolean near) {
        long ideal = idealBytes(cluster);
        long step = ideal / cluster.map.shards().size() / 50;
        int last = 0;
        for (int turn = 0; heapBytes(cluster) < part * ideal; turn++) {
            int wanted = near
                    ? last
                    : cluster.map
                            .shards()
                            .get(turn % cluster.map.shards().size())
                            .id();
            ShardEntry chosen = cluster.map.shards().stream()
                    .filter(shard -> cluster.bytes(shard.id()) + step <= shard.limitBytes())
                    .min(Comparator.comparing(ShardEntry::fullness).thenComparing(shard -> shard.id() != wanted))
                    .orElse(null);
            if (chosen == null) break;
            last = chosen.id();
            cluster.bytes.merge(last, step, Long::sum);
            assertWithinMemory(cluster.settle());
        }
        return (double) heapBytes(cluster) / ideal;
    }

    private static void assertWithinMemory(ObedientCluster cluster) {
        for (NodeEntry node : cluster.map.nodes())
            assertTrue(cluster.on(node.id()).mapToLong(ShardEntry::limitBytes).sum() <= node.memoryLimitBytes());
    }

    private static void change(ObedientCluster cluster, int id, UnaryOperator<NodeEntry> change) {
        List<NodeEntry> nodes = cluster.map.nodes().stream()
                .map(node -> node.id() == id ? change.apply(node) : node)
                .toList();
        cluster.map = cluster.map.withNodes(nodes, nodes.size());
        cluster.settle();
    }

    private static double grown(int[] first, double part, int[] added, boolean near) {
        ObedientCluster cluster = of(first);
        fill(cluster, part, near);
        double reached = fill(join(cluster, added), 1, near);
        assertTrue(cluster.map.shards().size() <= 2 * cluster.map.nodes().size());
        return reached;
    }

    @Test
    void theHeapFillsTheNodesThatAreAdded() {
        int[][] additions = {{160}, {160, 160}, {160, 160, 160}, {24}, {24, 24, 24}, {640}, {640, 640, 640}};
        for (int[] added : additions) {
            for (double part : new double[] {0, 0.82, 1}) {
                for (boolean near : new boolean[] {false, true}) {
                    double reached = grown(new int[] {160, 160, 160}, part, added, near);
                    assertTrue(reached >= 0.85, reached + " with " + Arrays.toString(added) + " from " + part);
                }
            }
        }
    }

    @Test
    @Slow
    void theHeapFillsNodesOfAnySizes() {
        SplittableRandom random = new SplittableRandom(1);
        int[] sizes = {24, 64, 100, 160, 160, 320};
        double least = 1;
        for (int run = 0; run < 300; run++) {
            int[] first = random.ints(random.nextInt(3, 8), 0, sizes.length)
                    .map(i -> sizes[i])
                    .toArray();
            int[] added = random.ints(random.nextInt(5), 0, sizes.length)
                    .map(i -> sizes[i])
                    .toArray();
            least = Math.min(least, grown(first, random.nextDouble(1.2), added, random.nextBoolean()));
        }
        assertTrue(least >= 0.85, "only " + least);
    }

    @Test
    void roomIsGivenAwayOnlyOnceItsShardIsKnownNotToHaveUsedIt() {
        ObedientCluster cluster = of(90, 90, 90);
        cluster.lagging.putAll(Map.of(2, 30 * MB, 3, 30 * MB));
        cluster.bytes.put(1, 30 * MB);
        List<ShardEntry> shards = cluster.settle().map.shards();
        assertTrue(shards.get(1).limitBytes() < 30 * MB);
        assertEquals(30 * MB, shards.get(0).limitBytes());

        cluster.lagging.clear();
        cluster.bytes.put(2, 30 * MB);
        shards = cluster.settle().map.shards();
        assertTrue(shards.get(0).limitBytes() > 30 * MB && shards.get(1).limitBytes() >= 30 * MB);
        assertWithinMemory(cluster);
    }

    @Test
    void noMemberMovesIntoRoomThatAnotherShardMayStillUse() {
        ObedientCluster cluster = of(160, 160, 160, 160, 160, 160);
        for (ShardEntry shard : cluster.map.shards()) {
            cluster.lagging.put(shard.id(), 53 * MB);
            if (shard.isOn(1)) cluster.bytes.put(shard.id(), 40 * MB);
        }
        assertEquals(0, cluster.settle().copies);
        cluster.lagging.clear();
        assertTrue(cluster.settle().copies > 0);
    }

    @Test
    void oldDataSpreadsOverNewNodes() {
        ObedientCluster cluster = of(160, 160, 160);
        fill(cluster, 0.82, false);
        join(cluster, 160, 160, 160).assertEven();
        assertEquals(6, cluster.copies);
        for (int node = 1; node <= 6; node++) {
            long held = heldBytes(cluster, node);
            assertTrue(held > 35 * MB && held < 100 * MB, "node " + node + " holds " + held);
        }
    }

    @Test
    void newNodesComeToLeadOldShardsIfEachNodeLeadsSeveral() {
        ObedientCluster cluster = new ObedientCluster();
        cluster.settings = cluster.settings.withShardsPerNode(4);
        fill(join(cluster, 160, 160, 160), 0.82, false);
        join(cluster, 160, 160, 160).assertEven();
        long led = cluster.map.shards().stream()
                .filter(shard -> shard.id() <= 12 && shard.nodes()[0] > 3)
                .count();
        assertTrue(led >= 4, "new nodes lead " + led + " of the 12 old shards");
    }

    @Test
    void aShardThatMustGrowTakesWhatItsNeighboursDoNotUse() {
        ObedientCluster cluster = of(160, 160, 160);
        for (int round = 0; round < 10; round++) {
            cluster.bytes.put(1, cluster.map.shards().getFirst().limitBytes());
            assertWithinMemory(cluster.settle());
        }
        assertTrue(cluster.bytes(1) > 150 * MB);
    }

    @Test
    void aShardWhoseSizeIsNotKnownKeepsItsLimit() {
        ObedientCluster cluster = of(160, 160, 160);
        cluster.bytes.put(1, 100 * MB);
        long limit = cluster.settle().map.shards().getFirst().limitBytes();
        cluster.bytes.clear();
        for (int node = 1; node <= 3; node++) cluster.down.put(node, Liveness.SUSPECT);
        assertEquals(limit, cluster.settle().map.shards().getFirst().limitBytes());
    }

    @Test
    void aNodeThatReturnsWithLessMemoryShedsMembers() {
        ObedientCluster cluster = of(160, 160, 160, 160);
        fill(cluster, 0.5, false);
        change(cluster, 4, node -> new NodeEntry(4, node.address(), node.host(), 24 * MB, false));
        assertTrue(heldBytes(cluster, 4) <= 24 * MB);
        assertTrue(fill(cluster, 1, true) >= 0.85);
    }

    @Test
    void shardsDoNotPileUpAsAClusterGrowsAndShrinks() {
        ObedientCluster cluster = of(160, 160, 160);
        fill(cluster, 0.7, false);
        for (int round = 0; round < 10; round++) {
            int first = cluster.map.nodes().size() + 1;
            join(cluster, 160, 160, 160);
            for (int id = first; id < first + 3; id++) {
                change(cluster, id, node -> new NodeEntry(node.id(), node.address(), node.host(), 160 * MB, true));
                assertEquals(0, cluster.on(id).count());
            }
            assertEquals(6, cluster.map.shards().size());
        }
    }

    @Test
    void garbageThatComesAndGoesMovesNothing() {
        SplittableRandom random = new SplittableRandom(1);
        ObedientCluster cluster = of(160, 160, 160, 160, 160, 160, 160);
        long version = 0;
        for (int round = 0; round < 200; round++) {
            for (ShardEntry shard : cluster.map.shards())
                cluster.bytes.put(shard.id(), random.nextLong(26 * MB, 39 * MB));
            version += cluster.settle().plans;
        }
        assertEquals(0, version);
    }
}
