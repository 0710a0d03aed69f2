package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.status.StatusFormat;
import io.driftwood.platform.Link.Role;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ClusterStatus.NodeState;
import io.driftwood.wire.Reader;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperationsTest {
    private static long held(ClusterStatus status, int node) {
        return status.shards().stream()
                .filter(shard -> Arrays.stream(shard.nodes()).anyMatch(member -> member == node))
                .count();
    }

    private static void force(TestCluster cluster, int shard) {
        TestCluster.Answer answer = cluster.command(AdminCommand.RECOVER, shard + " force");
        assertTrue(answer.ok(), () -> answer.text() + cluster.status().problems());
    }

    @Test
    void aDeadNodeIsReplacedAndTakesItsShareOnReturning() {
        try (TestCluster cluster = TestCluster.of(6)) {
            String victim = cluster.coordinator();
            int id = cluster.node(victim).id();
            cluster.kill(victim);
            cluster.run(2500 * MS);
            assertEquals(3, held(cluster.status(), id), "not before the grace period");
            assertTrue(cluster.status().problems().toString().contains("2 of 3 copies"));
            ClusterStatus status = cluster.awaitSettled(5);
            assertEquals(0, held(status, id));
            assertEquals(5, status.directory().nodes().length);

            cluster.start(victim);
            status = cluster.awaitSettled(6);
            assertEquals(3, held(status, id));
            assertEquals(List.of(), status.problems());
        }
    }

    /** It used to be taken for growth, and the heap then outgrew the nodes that were really there. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 7})
    void aNodeThatJoinsAsAnotherDiesIsKeptToTakeItsPlace(int nodes) {
        try (TestCluster cluster = TestCluster.of(nodes)) {
            List<ClusterStatus.Group> before = cluster.status().shards();
            String victim = cluster.coordinator().equals("n3") ? "n2" : "n3";
            int id = cluster.node(victim).id();
            cluster.destroy(victim);
            cluster.start("spare");
            cluster.run(2500 * MS);
            assertEquals(0, held(cluster.status(), cluster.node("spare").id()), "not before the grace period");
            cluster.run(2500 * MS);
            ClusterStatus after = cluster.awaitSettled(nodes);
            assertEquals(before.size(), after.shards().size());
            assertEquals(0, held(after, id));
        }
    }

    @Test
    void aNodeIsDrainedStoppedAndForgotten() {
        try (TestCluster cluster = TestCluster.of(4)) {
            assertFalse(cluster.ask(cluster.coordinator(), Role.PROGRAM, AdminCommand.DRAIN, "n1")
                    .ok());
            assertTrue(cluster.command(AdminCommand.DRAIN, "n1").ok());
            assertFalse(cluster.command(AdminCommand.DRAIN, "2").ok(), "that would leave two nodes");
            cluster.await("drained", () -> cluster.status().nodes().getFirst().state() == NodeState.DRAINED);
            cluster.await("empty", () -> cluster.node("n1").members().isEmpty());
            cluster.destroy("n1");
            cluster.awaitSettled(3);
            assertTrue(cluster.command(AdminCommand.FORGET, "1").ok());
            assertEquals(3, cluster.awaitSettled(3).nodes().size());
        }
    }

    @Test
    void aThirdCopyMattersMoreThanADrain() {
        try (TestCluster cluster = TestCluster.of(4)) {
            assertTrue(cluster.command(AdminCommand.DRAIN, "n4").ok());
            cluster.await("empty", () -> cluster.node("n4").members().isEmpty());
            cluster.destroy("n1");
            cluster.await(
                    "refilled",
                    () -> held(cluster.status(), 4) == 4 && cluster.status().settled());
            assertTrue(cluster.status().problems().toString().contains("No other node has room"));
        }
    }

    @Test
    void aGracefulStopLeavesNothingLeaderless() {
        try (TestCluster cluster = TestCluster.of(3)) {
            ServerNode node = cluster.node(cluster.coordinator());
            boolean[] done = {false};
            node.stopGracefully(() -> done[0] = true);
            cluster.await("handed over", () -> done[0]);
            assertTrue(node.members().stream().allMatch(member -> member.leader() != node.id()));
        }
    }

    @Test
    void aShardThatHasLostItsMajorityWaitsForAnOperator() {
        for (int lost = 2; lost <= 3; lost++) {
            try (TestCluster cluster = TestCluster.of(12)) {
                ClusterStatus before = cluster.status();
                int[] directory = before.directory().nodes();
                ClusterStatus.Group shard = before.shards().stream()
                        .filter(group -> Arrays.stream(group.nodes())
                                        .filter(node -> Arrays.stream(directory).anyMatch(other -> other == node))
                                        .count()
                                <= 2)
                        .findFirst()
                        .orElseThrow();
                assertFalse(
                        cluster.command(AdminCommand.RECOVER, shard.id() + " force")
                                .ok(),
                        "it has a leader");
                for (int i = 0; i < lost; i++) cluster.destroy(cluster.addressOf(shard.nodes()[i]));
                cluster.run(40_000 * MS);
                assertTrue(cluster.status()
                        .problems()
                        .toString()
                        .contains("can't tell whether shard " + shard.id() + " has a leader"));
                String dryRun =
                        cluster.command(AdminCommand.RECOVER, "" + shard.id()).text();
                assertTrue(
                        dryRun.contains(lost == 3 ? "EMPTY" : "are lost") && dryRun.contains("Nothing has been done"),
                        dryRun);
                assertEquals(lost == 3, dryRun.contains("set aside is then deleted"), dryRun);

                for (ClusterStatus.Group group : cluster.status().shards()) {
                    if (group.leader() != 0) continue;
                    assertTrue(cluster.command(AdminCommand.RECOVER, group.id() + " force")
                            .ok());
                    assertFalse(
                            cluster.command(AdminCommand.RECOVER, group.id() + " force")
                                    .ok(),
                            "a repeat forces nothing");
                }
                assertEquals(
                        1,
                        cluster.awaitSettled(12 - lost)
                                .shards()
                                .get(shard.id() - 1)
                                .epoch());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupsWhoseMajorityCameBackEmptyCanBeForcedOn(boolean survivorRestarts) {
        try (TestCluster cluster = TestCluster.of(3)) {
            for (String address : List.of("n1", "n2")) cluster.destroy(address);
            if (survivorRestarts) {
                cluster.kill("n3");
                cluster.start("n3");
            }
            for (String address : List.of("n1", "n2")) cluster.start(address);
            cluster.run(5000 * MS);
            TestCluster.Answer answer = cluster.ask("n1", Role.OPERATOR, AdminCommand.RECOVER, "0 force");
            assertTrue(answer.ok(), answer.text());
            cluster.run(5000 * MS);
            assertTrue(cluster.status().problems().toString().contains("driftwood recover 1"));
            for (int shard = 1; shard <= 3; shard++) force(cluster, shard);
            assertEquals(
                    List.of(StatusFormat.CYCLES_AWAIT_NODES),
                    cluster.awaitSettled(3).problems());
            assertTrue(
                    cluster.command(AdminCommand.RECOVER, "all-started force").ok());
            assertEquals(List.of(), cluster.awaitSettled(3).problems());
        }
    }

    @Test
    void groupsForcedOnWithTwoNodesTakeAThirdWhenItComes() {
        try (TestCluster cluster = TestCluster.of(3)) {
            for (String address : List.of("n1", "n2")) cluster.destroy(address);
            cluster.start("n4");
            cluster.run(5000 * MS);
            assertTrue(cluster.ask("n3", Role.OPERATOR, AdminCommand.RECOVER, "0 force")
                    .ok());
            cluster.run(5000 * MS);
            for (int shard = 1; shard <= 3; shard++) force(cluster, shard);
            cluster.run(5000 * MS);
            cluster.start("n5");
            ClusterStatus status = cluster.awaitSettled(3);
            assertEquals(3, status.directory().nodes().length);
            assertTrue(status.shards().stream().allMatch(shard -> shard.nodes().length == 3));
        }
    }

    @Test
    void theLastNodeAndANewOneCanBeForcedOn() {
        try (TestCluster cluster = TestCluster.of(3)) {
            int oldProgram = ProgramsTest.join(cluster, 1, 0).id();
            cluster.destroy("n1");
            cluster.destroy("n2");
            cluster.run(5000 * MS);
            ClusterStatus status = ClusterStatus.read(Reader.of(
                    cluster.ask("n3", Role.PROGRAM, AdminCommand.STATUS, "").bytes()));
            assertEquals(0, status.coordinator());
            assertTrue(status.problems()
                    .toString()
                    .contains("whether the directory has a leader, since it does not hear from nodes 1, 2"));
            assertTrue(cluster.ask("n3", Role.OPERATOR, AdminCommand.RECOVER, "0 force")
                    .text()
                    .contains("Start another"));

            cluster.start("n4");
            cluster.start("n5");
            cluster.run(3000 * MS);
            assertTrue(cluster.ask("n3", Role.OPERATOR, AdminCommand.RECOVER, "0 force")
                    .ok());
            cluster.run(5000 * MS);
            for (int shard = 1; shard <= 3; shard++) force(cluster, shard);
            assertEquals(1, cluster.awaitSettled(3).directory().epoch());
            assertTrue(ProgramsTest.join(cluster, 2, 0).id() > oldProgram + 1000);
        }
    }

    @Test
    void aDirectoryWithNoDataLeftIsRebuiltFromTheNodesMaps() {
        try (TestCluster cluster = TestCluster.of(9)) {
            ClusterStatus before = cluster.status();
            List<String> members = Arrays.stream(before.directory().nodes())
                    .mapToObj(cluster::addressOf)
                    .toList();
            members.forEach(cluster::destroy);
            cluster.run(5000 * MS);
            String asked = cluster.addressOf(cluster.nodes().getFirst().id());
            TestCluster.Answer answer = cluster.ask(asked, Role.OPERATOR, AdminCommand.RECOVER, "0 force");
            assertTrue(answer.ok() && answer.text().contains("EMPTY"), answer.text());
            ClusterStatus after = cluster.status();
            assertEquals(before.cluster(), after.cluster());
            assertEquals(9, after.shards().size());
            assertTrue(ProgramsTest.join(cluster, 2, 0).id() > 1000);
        }
    }
}
