package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.GcCommand;
import io.driftwood.platform.Link.Role;
import io.driftwood.raft.MemberStatus;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RemovalPlan;
import io.driftwood.wire.RemovalPlan.Step;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A directory that is forced on loses no shard, whichever maps were lost and however late a forced one arrives. */
class ForcedDirectoryTest {
    private static RemovalPlan plan(TestCluster cluster, String fallback, String arguments) {
        String asked =
                cluster.nodes().stream().anyMatch(node -> node.status() != null) ? cluster.coordinator() : fallback;
        TestCluster.Answer answer = cluster.ask(asked, Role.OPERATOR, AdminCommand.RECOVER, "gone " + arguments);
        assertTrue(answer.ok(), answer.text());
        return RemovalPlan.read(Reader.of(answer.bytes()));
    }

    private static void restart(TestCluster cluster, String address) {
        cluster.kill(address);
        cluster.start(address);
    }

    private static void cycles(TestCluster cluster, int count) {
        for (int i = 0; i < count; i++) {
            cluster.command(AdminCommand.COLLECT, "");
            cluster.run(200 * MS);
        }
    }

    private static Set<Integer> openShards(ClusterMap map) {
        Set<Integer> open = new TreeSet<>();
        for (var shard : map.shards()) if (shard.open()) open.add(shard.id());
        return open;
    }

    /** The shards of which some node has any data. */
    private static Set<Integer> storedShards(TestCluster cluster) {
        Set<Integer> stored = new TreeSet<>();
        for (ServerNode node : cluster.nodes()) {
            for (MemberStatus member : node.members()) if (member.lastIndex() > 0) stored.add(member.group());
            stored.addAll(node.storage().quarantine().groups());
        }
        return stored;
    }

    /** Has node 9 take the command, and lose its network while it waits for the node that is gone. */
    private static void interruptARecovery(TestCluster cluster) {
        Writer command = new Writer()
                .begin(MessageType.ASK, 0)
                .i64(1)
                .string(AdminCommand.RECOVER.word())
                .string("gone 3 force");
        String asked = cluster.addressOf(9);
        cluster.send(asked, Role.OPERATOR, command);
        cluster.run(300 * MS);
        for (int n = 1; n <= 12; n++) cluster.cut(asked, "n" + n);
        cluster.run(1000 * MS);
    }

    private static Set<Integer> grow(TestCluster cluster, int nodesUp) {
        for (int n = 10; n <= 12; n++) cluster.start("n" + n);
        cluster.awaitSettled(nodesUp);
        return openShards(cluster.node(cluster.coordinator()).map());
    }

    /** docs/operations.md: "It can be interrupted and repeated at any point, and forces no group twice." */
    @Test
    void aRepeatedRecoveryIsNotUndoneByTheOneThatWasInterrupted() {
        try (TestCluster cluster = TestCluster.of(9)) {
            cluster.destroy("n3");
            restart(cluster, "n1");
            restart(cluster, "n2");
            cluster.run(5000 * MS);
            interruptARecovery(cluster);
            plan(cluster, "n1", "3 force");
            cluster.status();
            cluster.await("done", () -> plan(cluster, "n1", "3 force").steps().isEmpty());
            Set<Integer> opened = grow(cluster, 10);

            cluster.heal();
            cluster.run(10_000 * MS);
            Set<Integer> told = openShards(cluster.node("n1").map());
            assertTrue(told.containsAll(opened), opened + " were open, and programs are told of " + told);
            restart(cluster, cluster.coordinator());
            cluster.run(10_000 * MS);
            Set<Integer> kept = openShards(cluster.node(cluster.coordinator()).map());
            assertTrue(kept.containsAll(opened), opened + " were open, and the next coordinator has " + kept);
        }
    }

    @Test
    void aRecoveryThatWasInterruptedAndThenNotNeededDeletesNothing() {
        try (TestCluster cluster = TestCluster.of(9)) {
            cluster.kill("n3");
            restart(cluster, "n1");
            restart(cluster, "n2");
            cluster.run(5000 * MS);
            interruptARecovery(cluster);
            cluster.start("n3"); // It could be mended after all.
            assertEquals(0, cluster.awaitSettled(8).directory().epoch());
            Set<Integer> lost = grow(cluster, 11);

            cluster.heal();
            cluster.run(10_000 * MS);
            lost.removeAll(storedShards(cluster));
            assertEquals(Set.of(), lost, "open shards of which no node has a copy any more");
        }
    }

    /** docs/operations.md, of a directory that has lost its majority: "recover it. No object is lost". */
    @Test
    void forcingTheDirectoryDeletesNoShard() {
        try (TestCluster cluster = TestCluster.of(3)) {
            cluster.kill("n3");
            for (int n = 4; n <= 9; n++) cluster.start("n" + n);
            cluster.awaitSettled(8);
            Set<Integer> lost = openShards(cluster.node("n1").map());

            // The power fails, and two machines don't survive it. The first to be back is the one that was away.
            for (int n : List.of(4, 5, 6, 7, 8, 9)) cluster.kill("n" + n);
            cluster.destroy("n1");
            cluster.destroy("n2");
            cluster.start("n3");
            cluster.start("spare");
            cluster.run(5000 * MS);
            TestCluster.Answer answer = cluster.ask("n3", Role.OPERATOR, AdminCommand.RECOVER, "0 force");
            assertTrue(!answer.ok() || answer.text().contains("No object is lost"), answer.text());
            cluster.run(5000 * MS);
            for (int n = 4; n <= 9; n++) cluster.start("n" + n);
            cluster.run(10_000 * MS);
            lost.removeAll(storedShards(cluster));
            assertEquals(Set.of(), lost, "open shards of which no node has a copy any more");
        }
    }

    private static void forceFromAnOldMap(TestCluster cluster) {
        for (ServerNode node : cluster.nodes()) cluster.kill(cluster.addressOf(node.id()));
        cluster.start("n3");
        cluster.start("spare");
        cluster.run(5000 * MS);
        TestCluster.Answer answer = cluster.ask("n3", Role.OPERATOR, AdminCommand.RECOVER, "0 force");
        assertTrue(answer.ok(), answer.text());
        cluster.run(5000 * MS);
    }

    @Test
    void shardsThatTurnUpAreListedAgainAndCyclesWaitForTheOperator() {
        try (TestCluster cluster = TestCluster.of(3)) {
            cluster.kill("n3");
            for (int n = 4; n <= 9; n++) cluster.start("n" + n);
            cluster.awaitSettled(8);
            Set<Integer> opened = openShards(cluster.node("n1").map());
            forceFromAnOldMap(cluster);
            long begun = cluster.status().cycle().cycle();
            cycles(cluster, 20);
            assertEquals(
                    begun, cluster.status().cycle().cycle(), "a cycle would free what only missing shards lead to");
            assertTrue(cluster.status().problems().toString().contains("recover --all-started"));

            // They restart on their way back, and must keep the ids by which their groups know them.
            for (int n = 4; n <= 9; n++) cluster.start("n" + n);
            cluster.run(20 * MS);
            for (int n = 4; n <= 9; n++) restart(cluster, "n" + n);
            for (int n = 1; n <= 2; n++) cluster.start("n" + n);
            cluster.awaitSettled(10);
            assertTrue(openShards(cluster.node("n1").map()).containsAll(opened));
            assertTrue(
                    cluster.command(AdminCommand.RECOVER, "all-started").text().contains("Nothing has been done"));
            assertEquals(begun, cluster.status().cycle().cycle());

            long full = cluster.status().fullCycles();
            assertTrue(
                    cluster.command(AdminCommand.RECOVER, "all-started force").ok());
            cycles(cluster, 5);
            assertTrue(cluster.status().fullCycles() > full);
            assertEquals(List.of(), cluster.awaitSettled(10).problems());
        }
    }

    /** Otherwise its next forced recovery would repeat an epoch, and so its generations (H2). */
    @Test
    void aShardKeepsTheEpochThatALostMapGaveIt() {
        try (TestCluster cluster = TestCluster.of(9)) {
            cluster.kill("n3");
            for (int node : List.of(8, 9)) cluster.destroy(cluster.addressOf(node));
            cluster.run(3000 * MS);
            cluster.await("done", () -> plan(cluster, "n1", "8,9").steps().size() == 3);
            List<Integer> forced =
                    plan(cluster, "n1", "8,9").steps().stream().map(Step::group).toList();
            for (int shard : forced) plan(cluster, "n1", "8,9 force " + shard);
            cluster.awaitSettled(6);
            List<String> others = cluster.nodes().stream()
                    .map(node -> cluster.addressOf(node.id()))
                    .toList();

            forceFromAnOldMap(cluster);
            others.forEach(cluster::start);
            cluster.run(20_000 * MS);
            ClusterMap map = cluster.node(cluster.coordinator()).map();
            for (int shard : forced)
                assertEquals(1, Objects.requireNonNull(map.shard(shard)).epoch());
        }
    }

    /** The first is taken by a survivor, which is cut off before anybody hears of it. Its author has the higher id. */
    @Test
    void aForcedMapIsVoidOnceAnotherHasBeenAdopted() {
        try (TestCluster cluster = TestCluster.of(9)) {
            cluster.destroy("n3");
            for (String address : List.of("n1", "n2", "n4", "n5")) restart(cluster, address);
            cluster.run(5000 * MS);
            List<String> isolated = new ArrayList<>();
            cluster.tap = _ -> {
                for (ServerNode node : cluster.nodes()) {
                    if (!isolated.isEmpty() || node.map().directoryGroup().epoch() == 0) continue;
                    isolated.add(cluster.addressOf(node.id()));
                    for (int n = 1; n <= 12; n++) cluster.cut(isolated.getFirst(), "n" + n);
                }
            };
            cluster.ask(cluster.addressOf(9), Role.OPERATOR, AdminCommand.RECOVER, "0 force");
            cluster.run(3000 * MS);
            String other = isolated.getFirst().equals("n1") ? "n2" : "n1";
            assertTrue(cluster.ask(other, Role.OPERATOR, AdminCommand.RECOVER, "0 force")
                    .ok());
            cluster.status();
            for (int n = 10; n <= 12; n++) cluster.start("n" + n);
            cluster.run(10_000 * MS);

            cluster.heal();
            cluster.run(10_000 * MS);
            for (ServerNode node : cluster.nodes())
                assertEquals(12, node.map().nodes().size());
        }
    }

    /** With no log left, the map may begin on a node that had no id until then. */
    @Test
    void aNewNodeCanBeginTheDirectory() {
        try (TestCluster cluster = TestCluster.of(6)) {
            String left = cluster.addressOf(6);
            for (int node = 1; node <= 5; node++) cluster.destroy(cluster.addressOf(node));
            cluster.start("spare", List.of(left, "n1", "n2"));
            cluster.run(5000 * MS);
            assertTrue(cluster.ask(left, Role.OPERATOR, AdminCommand.RECOVER, "0 force")
                    .ok());
            assertEquals(1, cluster.status().directory().epoch());
        }
    }

    /** The survivor was only a former member, so the old directory needs nothing of it, and recovers while the two can't meet. */
    @Test
    void aForcedDirectoryAndTheOldOneDoNotBothGoOn() {
        try (TestCluster cluster = TestCluster.of(3)) {
            cluster.kill("n3");
            for (int n = 4; n <= 6; n++) cluster.start("n" + n);
            cluster.awaitSettled(5);
            Set<Integer> opened = openShards(cluster.node("n1").map());
            forceFromAnOldMap(cluster);
            for (int n : List.of(1, 2, 4, 5, 6)) {
                for (String other : List.of("n3", "spare")) cluster.cut("n" + n, other);
                cluster.start("n" + n);
            }
            cluster.run(10_000 * MS);

            cluster.heal();
            cluster.run(10_000 * MS);
            for (ServerNode node : cluster.nodes()) {
                assertEquals(1, node.map().directoryGroup().epoch());
                assertEquals(opened, openShards(node.map()));
            }
        }
    }

    @Test
    void cyclesGoOnByThemselvesIfNoEntryCanHaveBeenLost() {
        try (TestCluster cluster = TestCluster.of(6)) {
            cluster.destroy("n3");
            for (String address : List.of("n1", "n2")) restart(cluster, address);
            cluster.run(5000 * MS);
            assertTrue(cluster.ask("n1", Role.OPERATOR, AdminCommand.RECOVER, "0 force")
                    .ok());
            cluster.status();
            cluster.await("done", () -> plan(cluster, "n1", "3 force").steps().isEmpty());
            long full = cluster.status().fullCycles();
            cycles(cluster, 20);
            assertTrue(cluster.status().fullCycles() > full);
        }
    }

    /** As if the directory had lost more entries than it allows for. */
    @Test
    void cycleNumbersPassAnyThatAShardHasSeen() {
        try (TestCluster cluster = TestCluster.of(3)) {
            long seen = 1L << 30;
            String home = cluster.addressOf(cluster.status().shards().getFirst().leader());
            var start = new GcCommand.BarrierOn(seen, OutageBoundary.NONE, new int[] {1, 2, 3});
            Objects.requireNonNull(cluster.node(home).shard(1))
                    .gcCommandHandler()
                    .command(start, 0, _ -> {});
            cycles(cluster, 30);
            assertTrue(cluster.status().lastFullCycle() > seen);
        }
    }
}
