package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.StillLoop;
import io.driftwood.raft.MemberStatus;
import io.driftwood.storage.DiskPart;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.MemoryDisk;
import io.driftwood.storage.StorageSettings;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RemovalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes of three loops: the main one, one for the even shards, and one for the odd. */
class LoopsTest {
    private final TestCluster cluster = new TestCluster(3);

    @BeforeEach
    void start() {
        cluster.loops = new LoopCounts(3, 2);
        cluster.recordsStarts = true;
        startAll();
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void eachShardIsInOneLogAndEachLoopLeadsOne() {
        assertEquals(List.of(List.of(0), List.of(2, 4, 6), List.of(1, 3, 5)), groupsByLog("n1"));
        cluster.run(10_000 * MS);
        for (ServerNode node : cluster.nodes()) {
            assertEquals(
                    List.of(1, 2),
                    node.members().stream()
                            .filter(member -> member.group() != 0 && member.role() == MemberStatus.Role.LEADER)
                            .map(member -> node.loopOf(member.group()))
                            .toList());
        }
    }

    @Test
    void aWholeClusterRestartsWithFewerLoopsAndThenWithMore() {
        for (int loops : new int[] {1, 6}) {
            collect();
            long applied = member("n1", 1).appliedIndex();
            TestCluster.SEEDS.forEach(cluster::kill);
            cluster.loops = LoopCounts.of(loops);
            startAll();
            assertTrue(member("n1", 1).appliedIndex() > applied);
            assertTrue(groupsByLog("n1").get(2).containsAll(List.of(1, 3, 5)));
        }
        cluster.await(
                "a shard for each new loop", () -> groupsByLog("n1").stream().noneMatch(List::isEmpty));
    }

    @Test
    void aMissingLogIsALostDiskForItsShardsAndNoOthers() {
        cluster.kill("n3");
        collect();
        cluster.destroy("n1");
        cluster.kill("n2");
        cluster.files("n2").keySet().removeIf(file -> DiskPart.numberOf(file) == 1);
        cluster.start("n2");
        cluster.start("n3");
        cluster.run(5000 * MS);

        TestCluster.Answer answer = cluster.ask("n2", Link.Role.OPERATOR, AdminCommand.RECOVER, "gone 1");
        assertEquals(
                List.of(2, 4, 6),
                RemovalPlan.read(Reader.of(answer.bytes())).steps().stream()
                        .filter(step -> step.action() == RemovalPlan.Action.SALVAGE)
                        .map(RemovalPlan.Step::group)
                        .toList());
    }

    @Test
    void aLogThatComesBackDoesNotDisplaceTheCopiesThatReplacedIt() {
        cluster.kill("n2");
        Map<String, byte[]> away = takeOut("n2", 2);
        cluster.loops = LoopCounts.ONE;
        cluster.start("n2");
        cluster.awaitSettled(3);
        collect();
        long applied = member("n2", 1).appliedIndex();

        cluster.kill("n2");
        cluster.files("n2").putAll(away);
        cluster.start("n2");
        cluster.run(0);
        assertTrue(member("n2", 1).lastIndex() >= applied);
        cluster.awaitSettled(3);
        assertEquals(List.of(List.of(0, 1, 3, 5), List.of(2, 4, 6), List.of()), groupsByLog("n2"));
    }

    @Test
    void aLogFromBeforeASalvageIsSetAside() {
        cluster.kill("n2");
        Map<String, byte[]> former = takeOut("n2", 1);
        cluster.start("n2");
        cluster.awaitSettled(3);
        assertEquals(Map.of(), cluster.salvageWithout());
        cluster.awaitSettled(3);

        cluster.kill("n2");
        takeOut("n2", 1);
        cluster.files("n2").putAll(former);
        cluster.start("n2");
        cluster.run(0);
        assertEquals(0, member("n2", 2).lastIndex());
        assertNotNull(cluster.node("n2").logs().get(1).quarantine().of(2));
        cluster.awaitSettled(3);

        cluster.kill("n2");
        cluster.start("n2");
        cluster.run(0);
        assertTrue(member("n2", 2).whole());
    }

    @Test
    void everyLogOfACopyIsMarkedAsOldBeforeTheCopyIsAccepted() {
        cluster.kill("n2");
        cluster.knownCopies.add("n2");
        cluster.start("n2");
        TestCluster.Added slow = cluster.process("n2").otherLoops.getFirst();
        slow.stall(true);
        cluster.run(2000 * MS);
        assertTrue(member("n2", 1).caughtUp());
        assertEquals(Set.of("n2"), cluster.knownCopies);

        cluster.cut("n2", "n1");
        cluster.cut("n2", "n3");
        slow.stall(false);
        cluster.await("accepted", cluster.knownCopies::isEmpty);
        assertFalse(member("n2", 2).whole());
    }

    @Test
    void aBackupWithOneLogFromAnEarlierRunIsRefused() {
        cluster.kill("n2");
        Map<String, byte[]> earlier = takeOut("n2", 1);
        cluster.start("n2");
        cluster.awaitSettled(3);
        TestCluster.SEEDS.forEach(cluster::kill);
        assertEquals(TestCluster.NAME, backup().name());

        takeOut("n2", 1);
        cluster.files("n2").putAll(earlier);
        String why = String.valueOf(
                assertThrows(IllegalArgumentException.class, this::backup).getMessage());
        assertTrue(why.contains("mixed"), why);
    }

    @Test
    void aStalledLoopLosesItsLeadershipsAndIsReportedWhileTheOthersGoOn() {
        String node = cluster.addressOf(member("n1", 2).leader());
        String other = node.equals("n1") ? "n2" : "n1";
        long oddTerm = member(node, 1).term();
        TestCluster.Added even = cluster.process(node).otherLoops.getFirst();
        even.stall(true);
        cluster.run(4000 * MS);
        assertNotEquals(cluster.node(node).id(), member(other, 2).leader());
        assertFalse(cluster.node(node).health().healthy());
        String problems = cluster.status().problems().toString();
        assertTrue(problems.contains("has a loop that has stopped running"), problems);
        long applied = member(node, 1).appliedIndex();
        collect();
        assertTrue(member(node, 1).appliedIndex() > applied);
        assertEquals(oddTerm, member(node, 1).term());

        even.stall(false);
        cluster.awaitSettled(3);
        assertTrue(cluster.node(node).health().healthy());
    }

    private void startAll() {
        TestCluster.SEEDS.forEach(cluster::start);
        cluster.awaitSettled(3);
    }

    /** A cycle adds entries to every shard's log. */
    private void collect() {
        cluster.run(1000 * MS);
        cluster.command(AdminCommand.COLLECT, "");
        cluster.run(500 * MS);
    }

    private Map<String, byte[]> takeOut(String address, int log) {
        Map<String, byte[]> taken = new TreeMap<>(cluster.files(address));
        taken.keySet().removeIf(file -> DiskPart.numberOf(file) != log);
        cluster.files(address).keySet().removeAll(taken.keySet());
        return taken;
    }

    private Backup backup() {
        Loop still = new StillLoop(cluster.random);
        List<DirectoryCopy> copies = new ArrayList<>();
        for (String address : TestCluster.SEEDS) {
            var disk = new MemoryDisk(still);
            disk.files().putAll(cluster.files(address));
            copies.add(DirectoryCopy.read(address, disk, still, StorageSettings.SMALL));
        }
        return new Backup(copies, Set.of());
    }

    private List<List<Integer>> groupsByLog(String address) {
        return cluster.node(address).logs().stream()
                .map(log -> log.groups().stream().map(GroupLog::id).toList())
                .toList();
    }

    private MemberStatus member(String address, int group) {
        return Objects.requireNonNull(cluster.node(address).member(group));
    }
}
