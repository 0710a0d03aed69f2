package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.MemberStatus;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.ClusterStatus.NodeState;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RemovalPlan;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R8. What operators and the planner do with a shard while a copy that a forced recovery left out is kept. */
class LeftOutCopiesTest {
    private static final List<String> NODES =
            IntStream.rangeClosed(1, 9).mapToObj(n -> "n" + n).toList();

    private final TestCluster cluster = TestCluster.of(NODES.size());
    private final ClusterMap first = cluster.node("n1").map();
    private final int shard = first.shards().stream()
            .filter(each -> Arrays.stream(each.nodes()).noneMatch(first.directoryGroup()::isOn))
            .findFirst()
            .orElseThrow()
            .id();
    private final List<String> founders = placed();
    private final List<String> keepers = founders.subList(0, 2);

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void noMemberIsPlacedBesideOne() {
        leaveOut();
        for (String node : placed()) {
            cluster.kill(node);
            cluster.start(node);
            for (int second = 0; second < 10; second++) {
                cluster.run(1000 * MS);
                assertTrue(placed().stream().noneMatch(keepers::contains), placed()::toString);
            }
        }
        assertEquals(3, member(placed().getFirst()).voters().size());
        keepers.forEach(this::assertKept);
    }

    @Test
    void thePlanToRemoveItsNodeSaysWhatThatGivesUp() {
        leaveOut();
        cluster.kill(keepers.getFirst());
        cluster.run(5000 * MS);
        RemovalPlan plan =
                RemovalPlan.read(Reader.of(recover("gone " + keepers.getFirst()).bytes()));
        assertTrue(
                plan.steps().stream()
                        .anyMatch(step -> step.group() == shard && step.text().contains("CONFIRMED WRITES")),
                plan::toString);
    }

    @Test
    void itsNodeIsNeverDrainedNorForgottenUnasked() {
        leaveOut();
        String keeper = keepers.getFirst();
        String draining = cluster.command(AdminCommand.DRAIN, keeper).text();
        cluster.run(10_000 * MS);
        cluster.kill(keeper);
        cluster.run(10_000 * MS);
        assertTrue(cluster.status().nodes().stream().noneMatch(node -> node.state() == NodeState.DRAINED));
        assertTrue(draining.contains("CONFIRMED WRITES"), draining);
        TestCluster.Answer answer = cluster.command(AdminCommand.FORGET, keeper);
        assertTrue(!answer.ok() && answer.text().contains("CONFIRMED WRITES"), answer.text());
        assertTrue(cluster.command(AdminCommand.FORGET, keeper + " force").ok());
    }

    @Test
    void statusDoesNotSayThatCyclesGoOn() {
        leaveOut();
        String problems = cluster.status().problems().toString();
        assertFalse(problems.contains("Cycles are going on") || problems.contains("A cycle has begun"), problems);
    }

    @Test
    void aNewCoordinatorDoesNotForgetItsNodeBeforeThatCouldReport() {
        leaveOut();
        String keeper = keepers.getFirst();
        assertTrue(cluster.command(AdminCommand.DRAIN, keeper).ok());
        cluster.run(20_000 * MS);
        String old = cluster.coordinator();
        NODES.stream().filter(node -> !node.equals(keeper)).forEach(node -> cluster.cut(node, keeper));
        cluster.kill(old);
        cluster.await("a new coordinator", () -> !old.equals(cluster.coordinator()));
        cluster.run(500 * MS);
        TestCluster.Answer answer = cluster.command(AdminCommand.FORGET, keeper + " force");
        assertTrue(!answer.ok() && answer.text().contains(AdminCommand.TOO_SOON), answer.text());
    }

    /** It has nothing that the shard lacks, and can learn that from any member. */
    @Test
    void aCopyThatCannotReachTheLeaderHoldsUpNoCycle() {
        String behind = founders.getLast();
        cluster.kill(behind);
        cluster.run(1000 * MS);
        write(4);
        cluster.kill(founders.getFirst());
        cluster.start(founders.getFirst());
        cluster.run(5000 * MS);
        for (var each : cluster.status().shards())
            if (each.leader() == 0) assertTrue(recover(each.id() + " force").ok());
        cluster.run(10_000 * MS);
        assertLed(1);

        cluster.cut(behind, cluster.addressOf(member(placed().getFirst()).leader()));
        cluster.start(behind);
        cluster.run(5000 * MS);
        long full = cluster.status().fullCycles();
        write(10);
        assertTrue(cluster.status().fullCycles() > full, cluster.status().problems()::toString);
    }

    @Test
    void aShardIsForcedOnAgainWithoutThem() {
        leaveOut();
        ShardEntry directory = cluster.node(cluster.coordinator()).map().directoryGroup();
        List<String> gone = placed().stream()
                .sorted(Comparator.comparing(
                        node -> directory.isOn(cluster.node(node).id())))
                .limit(2)
                .toList();
        gone.forEach(cluster::kill);
        cluster.run(5000 * MS);
        assertTrue(recover("gone " + String.join(",", gone) + " force " + shard).ok());
        cluster.run(10_000 * MS);
        assertLed(2);
        keepers.forEach(this::assertKept);
    }

    @Test
    void oneCommandGoesBackToThemAndTheForcedPastIsKeptInTurn() {
        leaveOut();
        long lastIndex = member(keepers.getFirst()).lastIndex();
        List<String> forced = placed();
        forced.forEach(cluster::kill);
        cluster.run(5000 * MS);
        assertFalse(recover("give-up force " + shard).ok());
        TestCluster.Answer answer = recover(shard + " force");
        assertTrue(answer.ok() && !answer.text().contains("DELETED"), answer.text());
        assertTrue(answer.text().contains("the past which an earlier forced recovery left out"), answer.text());
        for (int repeat = 0; repeat < 40; repeat++) {
            cluster.run(50 * MS);
            assertFalse(recover(shard + " force").ok());
        }
        cluster.run(5000 * MS);
        assertLed(2);
        String loss = member(keepers.getFirst()).loss();
        assertTrue(loss.contains("from entry " + lastIndex + " "), loss);

        forced.forEach(cluster::start);
        cluster.run(5000 * MS);
        forced.forEach(this::assertKept);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLatestDiskOutlastsARecoveryFromSnapshots(boolean isBackFirst) {
        String latest = founders.getFirst();
        Map<String, byte[]> latestDisk = goBackToSnapshots(latest);
        cluster.kill(latest);
        if (isBackFirst) {
            startOn(latest, latestDisk);
            cluster.run(5000 * MS);
            TestCluster.Answer answer = recover(shard + " force");
            assertTrue(!answer.ok() && answer.text().contains("TWO PASTS"), answer.text());
            cluster.kill(latest);
        }
        cluster.run(5000 * MS);
        assertTrue(recover(shard + " force").ok());
        cluster.run(5000 * MS);
        startOn(latest, latestDisk);
        cluster.run(10_000 * MS);
        assertLed(1);
        assertKept(latest);
    }

    /** The order names its node, which then starts on another disk. */
    @Test
    void aRecoveryThatWouldReplaceOneCanBeOrderedAgainWithoutIt() {
        String latest = founders.getFirst();
        Map<String, byte[]> latestDisk = goBackToSnapshots(latest);
        assertTrue(recover(shard + " force").ok());
        cluster.kill(latest);
        cluster.run(1000 * MS);
        startOn(latest, latestDisk);
        cluster.run(10_000 * MS);
        assertKept(latest);
        TestCluster.Answer answer = recover(shard + " force");
        assertTrue(answer.ok(), answer.text());
        cluster.run(10_000 * MS);
        assertLed(2);
        assertKept(latest);
    }

    /** The shard is forced on from a member that has missed some entries. Then the two that have them return. */
    private void leaveOut() {
        cluster.kill(founders.getLast());
        cluster.run(1000 * MS);
        write(4); // Within the grace period, or the third would be replaced.
        keepers.forEach(cluster::kill);
        cluster.start(founders.getLast());
        cluster.run(5000 * MS);
        assertTrue(recover(shard + " force").ok());
        cluster.run(5000 * MS);
        keepers.forEach(cluster::start);
        cluster.run(5000 * MS);
        keepers.forEach(this::assertKept);
    }

    /** The snapshots elect a leader before they hear a witness, so theirs is the later term. Returns the node's latest disk. */
    private Map<String, byte[]> goBackToSnapshots(String latest) {
        Map<String, Map<String, byte[]>> snapshots = new TreeMap<>();
        founders.forEach(node -> snapshots.put(node, copyOfDisk(node)));
        write(10);
        NODES.forEach(cluster::kill);
        Map<String, byte[]> latestDisk = copyOfDisk(latest);
        snapshots.forEach(this::startOn);
        cluster.run(5000 * MS);
        NODES.stream().filter(node -> !founders.contains(node)).forEach(cluster::start);
        cluster.run(5000 * MS);
        return latestDisk;
    }

    private void write(int cycles) {
        for (int cycle = 0; cycle < cycles; cycle++) {
            cluster.command(AdminCommand.COLLECT, "");
            cluster.run(300 * MS);
        }
    }

    private Map<String, byte[]> copyOfDisk(String node) {
        Map<String, byte[]> files = new TreeMap<>();
        cluster.files(node).forEach((name, bytes) -> files.put(name, bytes.clone()));
        return files;
    }

    private void startOn(String node, Map<String, byte[]> disk) {
        cluster.files(node).clear();
        disk.forEach((name, bytes) -> cluster.files(node).put(name, bytes.clone()));
        cluster.start(node);
    }

    private TestCluster.Answer recover(String arguments) {
        return cluster.command(AdminCommand.RECOVER, arguments);
    }

    private List<String> placed() {
        ClusterMap map = cluster.node(cluster.coordinator()).map();
        return Arrays.stream(requireNonNull(map.shard(shard)).nodes())
                .mapToObj(node -> requireNonNull(map.node(node)).address())
                .toList();
    }

    private MemberStatus member(String node) {
        return requireNonNull(cluster.node(node).member(shard), "its copy is deleted");
    }

    private void assertKept(String node) {
        assertTrue(member(node).isLeftOut(), member(node)::toString);
    }

    private void assertLed(int epoch) {
        MemberStatus member = member(placed().getFirst());
        assertEquals(epoch, member.epoch(), member::toString);
        assertNotEquals(0, member.leader(), member::toString);
    }
}
