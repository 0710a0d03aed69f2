package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link.Role;
import io.driftwood.raft.MemberStatus;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RemovalPlan;
import io.driftwood.wire.Site;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** R15. Six nodes are in three domains, and one of those is lost for good. `recover --gone` is all that it takes. */
class LostDomainTest {
    private final TestCluster cluster = new TestCluster(1);
    private Site.Level level = Site.Level.HOST;

    @AfterEach
    void close() {
        cluster.close();
    }

    private static List<String> nodesOf(int domain) {
        return List.of("n" + (domain + 1), "n" + (domain + 4));
    }

    private void start(int domain) {
        for (String node : nodesOf(domain)) {
            Site site = switch (level) {
                case ZONE -> new Site("d" + domain, "", node);
                case RACK -> new Site("only", "d" + domain, node);
                case HOST -> Site.ofHost("d" + domain);
            };
            cluster.start(TestCluster.NAME, node, TestCluster.SEEDS, site);
        }
    }

    /** Returns the domain that has only one of the directory's five members. */
    private int found() {
        IntStream.range(0, 3).forEach(this::start);
        List<String> directory = IntStream.of(
                        cluster.awaitSettled(6).directory().nodes())
                .mapToObj(cluster::addressOf)
                .toList();
        return IntStream.range(0, 3)
                .filter(domain -> !directory.containsAll(nodesOf(domain)))
                .findFirst()
                .orElseThrow();
    }

    private Map<Integer, Long> applied() {
        Map<Integer, Long> applied = new HashMap<>();
        for (ServerNode node : cluster.nodes()) {
            for (MemberStatus member : node.members())
                if (member.role() == MemberStatus.Role.LEADER)
                    applied.merge(member.group(), member.appliedIndex(), Math::max);
        }
        return applied;
    }

    private RemovalPlan recover(String gone) {
        ServerNode asked = cluster.nodes().stream()
                .filter(node -> node.status() != null)
                .findFirst()
                .orElse(cluster.nodes().getFirst());
        TestCluster.Answer answer = cluster.ask(
                cluster.addressOf(asked.id()), Role.OPERATOR, AdminCommand.RECOVER, "gone " + gone + " force");
        assertTrue(answer.ok(), answer.text());
        RemovalPlan plan = RemovalPlan.read(Reader.of(answer.bytes()));
        assertFalse(plan.needsSalvage(), plan::toString);
        return plan;
    }

    private void assertRecoversWithout(int lost) {
        cluster.run(5000 * MS);
        cluster.await(
                "the recovery",
                () -> recover(String.join(",", nodesOf(lost))).steps().isEmpty());
        assertTrue(cluster.awaitSettled(4).shards().stream().allMatch(shard -> shard.nodes().length == 3));
    }

    @ParameterizedTest
    @CsvSource({"HOST, 0", "HOST, 1", "HOST, 2", "RACK, 0", "ZONE, 1"})
    void anyOneCanBeLost(Site.Level size, int lost) {
        level = size;
        found();
        nodesOf(lost).forEach(cluster::destroy);
        cluster.run(3 * TestCluster.SETTINGS.graceNs());
        assertRecoversWithout(lost);
    }

    @ParameterizedTest
    @EnumSource(Site.Level.class)
    void soItCanWhileAnotherHasBeenAwayPastTheGracePeriodAndTheThirdIsPaused(Site.Level size) {
        level = size;
        int away = found();
        loseOneWhileAway(away);
        assertRecoversWithout((away + 1) % 3);
    }

    @Test
    @KnownBug("last-of-directory-needs-salvage")
    void evenIfThatOtherHadTwoOfTheDirectorysMembers() {
        int away = (found() + 1) % 3;
        loseOneWhileAway(away);
        assertRecoversWithout((away + 1) % 3);
    }

    @ParameterizedTest
    @CsvSource({"1", "2"})
    void theSalvageThatThenTakesLosesNoShardsWrite(int offset) {
        int away = (found() + offset) % 3;
        loseOneWhileAway(away);
        cluster.run(5000 * MS);
        assertEquals(
                Map.of(),
                cluster.salvageWithout(nodesOf((away + 1) % 3).toArray(String[]::new))
                        .tailMap(1));
    }

    @ParameterizedTest
    @EnumSource(Site.Level.class)
    void aDomainsLastNodeIsDrainedOnlyOnceItHasStopped(Site.Level size) {
        level = size;
        found();
        assertTrue(cluster.command(AdminCommand.DRAIN, "n6").ok());
        cluster.awaitSettled(5);
        assertTrue(cluster.command(AdminCommand.DRAIN, "n6").ok(), "a repeat");
        TestCluster.Answer refusal = cluster.command(AdminCommand.DRAIN, "n3");
        assertTrue(!refusal.ok() && refusal.text().contains("would leave two " + size.word() + "s"), refusal.text());

        cluster.kill("n3");
        cluster.run(2000 * MS);
        assertTrue(cluster.command(AdminCommand.DRAIN, "n3").ok());
        assertTrue(cluster.awaitSettled(4).shards().stream().allMatch(shard -> shard.nodes().length == 3));
    }

    @Test
    void aClusterThatLosesOneBeforeItHasAShardOpensWithTwoMembersInEach() {
        IntStream.range(0, 3).forEach(this::start);
        while (cluster.nodes().stream().noneMatch(node -> node.map().nodes().size() == 6)) cluster.run(MS);
        assertEquals(0, cluster.node("n1").map().rootShard());
        nodesOf(2).forEach(cluster::kill);
        cluster.await("a shard", () -> cluster.node("n1").map().rootShard() != 0);
        assertTrue(cluster.node("n1").map().shards().stream().allMatch(shard -> shard.nodes().length == 2));
        start(2);
        assertEquals(List.of(), cluster.awaitSettled(6).problems());
    }

    @Test
    void theDrainOfAFourthDomainsOnlyNodeCanBeRepeated() {
        try (TestCluster four = TestCluster.of(4)) {
            for (int times = 0; times < 2; times++) {
                TestCluster.Answer answer = four.command(AdminCommand.DRAIN, "n4");
                assertTrue(answer.ok(), answer.text());
            }
        }
    }

    private void loseOneWhileAway(int away) {
        nodesOf(away).forEach(cluster::kill);
        cluster.run(10 * TestCluster.SETTINGS.graceNs());
        List<String> paused = nodesOf((away + 2) % 3);
        paused.forEach(node -> cluster.pause(node, 2000 * MS));
        cluster.run(1900 * MS);
        Map<Integer, Long> applied = applied();
        nodesOf((away + 1) % 3).forEach(cluster::destroy);
        applied.forEach((group, index) -> assertTrue(
                paused.stream()
                        .map(node -> cluster.node(node).member(group))
                        .anyMatch(member -> member != null && member.lastIndex() >= index),
                "group " + group + " has lost an entry that it had applied"));
        cluster.run(2000 * MS);
        start(away);
    }
}
