package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static io.driftwood.node.TestCluster.SEEDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.founding.FoundingPlan;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.config.Identity;
import io.driftwood.storage.MemoryDisk;
import io.driftwood.storage.StorageSettings;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is taken for a backup, and how a restored cluster keeps apart from all that came after it. */
class BackupTest {
    private static final String RESTORED = "restored";

    private final TestCluster cluster = new TestCluster(1);

    /** Each node's files. */
    private record Disks(SortedMap<String, Map<String, byte[]>> byNode) {
        Map<String, byte[]> of(String node) {
            return Objects.requireNonNull(byNode.get(node));
        }

        Disks with(String node, Disks other) {
            Disks mixed = new Disks(new TreeMap<>(byNode));
            mixed.byNode.put(node, other.of(node));
            return mixed;
        }

        Disks without(String... nodes) {
            Disks rest = new Disks(new TreeMap<>(byNode));
            for (String node : nodes) rest.byNode.remove(node);
            return rest;
        }
    }

    private static final class StoppedClock implements Loop {
        @Override
        public long nanoTime() {
            return 0;
        }

        @Override
        public void schedule(long delayNs, Runnable task) {}

        @Override
        public RandomGenerator random() {
            return new SplittableRandom(1);
        }
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    private static List<String> nodes(int count) {
        return IntStream.rangeClosed(1, count).mapToObj(n -> "n" + n).toList();
    }

    private ClusterStatus start(int count) {
        cluster.recordsStarts = true;
        nodes(count).forEach(cluster::start);
        return cluster.awaitSettled(count);
    }

    private Disks stopAndCopy(int count) {
        nodes(count).forEach(cluster::kill);
        return copy(nodes(count));
    }

    private Disks copy(List<String> nodes) {
        Disks disks = new Disks(new TreeMap<>());
        for (String node : nodes) {
            Map<String, byte[]> files = new TreeMap<>();
            cluster.files(node).forEach((name, bytes) -> files.put(name, bytes.clone()));
            disks.byNode.put(node, files);
        }
        return disks;
    }

    private static MemoryDisk diskWith(Map<String, byte[]> files) {
        var disk = new MemoryDisk(new StoppedClock());
        files.forEach((name, bytes) -> disk.files().put(name, bytes.clone()));
        return disk;
    }

    private static Backup check(Disks disks, String... without) {
        List<DirectoryCopy> copies = new ArrayList<>();
        disks.byNode.forEach((node, files) ->
                copies.add(DirectoryCopy.read(node, diskWith(files), new StoppedClock(), StorageSettings.SMALL)));
        return new Backup(copies, Set.of(without));
    }

    private static void assertRefused(String why, Disks disks, String... without) {
        String message = String.valueOf(assertThrows(IllegalArgumentException.class, () -> check(disks, without))
                .getMessage());
        assertTrue(message.contains(why), message);
    }

    /** The node is not running. */
    private void putBack(String node, Map<String, byte[]> files) {
        cluster.files(node).clear();
        files.forEach((name, bytes) -> cluster.files(node).put(name, bytes.clone()));
    }

    private void restore(Disks disks, String... without) {
        FoundingPlan plan = check(disks, without).restoreAs(RESTORED, cluster.random);
        disks.byNode.forEach((node, files) -> {
            putBack(node, files);
            cluster.files(node).putAll(plan.files(diskWith(Map.of()).blockBytes()));
            cluster.knownCopies.remove(node);
            startRestored(node);
        });
    }

    private void startRestored(String node) {
        cluster.start(RESTORED, node, SEEDS, "host-" + node);
    }

    @Test
    void aPartialBackupIsRefusedUnlessEachGroupLacksOnlyACopyThatIsNamed() {
        start(3);
        Disks all = stopAndCopy(3);
        assertRefused("--without n2", all.without("n2"));
        assertRefused("more than one copy", all.without("n2", "n3"), "n2", "n3");
        cluster.files("n2").clear();
        restore(all.without("n2"), "n2");
        startRestored("n2");
        cluster.forceWhatWaitsFor("n2");
        cluster.awaitSettled(3);
    }

    @Test
    void soIsOneThatLacksAVoterAndALearnerWhichItMayHavePromoted() {
        start(3);
        Disks all = stopAndCopy(3);
        DirectoryCopy third =
                DirectoryCopy.read("n3", diskWith(all.of("n3")), new StoppedClock(), StorageSettings.SMALL);
        third.logs()
                .replaceAll((_, log) -> new DirectoryCopy.LogEnd(
                        log.term(), log.index(), log.configuration().withLearner(new Identity(2, 1)), true));
        String why = String.valueOf(assertThrows(
                        IllegalArgumentException.class, () -> new Backup(List.of(third), Set.of("n1", "n2")))
                .getMessage());
        assertTrue(why.contains("more than one copy"), why);
    }

    @Test
    void aDirectoryWhoseLogHasLostItsEndIsRefused() {
        start(3);
        stopAndCopy(3);
        Set<String> earlier = Set.copyOf(cluster.files("n2").keySet());
        start(3);
        Disks all = stopAndCopy(3);
        assertTrue(all.of("n2").keySet().removeIf(name -> name.startsWith("log-") && !earlier.contains(name)));
        assertRefused("n2 is damaged", all);
    }

    @ParameterizedTest
    @ValueSource(strings = {"record-end-.*", "record-head.*", "record-(end-|head).*"})
    void soIsOneThatHasLostTheRecordsOfItsEndAsWell(String records) {
        start(3);
        stopAndCopy(3);
        Set<String> earlier = Set.copyOf(cluster.files("n2").keySet());
        start(3);
        Disks all = stopAndCopy(3);
        assertTrue(all.of("n2").keySet().removeIf(name -> name.startsWith("log-") && !earlier.contains(name)));
        assertTrue(all.of("n2").keySet().removeIf(name -> name.matches(records)));
        assertRefused("n2 is damaged", all);
    }

    @Test
    void directoriesOfDifferentDaysAreRefused() {
        start(4);
        Disks monday = stopAndCopy(4);
        start(5);
        Disks tuesday = stopAndCopy(5);
        check(monday);
        check(tuesday);
        for (String node : nodes(5)) assertRefused("mixed", monday.with(node, tuesday));
        for (String node : nodes(4)) assertRefused("mixed", tuesday.with(node, monday));
    }

    @Test
    void soAreThoseOfThreeNodesThatShareNoGroupWithAnyOther() {
        ClusterStatus status = start(9);
        Disks monday = stopAndCopy(9);
        start(9);
        cluster.run(2000 * MS);
        List<List<String>> groups = status.shards().stream()
                .map(shard -> Arrays.stream(shard.nodes())
                        .mapToObj(cluster::addressOf)
                        .toList())
                .toList();
        Disks tuesday = stopAndCopy(9);
        check(tuesday);
        for (List<String> members : groups) {
            Disks older = tuesday;
            Disks newer = monday;
            for (String node : members) {
                older = older.with(node, monday);
                newer = newer.with(node, tuesday);
            }
            assertRefused("mixed", older);
            assertRefused("mixed", newer);
            assertRefused("mixed", older.without(members.getFirst()), members.getFirst());
        }
    }

    @Test
    void directoriesThatWereCopiedInTurnAreRefused() {
        start(3);
        Disks rolling = new Disks(new TreeMap<>());
        for (String node : SEEDS) {
            cluster.kill(node);
            rolling = rolling.with(node, copy(List.of(node)));
            cluster.start(node);
            cluster.awaitSettled(3);
        }
        assertRefused("mixed", rolling);
    }

    @Test
    void aBackupFromAnyMomentOfAStartIsTaken() {
        start(4);
        for (int round = 0; round < 30; round++) {
            nodes(4).forEach(cluster::kill);
            nodes(4).forEach(cluster::start);
            cluster.run(cluster.random.nextLong(300, 2000) * MS);
            check(copy(nodes(4)));
        }
    }

    /** Such a member has an identity that is not its process's. */
    @Test
    void aBackupIsTakenAfterMembersHaveLeftANodeAndComeBack() {
        start(4);
        assertTrue(cluster.command(AdminCommand.DRAIN, "n2").ok());
        cluster.await("empty", () -> cluster.node("n2").members().isEmpty());
        assertTrue(cluster.command(AdminCommand.UNDRAIN, "n2").ok());
        cluster.await("refilled", () -> !cluster.node("n2").members().isEmpty());
        cluster.awaitSettled(4);
        restore(stopAndCopy(4));
        cluster.awaitSettled(4);
    }

    @Test
    void aRestoredClusterNeedsAnotherName() {
        start(3);
        Backup backup = check(stopAndCopy(3));
        assertThrows(IllegalArgumentException.class, () -> backup.restoreAs(TestCluster.NAME, cluster.random));
    }

    @Test
    void aRestoredClusterExpiresItsProgramsAndRefusesANodeThatJoinedLater() throws IOException {
        long old = start(4).cluster();
        GoldenScripts.join(cluster);
        assertEquals(1, cluster.status().programs().size());
        Disks backup = stopAndCopy(4);
        start(5);
        stopAndCopy(5);

        ServerNode later = cluster.start("n5");
        restore(backup);
        ClusterStatus status = cluster.awaitSettled(4);
        assertNotEquals(old, status.cluster());
        assertEquals(List.of(), status.programs());
        assertEquals(4, status.shards().size());
        assertFalse(later.health().healthy());
        cluster.await(
                "a full cycle",
                () -> cluster.command(AdminCommand.COLLECT, "").ok()
                        && cluster.status().fullCycles() > status.fullCycles());

        // The old node keeps calling this address.
        cluster.destroy("n3");
        startRestored("n3");
        assertEquals(status.cluster(), cluster.awaitSettled(4).cluster());
        assertEquals(status.cluster(), cluster.node("n3").map().cluster());

        nodes(4).forEach(cluster::kill);
        nodes(4).forEach(this::startRestored);
        assertEquals(status.cluster(), cluster.awaitSettled(4).cluster());
    }

    @Test
    void twoRestoresOfOneBackupDoNotMix() {
        start(3);
        Disks backup = stopAndCopy(3);
        restore(backup);
        cluster.awaitSettled(3);
        Disks first = stopAndCopy(3);
        restore(backup);
        cluster.awaitSettled(3);
        Disks second = stopAndCopy(3);
        assertRefused("different clusters", second.with("n1", first));

        putBack("n1", first.of("n1"));
        SEEDS.forEach(this::startRestored);
        cluster.run(5000 * MS);
        assertTrue(cluster.node("n1").health().problems().getFirst().contains("refuses it"));
    }

    @Test
    void copiesThatArePutBackByHandWaitAndCanNotBeForced() {
        start(4);
        Disks backup = stopAndCopy(4);
        start(5);
        stopAndCopy(5);
        for (String node : nodes(4)) putBack(node, backup.of(node));
        cluster.knownCopies.addAll(nodes(4));
        nodes(5).forEach(cluster::start);
        cluster.run(10_000 * MS);
        assertFalse(cluster.ask("n1", Link.Role.OPERATOR, AdminCommand.RECOVER, "0 force")
                .ok());
        for (String node : nodes(4)) {
            assertEquals(List.of(), cluster.node(node).members());
            assertTrue(cluster.node(node).health().problems().toString().contains("driftwood restore"));
            assertFalse(cluster.node(node).health().healthy());
        }
        restore(stopAndCopy(5).without("n5"));
        cluster.awaitSettled(4);
    }

    @Test
    void aShardWhoseMembersAreAllCopiesWaitsForAnOperatorEvenAfterARestart() {
        ClusterStatus status = start(6);
        int[] directory = cluster.node("n1").map().directory();
        ClusterStatus.Group shard = status.shards().stream()
                .filter(each -> Arrays.stream(each.nodes())
                        .anyMatch(id -> Arrays.stream(directory).noneMatch(member -> member == id)))
                .findFirst()
                .orElseThrow();
        List<String> members =
                Arrays.stream(shard.nodes()).mapToObj(cluster::addressOf).toList();
        Disks backup = stopAndCopy(6);
        start(6);
        members.forEach(cluster::kill);
        members.forEach(node -> putBack(node, backup.of(node)));
        cluster.knownCopies.addAll(members);
        for (int start = 0; start < 2; start++) {
            if (start > 0) members.forEach(cluster::kill);
            members.forEach(cluster::start);
            cluster.run(10_000 * MS);
            assertEquals(Set.of(), cluster.knownCopies);
            for (String node : members) {
                MemberStatus member = cluster.node(node).members().stream()
                        .filter(each -> each.group() == shard.id())
                        .findFirst()
                        .orElseThrow();
                assertTrue(member.problem().contains("only an operator"), member.toString());
            }
        }

        String refusal =
                cluster.command(AdminCommand.RECOVER, shard.id() + " force").text();
        assertTrue(refusal.contains("CONFIRMED WRITES MAY BE LOST"), refusal);
        assertTrue(cluster.salvageWithout().containsKey(shard.id()));
        cluster.awaitSettled(6);
        for (MemberStatus member : cluster.node(members.getFirst()).members()) assertTrue(member.whole());
    }

    @Test
    void oneCopyGoesOnByItselfEvenAfterAPowerCut() {
        start(3);
        Disks old = stopAndCopy(3);
        start(6);
        stopAndCopy(6);
        putBack("n2", old.of("n2"));
        cluster.knownCopies.add("n2");
        start(6);
        assertEquals(Set.of(), cluster.knownCopies);
    }
}
