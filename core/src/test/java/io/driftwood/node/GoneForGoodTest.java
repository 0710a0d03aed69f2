package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link.Role;
import io.driftwood.raft.MemberStatus;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RemovalPlan;
import io.driftwood.wire.RemovalPlan.Action;
import io.driftwood.wire.RemovalPlan.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class GoneForGoodTest {
    private static TestCluster.Answer ask(TestCluster cluster, String arguments) {
        ServerNode asked = cluster.nodes().stream()
                .filter(node -> node.status() != null)
                .findFirst()
                .orElse(cluster.nodes().getFirst());
        return cluster.ask(cluster.addressOf(asked.id()), Role.OPERATOR, AdminCommand.RECOVER, "gone " + arguments);
    }

    private static RemovalPlan plan(TestCluster cluster, String arguments) {
        TestCluster.Answer answer = ask(cluster, arguments);
        assertTrue(answer.ok(), answer.text());
        return RemovalPlan.read(Reader.of(answer.bytes()));
    }

    private static Set<Action> actions(TestCluster cluster, String arguments) {
        return plan(cluster, arguments).steps().stream().map(Step::action).collect(Collectors.toSet());
    }

    private static void restart(TestCluster cluster, String address) {
        cluster.kill(address);
        cluster.start(address);
    }

    private static List<Integer> epochs(ClusterStatus status) {
        List<Integer> epochs = new ArrayList<>(List.of(status.directory().epoch()));
        status.shards().forEach(shard -> epochs.add(shard.epoch()));
        return epochs;
    }

    @Test
    void eachGroupIsForcedOnceHoweverOftenItIsAsked() {
        try (TestCluster cluster = TestCluster.of(3)) {
            cluster.destroy("n3");
            restart(cluster, "n2");
            cluster.run(5000 * MS);
            ClusterStatus stuck = ClusterStatus.read(Reader.of(
                    cluster.ask("n1", Role.PROGRAM, AdminCommand.STATUS, "").bytes()));
            assertTrue(stuck.problems().toString().contains("'driftwood recover --gone 3'"), stuck::toString);
            assertEquals(4, plan(cluster, "n3").steps().size(), "the shards are shown before there is a coordinator");
            assertEquals(Set.of(Action.FORCE), actions(cluster, "3"));

            plan(cluster, "3 force");
            cluster.status();
            cluster.await("done", () -> plan(cluster, "3 force").steps().isEmpty());
            assertTrue(cluster.command(AdminCommand.FORGET, "3").ok());
            assertEquals(new RemovalPlan(List.of(), List.of()), plan(cluster, "3 force"));
            assertEquals(List.of(1, 1, 1, 1), epochs(cluster.status()));
        }
    }

    /** Two of the three that the map names are up to date, but that is no majority of four. */
    @Test
    void theStatusNamesTheGoneNodeIfTheLeaderRestartsWhileItsReplacementIsAFourthVoter() {
        try (TestCluster cluster = TestCluster.of(6)) {
            ClusterStatus.Group shard = cluster.status().shards().getLast();
            String leader = cluster.addressOf(shard.leader());
            int gone = Arrays.stream(shard.nodes())
                    .filter(node -> node != shard.leader())
                    .findFirst()
                    .orElseThrow();
            cluster.destroy(cluster.addressOf(gone));
            long endMs = cluster.nowMs() + 120_000;
            while (!hasFourVoters(cluster, shard.id(), shard.leader()) && cluster.nowMs() < endMs) cluster.run(MS / 20);
            restart(cluster, leader);
            cluster.run(10_000 * MS);

            String stuck = "Shard " + shard.id() + " has no leader, and is waiting for";
            List<String> problems = cluster.status().problems();
            assertTrue(
                    problems.stream().anyMatch(line -> line.startsWith(stuck) && line.contains("--gone " + gone)),
                    problems::toString);
            cluster.await("done", () -> plan(cluster, gone + " force").steps().isEmpty());
        }
    }

    private static boolean hasFourVoters(TestCluster cluster, int shard, int leader) {
        return cluster.nodes().stream()
                .filter(node -> node.id() != leader)
                .map(node -> node.member(shard))
                .anyMatch(member -> member != null && member.voters().size() == 4);
    }

    @Test
    void groupsThatCanElectAreNotForcedAndWaitForNoGrace() {
        try (TestCluster cluster = TestCluster.of(4)) {
            String victim = cluster.coordinator().equals("n3") ? "n2" : "n3";
            int id = cluster.node(victim).id();
            cluster.destroy(victim);
            long diedMs = cluster.nowMs();
            cluster.await("silent", () -> ask(cluster, id + " force").ok());
            cluster.await("done", () -> plan(cluster, id + " force").steps().isEmpty());
            assertTrue((cluster.nowMs() - diedMs) * MS < TestCluster.SETTINGS.graceNs());
            assertEquals(Set.of(0), Set.copyOf(epochs(cluster.status())));
        }
    }

    @Test
    void aNodeThatIsAliveIsRefusedEvenIfTheCoordinatorDoesNotHearIt() {
        try (TestCluster cluster = TestCluster.of(6)) {
            assertTrue(ask(cluster, "2 force").text().contains("Node 2 is not gone"));
            assertTrue(ask(cluster, "7").text().contains("no node '7'"));
            String coordinator = cluster.coordinator();
            int self = cluster.node(coordinator).id();
            int leader = cluster.status().shards().stream()
                    .filter(shard -> shard.members().stream().noneMatch(member -> member.node() == self))
                    .findFirst()
                    .orElseThrow()
                    .leader();
            cluster.losesRelayedFrames = true;
            cluster.cut(coordinator, cluster.addressOf(leader));
            cluster.run(2000 * MS);
            TestCluster.Answer answer = ask(cluster, leader + " force");
            assertTrue(!answer.ok() && answer.text().contains("other nodes say that it leads"), answer.text());
        }
    }

    @Test
    void aSecondNodeThatIsDownMustBeNamedAndThenEachLossAccepted() {
        try (TestCluster cluster = TestCluster.of(3)) {
            cluster.destroy("n3");
            cluster.kill("n2");
            cluster.start("n4");
            cluster.run(5000 * MS);
            assertEquals(Set.of(Action.BLOCKED), actions(cluster, "3 force 0"));
            assertEquals(Set.of(Action.FORCE_WITH_LOSS), actions(cluster, "2,3 force"));
            cluster.run(5000 * MS);
            assertTrue(cluster.nodes().stream().allMatch(node -> node.status() == null));

            plan(cluster, "2,3 force 0");
            cluster.run(5000 * MS);
            assertEquals(Set.of(Action.FORCE_WITH_LOSS), actions(cluster, "2,3 force 2"));
            assertEquals(List.of(1, 0, 1, 0), epochs(cluster.status()));
        }
    }

    @Test
    void aNodeThatCameBackEmptyIsASecondLostDisk() {
        try (TestCluster cluster = TestCluster.of(3)) {
            cluster.destroy("n3");
            cluster.destroy("n2");
            cluster.start("n2");
            cluster.run(5000 * MS);
            assertEquals(Set.of(Action.FORCE_WITH_LOSS), actions(cluster, "3"));
            assertTrue(plan(cluster, "3").steps().getLast().text().contains("only nodes 2, 3 had"));
        }
    }

    /** Seeds 918438 and 966983. */
    @Test
    void aFormerMembersOldCopyIsNoSecondLostDisk() {
        try (TestCluster cluster = TestCluster.of(6)) {
            int[] first = cluster.status().shards().getFirst().nodes();
            String former = cluster.addressOf(first[0]);
            String retired = cluster.addressOf(first[1]);
            cluster.kill(former);
            cluster.awaitSettled(5);
            assertTrue(cluster.command(AdminCommand.DRAIN, retired).ok());
            cluster.await("empty", () -> cluster.node(retired).members().isEmpty());
            int[] now = cluster.status().shards().getFirst().nodes();

            List<String> rest = new ArrayList<>();
            for (ServerNode node : cluster.nodes()) if (node.id() != now[2]) rest.add(cluster.addressOf(node.id()));
            cluster.destroy(cluster.addressOf(now[2]));
            rest.forEach(address -> restart(cluster, address));
            cluster.start(former);
            cluster.run(5000 * MS);
            for (Step step : plan(cluster, "" + now[2]).steps())
                assertFalse(
                        step.group() == 1 && step.action() == Action.FORCE_WITH_LOSS,
                        "one disk is lost, but: " + step.text());
        }
    }

    /** Members move and lag, and then up to three disks go at once. What was applied anywhere was committed. */
    @Test
    void noGroupIsCalledSafeUnlessASurvivorHasAllThatWasCommitted() {
        int safe = 0;
        int lost = 0;
        for (int seed = 0; seed < Integer.getInteger("seeds", 40); seed++) {
            try (TestCluster cluster = new TestCluster(seed)) {
                List<String> partners = stir(cluster);
                Map<Integer, Long> committed = new HashMap<>();
                for (MemberStatus member : members(cluster))
                    committed.merge(member.group(), member.appliedIndex(), Math::max);
                String gone = strike(cluster, partners);
                for (Step step : plan(cluster, gone).steps()) {
                    boolean kept = members(cluster).stream()
                            .anyMatch(member -> member.group() == step.group()
                                    && member.lastIndex() >= Objects.requireNonNull(committed.get(step.group())));
                    assertFalse(step.action() == Action.FORCE && !kept, "seed " + seed + ": " + step);
                    if (step.action() == Action.FORCE) safe++;
                    if (!kept) lost++;
                }
            }
        }
        assertTrue(safe > 10 && lost > 10, safe + " groups were safe, and " + lost + " lost entries");
    }

    private static List<MemberStatus> members(TestCluster cluster) {
        return cluster.nodes().stream().flatMap(node -> node.members().stream()).toList();
    }

    /** Returns the nodes of a shard, of which the first has been cut off. */
    private static List<String> stir(TestCluster cluster) {
        for (int n = 1; n <= 6; n++) cluster.start("n" + n);
        cluster.awaitSettled(6);
        cluster.command(AdminCommand.COLLECT, "");
        if (cluster.random.nextBoolean()) cluster.command(AdminCommand.DRAIN, "n" + cluster.random.nextInt(1, 7));
        cluster.run(cluster.random.nextInt(300) * MS);
        List<String> partners = Arrays.stream(
                        cluster.status().shards().get(cluster.random.nextInt(6)).nodes())
                .mapToObj(cluster::addressOf)
                .toList();
        for (int n = 1; n <= 6; n++) cluster.cut(partners.getFirst(), "n" + n);
        cluster.run(cluster.random.nextInt(5000) * MS);
        return partners;
    }

    /** Returns the ids of the nodes that are gone. The rest restart, and one of them perhaps empty. */
    private static String strike(TestCluster cluster, List<String> partners) {
        Set<String> gone = new TreeSet<>(Set.of(partners.get(1)));
        if (cluster.random.nextBoolean()) gone.add("n" + cluster.random.nextInt(1, 7));
        String emptied = cluster.random.nextBoolean() ? partners.get(2) : "n" + cluster.random.nextInt(1, 13);
        for (int n = 1; n <= 6; n++) {
            String address = "n" + n;
            if (gone.contains(address) || address.equals(emptied)) cluster.destroy(address);
            else cluster.kill(address);
            if (!gone.contains(address)) cluster.start(address);
        }
        cluster.heal();
        cluster.run(5000 * MS);
        return String.join(",", gone);
    }
}
