package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link.Role;
import io.driftwood.salvage.SalvageException;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ClusterStatus.NodeState;
import io.driftwood.wire.Reader;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperationsTest {
    private static long held(ClusterStatus status, int node) {
        return status.shards().stream()
                .filter(shard -> Arrays.stream(shard.nodes()).anyMatch(member -> member == node))
                .count();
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
                TestCluster.Answer refusal = cluster.command(AdminCommand.RECOVER, shard.id() + " force");
                assertTrue(!refusal.ok() && refusal.text().contains("recover --gone"), refusal.text());
                String[] gone = Arrays.stream(shard.nodes())
                        .limit(lost)
                        .mapToObj(String::valueOf)
                        .toArray(String[]::new);
                String loss = String.valueOf(cluster.salvageWithout(gone).get(shard.id()));
                assertTrue(loss.contains(lost == 3 ? "any of its data" : "may have confirmed writes"), loss);
                assertEquals(12, cluster.awaitSettled(12 - lost).shards().size());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupsWhoseMajorityCameBackEmptyCanBeSalvaged(boolean survivorRestarts) {
        try (TestCluster cluster = TestCluster.of(3)) {
            for (String address : List.of("n1", "n2")) cluster.destroy(address);
            if (survivorRestarts) {
                cluster.kill("n3");
                cluster.start("n3");
            }
            for (String address : List.of("n1", "n2")) cluster.start(address);
            cluster.run(5000 * MS);
            TestCluster.Answer answer = cluster.ask("n1", Role.OPERATOR, AdminCommand.RECOVER, "0 force");
            assertTrue(!answer.ok() && answer.text().contains("driftwood salvage"), answer.text());
            assertEquals(Set.of(0, 1, 2, 3), cluster.salvageWithout().keySet());
            assertEquals(List.of(), cluster.awaitSettled(3).problems());
        }
    }

    @Test
    void groupsSalvagedOnTwoNodesTakeAThirdWhenItComes() {
        try (TestCluster cluster = TestCluster.of(3)) {
            for (String address : List.of("n1", "n2")) cluster.destroy(address);
            cluster.start("n4");
            cluster.run(5000 * MS);
            cluster.salvageWithout("n1", "n2");
            cluster.run(5000 * MS);
            cluster.start("n5");
            ClusterStatus status = cluster.awaitSettled(3);
            assertEquals(3, status.directory().nodes().length);
            assertTrue(status.shards().stream().allMatch(shard -> shard.nodes().length == 3));
        }
    }

    @Test
    void theLastNodeAndNewOnesCanBeSalvaged() {
        try (TestCluster cluster = TestCluster.of(3)) {
            cluster.destroy("n1");
            cluster.destroy("n2");
            cluster.run(5000 * MS);
            ClusterStatus status = ClusterStatus.read(Reader.of(
                    cluster.ask("n3", Role.PROGRAM, AdminCommand.STATUS, "").bytes()));
            assertEquals(0, status.coordinator());
            assertTrue(status.problems()
                    .toString()
                    .contains("whether the directory has a leader, since it does not hear from nodes 1, 2"));
            var refusal = assertThrows(
                    SalvageException.class, () -> cluster.salvage("n1", "n2").preview("next"));
            assertTrue(String.valueOf(refusal.getMessage()).contains("Start another"));

            cluster.start("n4");
            cluster.start("n5");
            cluster.run(3000 * MS);
            cluster.salvageWithout("n1", "n2");
            assertEquals(3, cluster.awaitSettled(3).directory().nodes().length);
            assertTrue(ProgramsTest.join(cluster, 2, 0).id() > 0);
        }
    }

    @Test
    void aDirectoryWithNoDataLeftIsSalvagedFromTheNodesMaps() {
        try (TestCluster cluster = TestCluster.of(9)) {
            ClusterStatus before = cluster.status();
            List<String> members = Arrays.stream(before.directory().nodes())
                    .mapToObj(cluster::addressOf)
                    .toList();
            members.forEach(cluster::destroy);
            cluster.run(5000 * MS);
            assertTrue(cluster.salvageWithout(members.toArray(String[]::new)).containsKey(0));
            ClusterStatus after = cluster.status();
            assertNotEquals(before.cluster(), after.cluster());
            assertEquals(9, after.shards().size());
            assertTrue(ProgramsTest.join(cluster, 2, 0).id() > 0);
        }
    }
}
