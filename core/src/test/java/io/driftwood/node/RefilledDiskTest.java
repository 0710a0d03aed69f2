package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link.Role;
import io.driftwood.raft.MemberStatus;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RemovalPlan;
import io.driftwood.wire.RemovalPlan.Action;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.AskMessage;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** R4. A disk that was emptied is a lost one until it has been refilled, though it has the start of a log meanwhile. */
class RefilledDiskTest {
    private static final int SHARD = 1;

    private final TestCluster cluster = TestCluster.of(3);
    private long committed;

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aRestartWithAnEmptyDiskWaitsForAnOperatorWhoIsToldWhatToDo() {
        loseOneDiskWhileAnotherIsBehind();
        String problems = ClusterStatus.read(Reader.of(
                        cluster.ask("n1", Role.PROGRAM, AdminCommand.STATUS, "").bytes()))
                .problems()
                .toString();
        assertTrue(problems.contains("Start every node") && problems.contains("'driftwood recover 0'"), problems);

        forceTheDirectory();
        String dryRun = cluster.command(AdminCommand.RECOVER, "" + SHARD).text();
        assertTrue(dryRun.contains("Nothing confirmed can be lost, unless"), dryRun);
        cluster.run(2000 * MS);
        assertEquals(0, member("n1").leader());
        for (int shard = 1; shard <= 3; shard++) force(shard);
        cluster.awaitSettled(3);
        assertTrue(member("n2").appliedIndex() > committed);
        assertEquals(0, member("n2").epoch());
    }

    @Test
    void aDiskThatIsStillBeingRefilledProvesNothing() {
        loseTheLeaderWhileItRefillsADisk();
        TestCluster.Answer answer = cluster.ask(cluster.coordinator(), Role.OPERATOR, AdminCommand.RECOVER, "gone 1");
        assertTrue(answer.ok(), answer.text());
        assertEquals(
                List.of(Action.SALVAGE),
                RemovalPlan.read(Reader.of(answer.bytes())).steps().stream()
                        .filter(step -> step.group() == SHARD)
                        .map(RemovalPlan.Step::action)
                        .toList());
    }

    /** docs/operating/failures.md: to move a file out of the directory "counts as one lost disk". */
    @Test
    void norDoesOneThatHasLostTheNewestPartOfItsLog() {
        cluster.kill("n2");
        Map<String, byte[]> files = new TreeMap<>();
        cluster.files("n2").forEach((name, bytes) -> files.put(name, bytes.clone()));
        cluster.start("n2");
        cluster.awaitSettled(3);
        cluster.kill("n3");
        cluster.run(2000 * MS);
        cluster.files("n2").forEach((name, bytes) -> {
            if (name.startsWith("record-")) files.put(name, bytes.clone());
        });
        cluster.destroy("n1");
        cluster.destroy("n2");
        cluster.giveFiles("n2", files);
        cluster.start("n3");
        // It must still know after another restart.
        cluster.start("n2");
        cluster.run(1000 * MS);
        cluster.kill("n2");
        cluster.start("n2");
        cluster.run(5000 * MS);
        TestCluster.Answer answer = cluster.ask("n2", Role.OPERATOR, AdminCommand.RECOVER, "gone 1");
        List<RemovalPlan.Step> steps =
                RemovalPlan.read(Reader.of(answer.bytes())).steps();
        assertEquals(
                Collections.nCopies(4, Action.SALVAGE),
                steps.stream().map(RemovalPlan.Step::action).toList());
    }

    @Test
    void norDoesOneWhoseNewestFileIsCutShort() {
        RemovalPlan.Step step = removeANodeBesideALogThatIsCutShort();
        assertTrue(member("n2").lastIndex() < committed && member("n3").lastIndex() < committed);
        assertEquals(Action.SALVAGE, step.action());
    }

    /** A power cut can leave the same bytes, so it restarts unaided, and is trusted again once it has caught up. */
    @Test
    void norDoesOneWhoseLastBatchIsDamagedWithItsRecord() {
        damageTheLastBatchOfN2();
        cluster.start("n3");
        // It must still know after another restart.
        cluster.start("n2");
        cluster.run(1000 * MS);
        cluster.kill("n2");
        cluster.start("n2");
        RemovalPlan.Step step = planToRemoveN1();
        assertTrue(member("n2").whole() && member("n2").lastIndex() < committed);
        assertEquals(Action.SALVAGE, step.action());
        assertTrue(step.text().contains("last write to the disks of nodes [2]"), step.text());
    }

    @Test
    void soNoWordMakesItGoOnAndTheNodeThatHasThatBatchLosesNothingByComingBack() {
        damageTheLastBatchOfN2();
        cluster.start("n2");
        cluster.start("n3");
        cluster.run(5000 * MS);
        for (int round = 0; round < 3; round++) {
            cluster.ask("n2", Role.OPERATOR, AdminCommand.RECOVER, "gone 1 force");
            cluster.run(2000 * MS);
        }
        assertEquals(0, member("n2").leader());
        assertTrue(
                requireNonNull(cluster.salvage("n1").preview("next")).losses().containsKey(SHARD));
        cluster.start("n1");
        cluster.awaitSettled(3);
        assertTrue(member("n2").appliedIndex() > committed);
    }

    @Test
    @KnownBug("tester-core-1")
    void aPowerCutThatTakesOneDiskAndTearsAnothersLastWriteNeedsNoSalvage() {
        tearTheNextBatchOfN2();
        cluster.files("n3").clear();
        TestCluster.SEEDS.forEach(cluster::start);
        cluster.run(5000 * MS);
        forceTheDirectory();
        for (int shard = 1; shard <= 3; shard++) force(shard);
        cluster.awaitSettled(3);
    }

    /** Cuts the power of every node as that batch reaches the disk, so that nobody hears that n2 has it. */
    private void tearTheNextBatchOfN2() {
        cluster.run(1000 * MS);
        Map<String, byte[]> files = new TreeMap<>();
        cluster.files("n2").forEach((name, bytes) -> files.put(name, bytes.clone()));
        cluster.send(cluster.coordinator(), Role.OPERATOR, ask(AdminCommand.COLLECT, ""));
        awaitClosely(() -> changedEndRecords(files) > 0);
        TestCluster.SEEDS.forEach(cluster::kill);
        damageWhatN2HasWrittenSince(files);
    }

    @Test
    void butThatOneDoesOnceItHasCaughtUp() {
        damageTheLastBatchOfN2();
        TestCluster.SEEDS.forEach(cluster::start);
        cluster.awaitSettled(3);
        cluster.destroy("n1");
        cluster.kill("n3");
        cluster.start("n3");
        assertEquals(Action.EXCUSE, planToRemoveN1().action());
    }

    /** Stops every node. Only n1 and n2 had that batch, and the shard has committed an entry of it. */
    private void damageTheLastBatchOfN2() {
        cluster.kill("n3");
        Map<String, byte[]> files = new TreeMap<>();
        // A second batch may be written meanwhile. To damage both records would be another fault: a lost disk.
        for (int tries = 0; tries == 0 || changedEndRecords(files) != 1; tries++) {
            assertTrue(tries < 20, "no entry was committed with just one batch");
            cluster.run(1000 * MS);
            cluster.send(cluster.coordinator(), Role.OPERATOR, ask(AdminCommand.COLLECT, ""));
            long before = member("n2").lastIndex();
            awaitClosely(() -> member("n2").lastIndex() > before);
            cluster.files("n2").forEach((name, bytes) -> files.put(name, bytes.clone()));
            awaitClosely(() -> member("n1").appliedIndex() > before);
        }
        committed = member("n1").appliedIndex();
        cluster.kill("n1");
        cluster.kill("n2");
        damageWhatN2HasWrittenSince(files);
    }

    private void damageWhatN2HasWrittenSince(Map<String, byte[]> files) {
        cluster.files("n2").forEach((name, bytes) -> {
            int changed = Arrays.mismatch(files.getOrDefault(name, bytes), bytes);
            if (changed >= 0) bytes[changed] ^= 1;
        });
    }

    private long changedEndRecords(Map<String, byte[]> earlier) {
        return cluster.files("n2").entrySet().stream()
                .filter(file -> file.getKey().startsWith("record-end"))
                .filter(file -> !Arrays.equals(file.getValue(), earlier.get(file.getKey())))
                .count();
    }

    private static Writer ask(AdminCommand command, String arguments) {
        return new AskMessage(1, 0, command.word(), arguments.getBytes(StandardCharsets.UTF_8)).frame(new Writer(), 0);
    }

    @Test
    void aNodeThatStopsBeforeItsGroupsHaveStartedStillKnowsOfTheLoss() {
        TestCluster.SEEDS.forEach(cluster::kill);
        cluster.files("n2").keySet().removeIf(name -> name.startsWith("record-end"));
        cluster.knownCopies.add("n2");
        cluster.start("n2");
        cluster.run(1000 * MS);
        cluster.kill("n2");
        cluster.knownCopies.clear();
        cluster.start("n2");
        assertFalse(member("n2").whole());
    }

    /** Only n1 and n2 have the shard's last entries. Then n1 is lost, and so is what n2 added to its file for them. */
    private RemovalPlan.Step removeANodeBesideALogThatIsCutShort() {
        cluster.kill("n2");
        cluster.start("n2");
        cluster.awaitSettled(3);
        cluster.kill("n3");
        cluster.run(1000 * MS);
        Map<String, Integer> lengths = new TreeMap<>();
        cluster.files("n2").forEach((name, bytes) -> lengths.put(name, bytes.length));
        cluster.command(AdminCommand.COLLECT, "");
        cluster.run(200 * MS);
        committed = member("n2").appliedIndex();
        cluster.destroy("n1");
        cluster.kill("n2");
        cluster.files("n2")
                .replaceAll((name, bytes) -> name.startsWith("log-")
                        ? Arrays.copyOf(bytes, lengths.getOrDefault(name, bytes.length))
                        : bytes);
        cluster.start("n2");
        cluster.start("n3");
        return planToRemoveN1();
    }

    private RemovalPlan.Step planToRemoveN1() {
        cluster.run(5000 * MS);
        TestCluster.Answer answer = cluster.ask("n2", Role.OPERATOR, AdminCommand.RECOVER, "gone 1");
        return RemovalPlan.read(Reader.of(answer.bytes())).steps().stream()
                .filter(step -> step.group() == SHARD)
                .findFirst()
                .orElseThrow();
    }

    /** With two disks lost, only a salvage can make it go on, and in a new era (H2). */
    @Test
    void aShardDoesNotGoOnByItselfFromADiskThatWasStillBeingRefilled() {
        loseTheLeaderWhileItRefillsADisk();
        cluster.start("n1");
        cluster.run(3000 * MS);
        for (String address : TestCluster.SEEDS)
            assertNotEquals(MemberStatus.Role.LEADER, member(address).role());
        assertFalse(cluster.command(AdminCommand.RECOVER, SHARD + " force").ok());
        assertTrue(cluster.salvageWithout().containsKey(SHARD));
        cluster.awaitSettled(3);
        assertEquals(1, cluster.node("n2").map().ancestry().era());
    }

    private void loseOneDiskWhileAnotherIsBehind() {
        cluster.kill("n3");
        for (int cycle = 0; cycle < 40; cycle++) {
            cluster.command(AdminCommand.COLLECT, "");
            cluster.run(200 * MS);
        }
        committed = member("n1").appliedIndex();
        cluster.destroy("n2");
        cluster.start("n2");
        cluster.start("n3");
        cluster.run(5000 * MS);
    }

    /** Leaves n2 with the first part of the shard's log, n3 with an old log, and n1 destroyed. */
    private void loseTheLeaderWhileItRefillsADisk() {
        loseOneDiskWhileAnotherIsBehind();
        forceTheDirectory();
        // The refill would be over by the time that the answer had been waited for.
        cluster.send(cluster.coordinator(), Role.OPERATOR, ask(AdminCommand.RECOVER, SHARD + " force"));
        awaitClosely(() -> member("n1").role() == MemberStatus.Role.LEADER);
        cluster.cut("n1", "n3");
        awaitClosely(() -> member("n2").lastIndex() > 0);
        cluster.destroy("n1");
        cluster.heal();
        cluster.run(5000 * MS);
        long kept = Math.max(member("n2").lastIndex(), member("n3").lastIndex());
        assertTrue(member("n2").lastIndex() > 0 && kept < committed, kept + " of " + committed);
    }

    private void awaitClosely(BooleanSupplier condition) {
        for (int step = 0; step < 1_000_000 && !condition.getAsBoolean(); step++) cluster.run(MS / 100);
    }

    private void forceTheDirectory() {
        TestCluster.Answer answer = cluster.ask("n1", Role.OPERATOR, AdminCommand.RECOVER, "0 force");
        assertTrue(answer.ok(), answer.text());
        cluster.run(5000 * MS);
    }

    private void force(int shard) {
        TestCluster.Answer answer = cluster.command(AdminCommand.RECOVER, shard + " force");
        assertTrue(answer.ok(), answer.text());
    }

    private MemberStatus member(String address) {
        return requireNonNull(cluster.node(address).member(SHARD));
    }
}
