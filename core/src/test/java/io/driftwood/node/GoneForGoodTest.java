package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link.Role;
import io.driftwood.raft.MemberStatus;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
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
import java.util.function.Supplier;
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

    private static List<Integer> epochs(TestCluster cluster) {
        return cluster.node(cluster.coordinator()).map().shards().stream()
                .map(ShardEntry::epoch)
                .toList();
    }

    @Test
    void theGroupsGoOnWithTwoCopiesHoweverOftenItIsAsked() {
        try (TestCluster cluster = TestCluster.of(3)) {
            cluster.destroy("n3");
            restart(cluster, "n2");
            cluster.run(5000 * MS);
            ClusterStatus stuck = ClusterStatus.read(Reader.of(
                    cluster.ask("n1", Role.PROGRAM, AdminCommand.STATUS, "").bytes()));
            assertTrue(stuck.problems().toString().contains("'driftwood recover --gone 3'"), stuck::toString);
            assertEquals(4, plan(cluster, "n3").steps().size(), "the shards are shown before there is a coordinator");
            assertEquals(Set.of(Action.EXCUSE), actions(cluster, "3"));

            plan(cluster, "3 force");
            cluster.status();
            cluster.await("done", () -> plan(cluster, "3 force").steps().isEmpty());
            assertTrue(cluster.command(AdminCommand.FORGET, "3").ok());
            assertEquals(new RemovalPlan(List.of(), List.of()), plan(cluster, "3 force"));
            assertEquals(List.of(0, 0, 0), epochs(cluster));
            restart(cluster, "n1");
            cluster.start("n4");
            for (var group : cluster.awaitSettled(3).shards()) assertEquals(3, group.nodes().length);
        }
    }

    @Test
    void aNodeThatWasAwayWhenAnotherWasLostHelpsTheLastOneOn() {
        assertNeedsNoSalvageAfterAnAbsenceOf(TestCluster.SETTINGS.graceNs() / 2);
    }

    @Test
    @KnownBug("last-of-directory-needs-salvage")
    void evenIfItWasAwayForTheGracePeriod() {
        assertNeedsNoSalvageAfterAnAbsenceOf(TestCluster.SETTINGS.graceNs() * 2);
    }

    private static void assertNeedsNoSalvageAfterAnAbsenceOf(long awayNs) {
        try (TestCluster cluster = TestCluster.of(3)) {
            cluster.kill("n3");
            cluster.run(awayNs);
            cluster.destroy("n2");
            cluster.start("n3");
            cluster.run(5000 * MS);
            RemovalPlan plan = plan(cluster, "2");
            assertFalse(plan.needsSalvage(), plan::toString);
            cluster.await("done", () -> plan(cluster, "2 force").steps().isEmpty());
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
            assertTrue(cluster.command(AdminCommand.DRAIN, String.valueOf(gone)).ok());
            long endMs = cluster.nowMs() + 120_000;
            while (!hasFourVoters(cluster, shard.id(), shard.leader()) && cluster.nowMs() < endMs) cluster.run(MS / 20);
            cluster.destroy(cluster.addressOf(gone));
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
    void groupsThatCanElectWaitForNoGrace() {
        try (TestCluster cluster = TestCluster.of(4)) {
            String victim = cluster.coordinator().equals("n3") ? "n2" : "n3";
            int id = cluster.node(victim).id();
            cluster.destroy(victim);
            long diedMs = cluster.nowMs();
            cluster.await("silent", () -> ask(cluster, id + " force").ok());
            cluster.await("done", () -> plan(cluster, id + " force").steps().isEmpty());
            assertTrue((cluster.nowMs() - diedMs) * MS < TestCluster.SETTINGS.graceNs());
            assertEquals(Set.of(0), Set.copyOf(epochs(cluster)));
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
    void aSecondNodeThatIsDownMustBeNamedAndThenOnlyASalvageWillDo() {
        try (TestCluster cluster = TestCluster.of(3)) {
            cluster.destroy("n3");
            cluster.kill("n2");
            cluster.start("n4");
            cluster.run(5000 * MS);
            assertEquals(Set.of(Action.BLOCKED), actions(cluster, "3 force"));
            assertEquals(Set.of(Action.SALVAGE), actions(cluster, "2,3 force"));
            cluster.run(5000 * MS);
            assertTrue(cluster.nodes().stream().allMatch(node -> node.status() == null));

            assertTrue(plan(cluster, "2,3").steps().getLast().text().contains("'driftwood salvage'"));
            cluster.start("n2");
            cluster.await("done", () -> plan(cluster, "3 force").steps().isEmpty());
        }
    }

    @Test
    void aNodeThatCameBackEmptyIsASecondLostDisk() {
        try (TestCluster cluster = TestCluster.of(3)) {
            cluster.destroy("n3");
            cluster.destroy("n2");
            cluster.start("n2");
            cluster.run(5000 * MS);
            assertEquals(Set.of(Action.SALVAGE), actions(cluster, "3"));
            assertTrue(plan(cluster, "3").steps().getLast().text().contains("Nodes [2, 3] may have confirmed"));
        }
    }

    /** The other groups could go on, but a salvage must follow, and the operator may yet find the disks instead. */
    @Test
    void oneGroupThatMayHaveLostWritesStopsAllOfIt() {
        try (TestCluster cluster = TestCluster.of(9)) {
            ClusterMap before = cluster.node(cluster.coordinator()).map();
            int[] lost = shardApartFromTheDirectory(before).nodes();
            for (int node : List.of(lost[0], lost[1])) cluster.destroy(cluster.addressOf(node));
            cluster.run(2000 * MS);
            assertTrue(plan(cluster, lost[0] + "," + lost[1] + " force").needsSalvage());
            cluster.run(200 * MS);
            assertTrue(
                    cluster.status().nodes().stream().noneMatch(node -> node.state() == ClusterStatus.NodeState.DEAD));
        }
    }

    /** A member that restarts on its way out is dropped at once, which leaves two voters until its successor can be reached. */
    @Test
    void theLastMemberOfAShardGoesOnInANewEpoch() {
        try (TestCluster cluster = TestCluster.of(9)) {
            ShardEntry shard = shardApartFromTheDirectory(
                    cluster.node(cluster.coordinator()).map());
            List<String> members =
                    Arrays.stream(shard.nodes()).mapToObj(cluster::addressOf).toList();
            cluster.kill(members.get(2));
            while (Objects.requireNonNull(
                            cluster.node(cluster.coordinator()).map().shard(shard.id()))
                    .isOn(shard.nodes()[2])) cluster.run(MS / 10);
            for (int n = 1; n <= 9; n++) if (!members.contains("n" + n)) cluster.cut(members.getFirst(), "n" + n);
            cluster.start(members.get(2));
            Supplier<MemberStatus> last =
                    () -> Objects.requireNonNull(cluster.node(members.get(1)).member(shard.id()));
            cluster.await("two members", () -> last.get().members().size() == 2);
            cluster.run(200 * MS);
            long committed = last.get().appliedIndex();
            cluster.destroy(members.getFirst());
            cluster.run(5000 * MS);
            assertTrue(plan(cluster, "" + shard.nodes()[0]).has(shard.id(), Action.NEW_EPOCH));
            cluster.await(
                    "done",
                    () -> plan(cluster, shard.nodes()[0] + " force").steps().isEmpty());
            assertEquals(
                    1,
                    Objects.requireNonNull(
                                    cluster.node(cluster.coordinator()).map().shard(shard.id()))
                            .epoch());
            assertTrue(members(cluster).stream()
                    .anyMatch(member ->
                            member.group() == shard.id() && member.settled() && member.appliedIndex() > committed));
        }
    }

    private static ShardEntry shardApartFromTheDirectory(ClusterMap map) {
        return map.shards().stream()
                .filter(each -> Arrays.stream(each.nodes()).noneMatch(map.directoryGroup()::isOn))
                .findFirst()
                .orElseThrow();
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
                        step.group() == 1 && step.action() == Action.SALVAGE, "one disk is lost, but: " + step.text());
        }
    }

    /** Members move and lag, and then up to three disks go at once. What was applied anywhere was committed. */
    @Test
    void noGroupIsCalledSafeUnlessASurvivorHasAllThatWasCommitted() {
        int safe = 0;
        int lost = 0;
        // Few seeds lose an entry, and any change to a log changes which. So it goes on until it has judged enough of
        // those.
        for (int seed = 0; seed < Integer.getInteger("seeds", 40) || (lost <= 10 && seed < 200); seed++) {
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
                    assertFalse(step.action() == Action.EXCUSE && !kept, "seed " + seed + ": " + step);
                    if (step.action() == Action.EXCUSE) safe++;
                    if (!kept) lost++;
                }
                assertSalvageNamesEveryLoss(cluster, gone, committed);
            }
        }
        assertTrue(safe > 10 && lost > 10, safe + " groups were safe, and " + lost + " lost entries");
    }

    private static void assertSalvageNamesEveryLoss(TestCluster cluster, String gone, Map<Integer, Long> committed) {
        Set<Integer> named = Objects.requireNonNull(
                        cluster.salvage(gone.split(",", -1)).preview("next"))
                .losses()
                .keySet();
        committed.forEach((group, index) -> assertTrue(
                named.contains(group)
                        || members(cluster).stream()
                                .anyMatch(member -> member.group() == group && member.lastIndex() >= index),
                "group " + group));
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
