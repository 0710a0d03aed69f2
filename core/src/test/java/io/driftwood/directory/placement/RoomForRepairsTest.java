package io.driftwood.directory.placement;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.NodeObservations.Liveness;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoomForRepairsTest {
    private static final long MB = 1 << 20;

    private final ObedientCluster cluster = new ObedientCluster();

    private void found(int nodes, long shardMegabytes) {
        cluster.memory = 256 * MB;
        cluster.join(nodes).settle();
        cluster.map.shards().forEach(shard -> cluster.bytes.put(shard.id(), shardMegabytes * MB));
    }

    private void remove(int node, boolean drains) {
        if (drains) cluster.drain(node);
        else cluster.down.put(node, Liveness.DEAD);
        cluster.settle();
    }

    private long fullestPercent() {
        return cluster.each(node -> 100
                        * cluster.on(node)
                                .mapToLong(shard -> cluster.bytes(shard.id()))
                                .sum()
                        / cluster.memory)
                .getMax();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aZonesLastNodeKeepsRoomForGarbageAndTheStatusAsksForAnotherThere(boolean drains) {
        cluster.zones = node -> "z" + node % 3;
        found(6, 40);
        remove(6, drains);
        assertEquals(78, fullestPercent());
        assertEquals(
                Set.of("zone z0"),
                PlacementPlanner.strandedShards(cluster.map, cluster).keySet());
        cluster.zones = _ -> "z0";
        assertEquals(0, cluster.join(1).settle().on(6).count());
    }

    @ParameterizedTest
    @CsvSource({"399, 56", "4, 60"})
    void aClusterThatIsSizedByTheManualOrFullEverywhereIsRepaired(int nodes, long shardMegabytes) {
        found(nodes, shardMegabytes);
        remove(1, false);
        assertEquals(0, cluster.on(1).count());
    }

    @Test
    void aZoneThatIsDownIsReplacedOnlyUpToTwoThirdsAndTheStatusSaysSoUntilItIsCalledGone() {
        cluster.zones = node -> "z" + node % 4;
        found(8, 47);
        cluster.down.put(5, Liveness.DEAD);
        remove(1, false);
        assertTrue(cluster.on(1).count() > 0);
        assertFalse(PlacementPlanner.strandedShards(cluster.map, cluster).isEmpty());
        cluster.gone.add(5);
        cluster.drain(1).settle();
        assertEquals(0, cluster.on(1).count() + cluster.on(5).count());
        assertEquals(73, fullestPercent());
    }

    @Test
    void aFullNodeIsReplacedByAnEmptyOneOfItsSize() {
        found(9, 10);
        cluster.on(1).forEach(shard -> cluster.bytes.put(shard.id(), 82 * MB));
        cluster.down.put(1, Liveness.DEAD);
        assertEquals(0, cluster.join(1).settle().on(1).count());
    }

    @ParameterizedTest
    @CsvSource({"9, false", "9, true", "90, false", "399, false"})
    void smallerMembersMakeRoomForALargeOne(int nodes, boolean drains) {
        found(nodes, 49);
        int node = requireNonNull(cluster.map.shard(1)).nodes()[2];
        cluster.on(node).forEach(shard -> cluster.bytes.put(shard.id(), shard.id() == 1 ? 140 * MB : 3 * MB));
        cluster.eachPlan = map -> assertEquals(Map.of(), PlacementPlanner.strandedShards(map, cluster));
        remove(node, drains);
        assertEquals(0, cluster.on(node).count());
        assertTrue(fullestPercent() <= 90);
    }

    @Test
    void nothingMovesIfThatWouldNotMakeEnough() {
        found(6, 70);
        cluster.on(1).forEach(shard -> cluster.bytes.put(shard.id(), shard.id() == 1 ? 200 * MB : 0));
        remove(1, false);
        assertTrue(requireNonNull(cluster.map.shard(1)).isOn(1));
        assertEquals(2, cluster.copies);
        assertFalse(PlacementPlanner.strandedShards(cluster.map, cluster).isEmpty());
    }
}
