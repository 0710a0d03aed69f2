package io.driftwood.directory.placement;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.NodeObservations;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementPlannerTest {
    private static final long GB = 1L << 30;

    @Test
    void nodesThatStartTogetherAreEvenWithFewPartnersAndNextToNoCopying() {
        for (int nodes : IntStream.concat(IntStream.rangeClosed(3, 40), IntStream.of(100, 400, 1000))
                .toArray()) {
            ObedientCluster model = new ObedientCluster().join(nodes).settle();
            assertEquals(nodes, model.map.shards().size());
            model.assertEven();
            assertTrue(model.copies <= 2, model.copies + " copies for " + nodes);
            if (nodes % 3 == 0) assertEquals(2, model.partners().getMax());
        }
    }

    @Test
    void aNodeThatJoinsAloneCostsAtMostTwoCopies() {
        ObedientCluster model = new ObedientCluster().join(3).settle();
        for (int nodes = 4; nodes <= 100; nodes++) {
            model.join(1).settle().assertEven();
            assertTrue(model.copies <= 2, model.copies + " copies for " + nodes);
        }
        assertEquals(5, model.map.directory().length);
    }

    @Test
    void manyThatJoinTogetherLeaveTheOthersAlone() {
        assertEquals(0, new ObedientCluster().join(30).settle().join(99).settle().copies);
    }

    @Test
    void membersKeepToDifferentHostsAsFarAsThereAreAny() {
        for (int hosts : new int[] {1, 2, 3, 4, 5, 25}) {
            for (int perHost : new int[] {3, 4, 10}) {
                ObedientCluster model = new ObedientCluster();
                model.hosts = node -> "h" + (node - 1) / perHost;
                model.join(hosts * perHost).settle().assertApart(Math.min(3, hosts));
                model.assertEven();
            }
        }
    }

    @Test
    void aThirdHostIsUsedAsSoonAsItAppears() {
        ObedientCluster model = new ObedientCluster();
        model.hosts = node -> "h" + (node - 1) / 2;
        model.join(4).settle().join(2).settle().assertApart(3);
        model.assertEven();
    }

    @Test
    void itStaysEvenAsNodesComeAndGo() {
        SplittableRandom random = new SplittableRandom(1);
        for (int perNode = 1; perNode <= 4; perNode++) {
            ObedientCluster model = new ObedientCluster();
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
        ObedientCluster model = new ObedientCluster().join(9).settle();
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
                ObedientCluster model = new ObedientCluster().join(nodes).settle();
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
    void aNewNodeIsKeptForTheShardsThatCannotBeRepairedYet() {
        ObedientCluster model = new ObedientCluster().join(6).settle();
        int[] trio = model.map.shards().getLast().nodes();
        model.map.shards().forEach(shard -> model.bytes.put(shard.id(), 3 * GB / 2));
        model.down.put(trio[0], NodeObservations.Liveness.DEAD);
        model.down.put(trio[1], NodeObservations.Liveness.DEAD);
        assertEquals(0, model.join(1).settle().copies);
        model.down.remove(trio[1]);
        assertEquals(0, model.settle().on(trio[0]).count());
    }

    @Test
    void aMemberIsNotPutWhereItDoesNotFit() {
        ObedientCluster model = new ObedientCluster().join(6).settle();
        model.map.shards().forEach(shard -> model.bytes.put(shard.id(), 2 * GB - 1));
        model.down.put(6, NodeObservations.Liveness.DEAD);
        assertEquals(0, model.settle().copies);
    }

    @Test
    void aShardWhoseFounderRestartedIsGivenUpAndItsIdNeverReused() {
        ObedientCluster model = new ObedientCluster().join(3);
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
        ObedientCluster model = new ObedientCluster().join(5).settle();
        model.down.put(2, NodeObservations.Liveness.DEAD);
        assertEquals(4, model.settle().map.directory().length);
    }

    /** The data that a cluster is founded on may list so many. */
    @Test
    void aDirectoryOfMoreThanFiveShrinks() {
        ObedientCluster model = new ObedientCluster();
        model.map = new ClusterMap(1, 1, List.of(), new int[] {1, 2, 3, 4, 5, 6, 7}, List.of(), 0);
        assertEquals(5, model.join(8).settle().map.directory().length);
    }

    @Test
    void aGrowingHeapGetsMoreShardsWithinTheNodesMemory() {
        ObedientCluster model = new ObedientCluster();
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
