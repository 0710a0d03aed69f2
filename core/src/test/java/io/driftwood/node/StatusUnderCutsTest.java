package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.status.StatusFormat;
import io.driftwood.platform.Link.Role;
import io.driftwood.raft.MemberStatus;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ClusterStatus.MemberState;
import io.driftwood.wire.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links are cut and every node runs on. Whatever a status says is compared with how things really are. */
class StatusUnderCutsTest {
    @Test
    void oneCutLinkIsNamedForAsLongAsItLastsAndCyclesGoOn() {
        try (TestCluster cluster = TestCluster.of(3)) {
            int coordinator = cluster.status().coordinator();
            int other = coordinator % 3 + 1;
            cluster.cut(cluster.coordinator(), cluster.addressOf(other));
            cluster.run(5000 * MS);
            long cycles = cluster.status().fullCycles();
            assertTrue(cluster.command(AdminCommand.COLLECT, "").ok());
            cluster.await("a full cycle", () -> cluster.status().fullCycles() > cycles);
            String link = "The link between node %d and node %d is down"
                    .formatted(Math.min(coordinator, other), Math.max(coordinator, other));
            for (int look = 0; look < 100; look++) {
                cluster.run(97 * MS);
                String problems = cluster.status().problems().toString();
                assertTrue(problems.contains(link), problems);
                assertFalse(problems.matches(".*(no leader|recover|has not heard).*"), problems);
            }
            cluster.heal();
            cluster.run(4000 * MS);
            assertEquals(List.of(), cluster.status().problems());
        }
    }

    @Test
    void aLeaderIsNotSafeToStopWhileItsFollowersCannotHearEachOther() {
        try (TestCluster cluster = TestCluster.of(6)) {
            for (ClusterStatus.Group shard : cluster.status().shards()) {
                int one = Math.min(shard.nodes()[1], shard.nodes()[2]);
                int other = Math.max(shard.nodes()[1], shard.nodes()[2]);
                cluster.cut(cluster.addressOf(one), cluster.addressOf(other));
                cluster.run(3000 * MS);
                String obstacle = cluster.command(AdminCommand.SAFE_TO_STOP, "node " + shard.leader())
                        .text();
                assertTrue(obstacle.contains("shard " + shard.id()), obstacle);
                String problems = cluster.status().problems().toString();
                assertTrue(problems.contains("between node %d and node %d is down".formatted(one, other)), problems);
                cluster.heal();
                cluster.run(4000 * MS);
                assertEquals(List.of(), cluster.awaitSettled(6).problems());
                assertEquals(
                        "",
                        cluster.command(AdminCommand.SAFE_TO_STOP, "node " + shard.leader())
                                .text());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void norIsItOnceThoseFollowersHaveRestarted(int restarted) {
        try (TestCluster cluster = TestCluster.of(3)) {
            int leader = cluster.node(cluster.coordinator()).id();
            List<String> followers = IntStream.rangeClosed(1, 3)
                    .filter(node -> node != leader)
                    .mapToObj(cluster::addressOf)
                    .toList();
            ServerNode asked = cluster.node(cluster.coordinator());
            cluster.cut(followers.getFirst(), followers.getLast());
            cluster.run(10_000 * MS);
            for (String follower : followers.subList(0, restarted)) {
                cluster.kill(follower);
                cluster.start(follower);
            }
            List<String> answers = new ArrayList<>();
            for (int i = 0; i < 200; i++) {
                asked.askIfSafeToStop(null, answers::add);
                cluster.run(25 * MS);
            }
            assertTrue(answers.getLast().contains("too few members"), answers.getLast());
            assertEquals(-1, answers.indexOf(""));
        }
    }

    @Test
    void aShardWhoseLeaderOnlyTheCoordinatorCannotHearIsHealthy() {
        try (TestCluster cluster = TestCluster.of(3)) {
            int coordinator = cluster.status().coordinator();
            ClusterStatus.Group shard = cluster.status().shards().stream()
                    .filter(group -> group.leader() != coordinator)
                    .findFirst()
                    .orElseThrow();
            cluster.cut(cluster.coordinator(), cluster.addressOf(shard.leader()));
            cluster.losesRelayedFrames = true;
            cluster.start("spare");
            cluster.run(2500 * MS);
            ClusterStatus status = cluster.status();
            assertEquals(shard.leader(), status.shards().get(shard.id() - 1).leader());
            assertTrue(status.problems().toString().contains("still leads shard " + shard.id()), status::toString);
            assertFalse(status.problems().toString().matches(".*(no leader|recover).*"), status::toString);
            TestCluster.Answer forced = cluster.command(AdminCommand.RECOVER, shard.id() + " force");
            assertFalse(forced.ok(), forced.text());
        }
    }

    @Test
    void noNodeCallsAServingGroupLeaderlessOrAdvisesForcingIt() {
        int unknown = 0;
        for (int seed = 0; seed < 40; seed++) {
            try (TestCluster cluster = new TestCluster(seed)) {
                int nodes = 3 + seed % 5;
                for (int n = 1; n <= nodes; n++) cluster.start("n" + n);
                cluster.awaitSettled(nodes);
                for (int a = 1; a <= nodes; a++) {
                    for (int b = 1; b < a; b++)
                        if (cluster.random.nextInt(10) <= seed % 7) cluster.cut("n" + a, "n" + b);
                }
                cluster.run(15_000 * MS);
                for (ServerNode node : cluster.nodes()) unknown += check(cluster, node, seed);
            }
        }
        assertTrue(unknown > 0, "some cut hid a majority");
    }

    /** Returns how many serving groups the node can't tell about. */
    private static int check(TestCluster cluster, ServerNode node, int seed) {
        // A node that is in touch with the coordinator redirects to it.
        boolean lost = node.health().problems().toString().contains("can't find a coordinator");
        if (node.status() == null && !lost) return 0;
        List<String> before = serving(cluster);
        ClusterStatus status = ClusterStatus.read(
                Reader.of(cluster.ask(cluster.addressOf(node.id()), Role.PROGRAM, AdminCommand.STATUS, "")
                        .bytes()));
        String problems = "seed " + seed + ": " + status.problems();
        int unknown = 0;
        for (String groupAndTerm : serving(cluster)) {
            if (!before.contains(groupAndTerm)) continue;
            int id = Integer.parseInt(groupAndTerm.substring(0, groupAndTerm.indexOf('/')));
            assertFalse(problems.contains(StatusFormat.capital(StatusFormat.group(id)) + " has no leader"), problems);
            assertFalse(
                    problems.matches(
                            ".*" + StatusFormat.capital(StatusFormat.group(id)) + " on node \\d+: it has no leader.*"),
                    problems);
            assertFalse(problems.contains("recover " + id + "'"), problems);
            if (problems.contains("can't tell whether " + StatusFormat.group(id))) unknown++;
        }
        assertFalse(problems.contains("hosts are needed"), problems);
        return unknown;
    }

    private static List<String> serving(TestCluster cluster) {
        return cluster.nodes().stream()
                .flatMap(node -> node.members().stream())
                .filter(member -> member.role() == MemberStatus.Role.LEADER && member.caughtUp())
                .map(member -> member.group() + "/" + member.term())
                .toList();
    }

    @Test
    void aNodesOwnStatusSaysNothingOfTheOthers() {
        try (TestCluster cluster = TestCluster.of(3)) {
            for (ClusterStatus.Group shard : cluster.node("n2").localStatus().shards()) {
                assertTrue(shard.leader() != 0);
                for (ClusterStatus.Member member : shard.members())
                    assertEquals(member.node() != 2, member.state() == MemberState.UNKNOWN);
            }
        }
    }

    @Test
    void aNewCoordinatorDoesNotKnowWhatASilentProgramHolds() {
        try (TestCluster cluster = TestCluster.of(3)) {
            ProgramsTest.join(cluster, 1, -1);
            cluster.kill(cluster.coordinator());
            cluster.run(15_000 * MS);
            assertEquals(-1, cluster.status().programs().getFirst().handles());
            String problems = cluster.status().problems().toString();
            assertTrue(problems.contains("Its lease never ends"), problems);

            assertTrue(cluster.command(AdminCommand.EVICT, "1").ok());
            assertFalse(cluster.status().problems().toString().contains("program 1"), "it is not waited for any more");
        }
    }
}
