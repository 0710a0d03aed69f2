package io.driftwood.directory.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.NodeObservations.Liveness;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Site;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZonePlacementTest {
    private static ObedientCluster inZones(int zones, int nodes, int shardsPerNode) {
        ObedientCluster cluster = new ObedientCluster();
        cluster.settings = cluster.settings.withShardsPerNode(shardsPerNode);
        cluster.zones = node -> "z" + (node - 1) * zones / nodes % zones;
        cluster.racks = node -> "r" + node / 10 % 4;
        return cluster.join(nodes).settle();
    }

    private static List<String> labels(int[] nodes, IntFunction<String> label) {
        return IntStream.of(nodes).mapToObj(label).sorted().toList();
    }

    private static void assertSpread(ObedientCluster cluster, IntFunction<String> label, int each) {
        for (ShardEntry shard : cluster.map.shards())
            assertEquals(each, labels(shard.nodes(), label).stream().distinct().count());
    }

    private static void lose(ObedientCluster cluster, String zone) {
        for (NodeEntry node : cluster.map.nodes())
            if (node.site().zone().equals(zone)) cluster.down.put(node.id(), Liveness.DEAD);
    }

    @Test
    void noGroupHasAMajorityInOneZone() {
        for (int nodes : new int[] {3, 7, 9, 100, 400}) {
            ObedientCluster cluster = inZones(3, nodes, 1);
            assertSpread(cluster, cluster.zones, 3);
            List<String> directory = labels(cluster.map.directory(), cluster.zones);
            for (String zone : directory)
                assertTrue(2 * directory.stream().filter(zone::equals).count() < directory.size());
        }
    }

    @Test
    void withTooFewZonesTheCopiesStillKeepToDifferentRacks() {
        ObedientCluster cluster = inZones(2, 80, 1);
        assertSpread(cluster, cluster.zones, 2);
        assertSpread(cluster, node -> cluster.zones.apply(node) + cluster.racks.apply(node), 3);
    }

    @Test
    void theFirstNodeToBeGivenAZoneIsSentNothing() {
        ObedientCluster cluster = new ObedientCluster().join(12).settle();
        cluster.map = cluster.map.withEachNode(node -> node.id() != 1
                ? node
                : new NodeEntry(1, node.address(), new Site("a", "", node.host()), cluster.memory));
        assertEquals(0, cluster.settle().copies);
    }

    @ParameterizedTest
    @CsvSource({"9, 1, 2", "30, 1, 2", "399, 1, 2", "30, 2, 2", "99, 4, 2"})
    void nodesGoBackToTriosWhenAZoneComesBack(int nodes, int shardsPerNode, double partners) {
        ObedientCluster cluster = inZones(3, nodes, shardsPerNode);
        assertEquals(2, cluster.partners().getMax());
        lose(cluster, "z1");
        assertEquals(0, cluster.settle().copies);
        cluster.down.clear();
        cluster.settle().assertEven();
        assertSpread(cluster, cluster.zones, 3);
        assertTrue(
                cluster.partners().getAverage() <= partners, cluster.partners().toString());
    }

    @Test
    void nodesGoBackToTriosWhenOneComesBack() {
        ObedientCluster cluster = inZones(3, 30, 1);
        for (int node = 1; node <= 30; node++) {
            cluster.down.put(node, Liveness.DEAD);
            assertSpread(cluster.settle(), cluster.zones, 3);
            cluster.down.clear();
            assertEquals(3, cluster.settle().copies);
            assertEquals(2, cluster.partners().getMax());
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 30, false", "4, 30, true", "4, 65, false"})
    void theRepairOfAZoneLeavesTheRestRoomToWork(int zones, int percentFull, boolean isRepaired) {
        ObedientCluster cluster = inZones(zones, 36, 1);
        long bytes = cluster.memory * percentFull / 300;
        cluster.map.shards().forEach(shard -> cluster.bytes.put(shard.id(), bytes));
        lose(cluster, "z0");
        cluster.settle();
        assertTrue(
                cluster.members().getMax() * bytes <= cluster.memory * 2 / 3,
                cluster.members().toString());
        assertEquals(isRepaired, cluster.on(1).findAny().isEmpty());
        assertTrue(cluster.on(1).allMatch(shard -> shard.suspends(1)));
    }

    @Test
    void theDirectoryIsNotRepairedIntoAMajorityInOneZone() {
        for (String lost : List.of("z0", "z1", "z2")) {
            ObedientCluster cluster = inZones(3, 12, 1);
            lose(cluster, lost);
            int[] serving = IntStream.of(cluster.settle().map.directory())
                    .filter(node -> !cluster.down.containsKey(node))
                    .toArray();
            List<String> zones = labels(serving, cluster.zones);
            assertEquals(List.of(zones.getFirst(), zones.getFirst(), zones.getLast(), zones.getLast()), zones);
        }
    }

    @Test
    void norIfThatZoneHadOnlyOneNodeUntilItIsDrained() {
        ObedientCluster cluster = new ObedientCluster();
        cluster.zones = node -> node == 1 ? "lone" : "z" + node % 2;
        lose(cluster.join(7).settle(), "lone");
        assertEquals(4, directorysLiveMembers(cluster));
        assertTrue(cluster.map.directoryGroup().isOn(1));
        assertEquals(5, directorysLiveMembers(cluster.drain(1)));
    }

    @Test
    void anotherDeadVoterIsReplacedMeanwhile() {
        ObedientCluster cluster = new ObedientCluster();
        cluster.zones = node -> node == 1 ? "lone" : "z" + node % 2;
        lose(cluster.join(7).settle(), "lone");
        cluster.down.put(cluster.settle().map.directory()[4], Liveness.DEAD);
        assertEquals(4, directorysLiveMembers(cluster));
    }

    private static long directorysLiveMembers(ObedientCluster cluster) {
        return IntStream.of(cluster.settle().map.directory())
                .filter(node -> !cluster.down.containsKey(node))
                .count();
    }

    @Test
    void aDeadVoterGoesThoughTheOnlySpareIsInAZoneWithTwo() {
        ObedientCluster cluster = new ObedientCluster();
        cluster.zones = node -> "abcaca".substring(node - 1, node);
        cluster.join(6).settle();
        assertEquals(5, directorysLiveMembers(cluster));
        cluster.down.put(5, Liveness.DEAD);
        assertEquals(cluster.settle().map.directory().length, directorysLiveMembers(cluster), "no zone is down");
        assertEquals(List.of("a", "b", "c"), labels(cluster.map.directory(), cluster.zones));
    }

    @Test
    void aZoneWhoseNodesAreFoundDeadOneAfterAnotherIsStillWaitedFor() {
        ObedientCluster cluster = inZones(3, 12, 1);
        for (Liveness state : List.of(Liveness.SUSPECT, Liveness.DEAD)) {
            for (int node = 1; node <= 4; node++) {
                cluster.down.put(node, state);
                cluster.settle();
            }
        }
        assertEquals(4, directorysLiveMembers(cluster));
    }
}
