package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.NodeSelector;
import io.driftwood.raft.MemberStatus;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Site;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Six nodes, of which n1 and n4 are zone 1, n2 and n5 zone 2, and n3 and n6 zone 0. */
class ZoneOutageTest {
    private static final int NODES = 6;

    /** For each node that is down or cut off. */
    private final Map<Integer, Long> awaySinceMs = new HashMap<>();

    private TestCluster cluster(long seed) {
        TestCluster cluster = new TestCluster(seed);
        cluster.settings = DirectorySettings.DEFAULT;
        for (int n = 1; n <= NODES; n++) start(cluster, n);
        assertEquals(List.of(), cluster.awaitSettled(NODES).problems());
        return cluster;
    }

    private void start(TestCluster cluster, int... nodes) {
        for (int n : nodes) awaySinceMs.remove(n);
        for (int n : nodes)
            cluster.start(TestCluster.NAME, "n" + n, TestCluster.SEEDS, new Site("z" + n % 3, "", "host-" + n));
    }

    private static int[] zone(int zone) {
        return IntStream.rangeClosed(1, NODES).filter(n -> n % 3 == zone).toArray();
    }

    private void kill(TestCluster cluster, int... nodes) {
        for (int n : nodes) awaySinceMs.put(n, cluster.nowMs());
        for (int n : nodes) cluster.kill("n" + n);
    }

    /** Each ends in the instant that it says it may. */
    private void stop(TestCluster cluster, int... nodes) {
        stopWithin(5000, cluster, nodes);
    }

    private void stopWithin(int limitMs, TestCluster cluster, int... nodes) {
        List<Integer> cleared = new ArrayList<>();
        for (int n : nodes)
            cluster.process("n" + n).schedule(0, () -> cluster.node("n" + n).stopGracefully(() -> cleared.add(n)));
        for (int stopped = 0, ms = 0; stopped < nodes.length; ms++) {
            assertTrue(ms < limitMs, "it gave up waiting");
            cluster.run(MS);
            assertNoZoneHasAMajority(cluster);
            while (stopped < cleared.size()) kill(cluster, cleared.get(stopped++));
        }
    }

    private void assertNoZoneHasAMajority(TestCluster cluster) {
        for (ServerNode node : cluster.nodes()) {
            for (MemberStatus member : node.members()) {
                if (isRepairedInTwoZones(cluster, node.map(), member.group())) continue;
                List<String> zones = member.voters().stream()
                        .map(voter -> Objects.requireNonNull(node.map().node(voter))
                                .site()
                                .zone())
                        .toList();
                for (String zone : zones)
                    assertTrue(2 * Collections.frequency(zones, zone) <= zones.size(), member::toString);
            }
        }
    }

    /**
     * To have four voters in two zones, the directory must for a moment have three. {@link #whileItsRepairIsHeldOffNoZoneEverHasAMajority}
     * has no such moment, and no shard ever has.
     */
    private boolean isRepairedInTwoZones(TestCluster cluster, ClusterMap map, int id) {
        if (id != Refs.DIRECTORY) return false;
        List<String> zones = IntStream.of(map.directory())
                .mapToObj(node -> Objects.requireNonNull(map.node(node)).site().zone())
                .toList();
        // A node's silence counts from its last heartbeat.
        long dueMs = cluster.nowMs() - (cluster.settings.graceNs() - cluster.settings.heartbeatNs()) / MS;
        return IntStream.range(0, 3)
                .filter(zone -> Collections.frequency(zones, "z" + zone) == 1)
                .anyMatch(zone ->
                        IntStream.of(zone(zone)).allMatch(n -> awaySinceMs.getOrDefault(n, Long.MAX_VALUE) <= dueMs));
    }

    private static boolean isEveryGroupLed(TestCluster cluster) {
        return map(cluster)
                .groups()
                .allMatch(group -> cluster.nodes().stream()
                        .map(node -> node.group(group.id()))
                        .anyMatch(member -> member != null && member.isLeading()));
    }

    private static void awaitService(TestCluster cluster) {
        cluster.run(6000 * MS);
        assertTrue(
                isEveryGroupLed(cluster),
                () -> cluster.nodes().stream()
                        .map(node -> "\n" + node.health())
                        .toList()
                        .toString());
    }

    private static ClusterMap map(TestCluster cluster) {
        return cluster.nodes().getFirst().map();
    }

    private static String whyNotStop(TestCluster cluster, String nodes) {
        TestCluster.Answer answer = cluster.command(AdminCommand.SAFE_TO_STOP, nodes);
        assertTrue(answer.ok(), answer.text());
        return answer.text();
    }

    private static List<String> placement(TestCluster cluster) {
        return map(cluster)
                .groups()
                .map(group ->
                        Arrays.toString(IntStream.of(group.nodes()).sorted().toArray()))
                .toList();
    }

    @Test
    void aZoneThatHasLostItsNodesOneByOneIsDoneWithoutOnceTheyAreDrained() {
        try (TestCluster cluster = cluster(1)) {
            long twoGracePeriodsNs = 2 * cluster.settings.graceNs();
            kill(cluster, 3);
            cluster.run(twoGracePeriodsNs);
            assertTrue(map(cluster).directoryGroup().isOn(idOf(cluster, 6)));
            kill(cluster, 1, 2, 4, 5, 6);
            start(cluster, 1, 2, 4, 5, 6, 7);
            cluster.run(10_000 * MS);
            kill(cluster, 6);
            cluster.run(twoGracePeriodsNs);
            assertTrue(map(cluster).groups().allMatch(group -> group.isOn(idOf(cluster, 6))));
            String problems = cluster.status().problems().toString();
            assertTrue(problems.contains("Add a node in zone z0 or in a new one"), problems);

            assertTrue(cluster.command(AdminCommand.DRAIN, "n6").ok());
            cluster.run(10_000 * MS);
            assertEquals(5, map(cluster).directory().length);
            assertFalse(map(cluster).directoryGroup().isOn(idOf(cluster, 6)));
            for (ServerNode node : cluster.nodes()) assertTrue(node.health().ready(), node.health()::toString);
        }
    }

    private static int idOf(TestCluster cluster, int node) {
        return Objects.requireNonNull(map(cluster).nodeAt("n" + node)).id();
    }

    static IntStream seeds() {
        return IntStream.range(0, 12);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whileAZoneIsDownEachOtherNodeCanRestart(int seed) {
        try (TestCluster cluster = cluster(seed)) {
            restartEachBesideADeadZone(seed, cluster);
            start(cluster, zone(seed % 3));
            assertEquals(List.of(), cluster.awaitSettled(NODES).problems());
            assertTrue(map(cluster).groups().allMatch(group -> group.suspended().length == 0));
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whileItsRepairIsHeldOffNoZoneEverHasAMajority(int seed) {
        try (TestCluster cluster = cluster(seed)) {
            List<String> before = placement(cluster);
            assertTrue(cluster.command(AdminCommand.MAINTENANCE, "600000 zone z" + seed % 3)
                    .ok());
            restartEachBesideADeadZone(seed, cluster);
            assertEquals(before, placement(cluster));
        }
    }

    private void restartEachBesideADeadZone(int seed, TestCluster cluster) {
        kill(cluster, zone(seed % 3));
        cluster.run(seed % 2 * 3000L * MS);
        for (int i = 0; i < NODES; i++) {
            int n = (i + seed / 2) % NODES + 1;
            if (n % 3 == seed % 3) continue;
            stop(cluster, n);
            cluster.run(cluster.random.nextLong(3000 * MS));
            start(cluster, n);
            awaitService(cluster);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whileAZoneIsCutOffEachOtherNodeCanRestart(int seed) {
        try (TestCluster cluster = cluster(seed)) {
            int[] others = IntStream.rangeClosed(1, NODES)
                    .filter(n -> n % 3 != seed % 3)
                    .toArray();
            for (int away : zone(seed % 3)) for (int n : others) cluster.cut("n" + away, "n" + n);
            for (int away : zone(seed % 3)) awaySinceMs.put(away, cluster.nowMs());
            cluster.run(seed % 2 * 3000L * MS);
            for (int i = 0; i < others.length; i++) {
                int n = others[(i + seed / 3) % others.length];
                stop(cluster, n);
                cluster.run(cluster.random.nextLong(3000 * MS));
                start(cluster, n);
                awaitService(cluster);
            }
            cluster.heal();
            cluster.run(3000 * MS);
            assertEquals(List.of(), cluster.awaitSettled(NODES).problems());
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aMemberThatWasOnlyPausedStandsInForOneThatIsStopped(int seed) {
        try (TestCluster cluster = cluster(seed)) {
            long pauseNs = (seed < 6 ? 5000 : 25_000) * MS;
            for (int n : zone(seed % 3)) cluster.pause("n" + n, pauseNs);
            stop(cluster, zone((seed + 1) % 3)[seed % 2]);
            cluster.run(pauseNs);
            awaitService(cluster);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theGracePeriodOfAZoneOutlastsItsCoordinators(int seed) {
        try (TestCluster cluster = cluster(seed)) {
            kill(cluster, zone(seed % 3));
            long crashAtMs = cluster.nowMs() + 33_000;
            cluster.run(8000 * MS);
            for (int restarts = 0; restarts < 2; restarts++) {
                int coordinator = Integer.parseInt(cluster.coordinator().substring(1));
                stop(cluster, coordinator);
                cluster.run(3000 * MS);
                start(cluster, coordinator);
                awaitService(cluster);
            }
            cluster.run((crashAtMs - cluster.nowMs()) * MS);
            int victim = zone((seed + 1 + seed / 6) % 3)[seed % 2];
            kill(cluster, victim);
            start(cluster, victim);
            awaitService(cluster);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whileAZoneIsDownTheStopsOfAnotherZonesNodesCanOverlap(int seed) {
        try (TestCluster cluster = cluster(seed)) {
            kill(cluster, zone(seed % 3));
            cluster.run(4000 * MS);
            int[] restarted = zone((seed + 1 + seed / 6) % 3);
            stop(cluster, restarted[seed % 2]);
            cluster.run(2000 * MS);
            stopWithin(20_000, cluster, restarted[1 - seed % 2]);
            start(cluster, restarted);
            awaitService(cluster);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whileAZoneIsDownANodeCanRestartBesideAPausedPartner(int seed) {
        restartBesideAPause(seed, seed < 6 ? 3500 : 10_000);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soItCanIfThePauseOutlastsTheStop(int seed) {
        restartBesideAPause(seed, 25_000);
    }

    private void restartBesideAPause(int seed, int pauseMs) {
        try (TestCluster cluster = cluster(seed)) {
            kill(cluster, zone(seed % 3));
            cluster.run(4000 * MS);
            for (int n : zone((seed + 1) % 3)) cluster.pause("n" + n, pauseMs * MS);
            int restarted = zone((seed + 2) % 3)[seed % 2];
            stopWithin(20_000, cluster, restarted);
            cluster.run(pauseMs * MS);
            start(cluster, restarted);
            awaitService(cluster);
        }
    }

    /** A process ends 22 s after its stop began, with or without its pledges. */
    @Test
    void aLongElectionTimeoutLeavesAStopTimeForItsPledges() {
        try (TestCluster cluster = new TestCluster(1)) {
            cluster.settings = DirectorySettings.DEFAULT;
            cluster.replication = cluster.replication.withElectionNs(600 * MS);
            start(cluster, 1, 2, 3);
            cluster.awaitSettled(3);
            kill(cluster, 3);
            cluster.run(3000 * MS);
            stopWithin(22_000, cluster, 2);
            stopWithin(22_000, cluster, 1);
            start(cluster, 1, 2);
            awaitService(cluster);
        }
    }

    @Test
    void noStopWaitsForANodeThatHasSaidFarewell() {
        try (TestCluster cluster = cluster(1)) {
            stop(cluster, 1, 2, 3, 4, 5, 6);
        }
        try (TestCluster cluster = cluster(1)) {
            for (int n = 1; n <= NODES; n++) {
                stop(cluster, n);
                cluster.run(4000 * MS);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void afterTheGracePeriodANodeCanCrashThoughItsPartnerIsStillStopped(int seed) {
        try (TestCluster cluster = cluster(seed)) {
            int stopped = zone((seed + 1) % 3)[seed / 3 % 2];
            kill(cluster, zone((seed + 2) % 3));
            cluster.run((seed < 6 ? 5000 : 25_000) * MS);
            stop(cluster, stopped);
            cluster.run((seed < 6 ? 35_000 : 8000) * MS);
            kill(cluster, zone(seed % 3));
            start(cluster, zone(seed % 3));
            start(cluster, stopped);
            awaitService(cluster);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whileAZoneIsDownBothOtherNodesOfAShardCanBeStopped(int seed) {
        try (TestCluster cluster = cluster(seed)) {
            int stopped = zone((seed + 1) % 3)[seed / 3 % 2];
            kill(cluster, zone((seed + 2) % 3));
            cluster.run(5000 * MS);
            stop(cluster, stopped);
            stopWithin(20_000, cluster, zone(seed % 3));
            start(cluster, zone(seed % 3));
            start(cluster, stopped);
            awaitService(cluster);
        }
    }

    @Test
    void afterTheGracePeriodAnotherNodeCanCrashToo() {
        try (TestCluster cluster = cluster(1)) {
            assertTrue(
                    cluster.command(AdminCommand.MAINTENANCE, "600000 zone z1").ok());
            kill(cluster, zone(1));
            cluster.run(35_000 * MS);
            for (int n : new int[] {2, 3, 5, 6}) {
                kill(cluster, n);
                start(cluster, n);
                awaitService(cluster);
            }
        }
    }

    @Test
    void aMemberThatWasOnlyPausedStandsInForOneThatDies() {
        try (TestCluster cluster = cluster(1)) {
            for (int n : zone(1)) cluster.pause("n" + n, 15_000 * MS);
            cluster.run(14_000 * MS);
            kill(cluster, zone(2));
            awaitService(cluster);
        }
    }

    @Test
    void theZonesRollInThreeStepsWithNothingCopied() {
        try (TestCluster cluster = cluster(1)) {
            List<String> before = placement(cluster);
            for (int zone = 0; zone < 3; zone++) {
                String name = "zone z" + zone;
                cluster.await(name, () -> whyNotStop(cluster, name).isEmpty());
                assertTrue(cluster.command(AdminCommand.MAINTENANCE, "90000 " + name)
                        .ok());
                stop(cluster, zone(zone));
                assertTrue(whyNotStop(cluster, "zone z" + (zone + 1) % 3).contains("too few members"));
                for (int second = 0; second < 60; second++) {
                    cluster.run(1000 * MS);
                    assertTrue(isEveryGroupLed(cluster));
                }
                start(cluster, zone(zone));
            }
            cluster.awaitSettled(NODES);
            assertEquals(before, placement(cluster));
        }
    }

    @Test
    void aNodeThatDiedAMomentAgoMakesItsPartnersUnsafeToStop() {
        try (TestCluster cluster = cluster(1)) {
            String asked = cluster.coordinator();
            int other = Integer.parseInt(asked.substring(1)) % 3 + 1;
            kill(cluster, zone(other % 3));
            List<String> answers = new ArrayList<>();
            for (ServerNode node : cluster.nodes()) node.askIfSafeToStop(null, answers::add);
            cluster.await("answers", () -> answers.size() == 4);
            for (String answer : answers) assertTrue(answer.contains("too few members"), answer);
            cluster.node(asked).askIfSafeToStop(new NodeSelector("zone", "z" + other % 3), answers::add);
            cluster.await("an answer", () -> answers.size() == 5);
            assertEquals("", answers.getLast());
        }
    }

    @Test
    void repairBeginsWhenTheMaintenanceRunsOutThoughTheCoordinatorChanges() {
        try (TestCluster cluster = cluster(1)) {
            String victim = cluster.coordinator();
            int id = cluster.node(victim).id();
            assertTrue(cluster.command(AdminCommand.MAINTENANCE, "200000 node " + victim)
                    .ok());
            cluster.run(70_000 * MS);
            cluster.kill(victim);
            cluster.run(125_000 * MS);
            ClusterStatus status = cluster.status();
            assertTrue(
                    status.notices().toString().contains("For maintenance, the repair of node " + id),
                    status.notices().toString());
            assertEquals(
                    3,
                    map(cluster).shards().stream()
                            .filter(shard -> shard.isOn(id))
                            .count());
            cluster.run(25_000 * MS);
            assertEquals(
                    List.of(),
                    map(cluster).shards().stream()
                            .filter(shard -> shard.isOn(id))
                            .map(ShardEntry::id)
                            .toList());
        }
    }

    @Test
    void aLabelThatNoNodeHasIsRefused() {
        try (TestCluster cluster = cluster(1)) {
            for (String nodes : List.of("zone z9", "rack", "node 77", "region z1", "")) {
                assertFalse(cluster.command(AdminCommand.SAFE_TO_STOP, nodes).ok(), nodes);
                assertFalse(
                        cluster.command(AdminCommand.MAINTENANCE, "1000 " + nodes)
                                .ok(),
                        nodes);
            }
            assertFalse(cluster.command(AdminCommand.MAINTENANCE, "").ok());
        }
    }

    @Test
    void aNodeIsUnhealthyWhileItsGroupCannotGoOnByItself() {
        try (TestCluster cluster = cluster(1)) {
            kill(cluster, 1, 4, 2, 5);
            start(cluster, 2, 5);
            cluster.run(10_000 * MS);
            assertTrue(cluster.node("n3").health().healthy());
            cluster.run(25_000 * MS);
            assertFalse(cluster.node("n3").health().healthy());
            start(cluster, 1, 4);
            cluster.awaitSettled(NODES);
            assertTrue(cluster.node("n3").health().healthy());
        }
    }
}
