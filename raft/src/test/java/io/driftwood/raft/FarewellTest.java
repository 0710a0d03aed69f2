package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.storage.MemoryDisk;
import io.driftwood.testing.KnownBug;
import io.driftwood.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R10 and R11. The cluster's history fails any test in which a confirmed write is lost, or a read is stale. */
class FarewellTest {
    private static Cluster group(long seed, int members) {
        Cluster cluster = new Cluster(seed, members, members, ReplicationSettings.SMALL);
        cluster.run(300);
        return cluster;
    }

    private static void stop(Cluster cluster, int node) {
        cluster.node(node).stop();
        cluster.run(1500);
    }

    private static void assertWaits(Cluster cluster) {
        cluster.run(5000);
        assertNull(cluster.leader());
    }

    private static void leaveOut(Cluster cluster, int... nodes) {
        cluster.cuts.clear();
        for (int node : nodes) cluster.isolate(node);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void eachMemberOfABareMajorityCanRestartInTurn(int members) {
        Cluster cluster = group(1, members);
        int majority = members / 2 + 1;
        for (int node = majority + 1; node <= members; node++) cluster.isolate(node);
        for (int turn = 0; turn < 12; turn++) {
            stop(cluster, 1 + turn % majority);
            cluster.node(1 + turn % majority).start();
            cluster.awaitWrite();
            cluster.run(200);
        }
        cluster.cuts.clear();
        cluster.settle();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aMemberThatIsBackBeforeItsLeaderStepsDownIsTrustedToo(int members) {
        Cluster cluster = group(1, members);
        for (int node = members / 2 + 2; node <= members; node++)
            cluster.node(node).crash();
        cluster.run(1000);
        cluster.node(2).stop();
        cluster.node(2).start();
        cluster.run(2000);
        cluster.awaitWrite();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aSponsorCanRestartBeforeItsMemberIsBack(int second) {
        Cluster cluster = group(1, 5);
        leaveOut(cluster, 4, 5);
        cluster.run(1500);
        stop(cluster, 1);
        stop(cluster, second);
        cluster.node(second).start();
        cluster.node(1).start();
        cluster.awaitWrite();
    }

    @Test
    void aLearnerCanRestartJustAsItIsPromotedBesideADeadNode() {
        Cluster cluster = new Cluster(1, 4, 3, ReplicationSettings.SMALL);
        cluster.run(300);
        cluster.node(3).crash();
        cluster.writing = false;
        cluster.run(1000);
        cluster.node(4).diskDelayNs = 5_000_000;
        cluster.place(0, 1, 4, 3);
        cluster.await(
                "a learner",
                () -> requireNonNull(cluster.node(4).status()).members().contains(4));
        cluster.node(1).pause(true);
        cluster.run(30);
        cluster.node(1).pause(false);
        stop(cluster, 4);
        cluster.node(4).start();
        cluster.writing = true;
        cluster.awaitWrite();
    }

    @Test
    void aNewVoterCanRestartAtAnyMomentOfAMoveBesideADeadNode() {
        for (int seed = 1; seed <= 15; seed++) {
            Cluster cluster = new Cluster(seed, 4, 3, ReplicationSettings.SMALL);
            cluster.run(300);
            cluster.node(3).crash();
            cluster.run(seed % 2 * 1000L);
            cluster.place(0, 1, 4, 3);
            cluster.await(
                    "a fourth voter",
                    () -> requireNonNull(cluster.node(1).status()).voters().contains(4));
            if (seed % 3 == 0) leaveOut(cluster, 4); // It may then not know that it has been promoted.
            cluster.run(seed % 5);
            leaveOut(cluster);
            stop(cluster, 4);
            cluster.node(4).start();
            cluster.awaitWrite();
        }
    }

    @Test
    void orOnceItHasAcknowledgedTheOldVotersRemoval() {
        assertGoesOnAfterARestartAsAMoveEnds(100, true);
        assertGoesOnAfterARestartAsAMoveEnds(100, false);
    }

    @Test
    void orWhileItSyncsTheOldVotersRemoval() {
        assertGoesOnAfterARestartAsAMoveEnds(1, false);
    }

    /** Node 4 takes node 2's place, and stops so long after it has appended node 2's removal. If node 2 is stopping, that comes while the dead node still votes. */
    private static void assertGoesOnAfterARestartAsAMoveEnds(long afterMs, boolean isLeaverStopping) {
        Cluster cluster = new Cluster(1, 4, 3, ReplicationSettings.SMALL);
        cluster.run(300);
        cluster.node(3).crash();
        cluster.writing = false;
        cluster.run(1000);
        cluster.node(4).diskDelayNs = 5_000_000;
        if (isLeaverStopping) cluster.node(2).deliver(Replication::transferLeaderships);
        cluster.place(0, 1, 4, 3);
        // R9. The directory does this when the grace period is over.
        var suspending = new GroupPlacement(List.of(1, 4, 3), 0, 0, List.of(), List.of(3), List.of());
        cluster.after(29_000_000_000L, () -> cluster.place(suspending));
        cluster.await("removal", () -> {
            var voters = requireNonNull(cluster.node(4).status()).voters();
            return voters.contains(4) && !voters.contains(2);
        });
        assertEquals(
                isLeaverStopping,
                requireNonNull(cluster.node(4).status()).voters().contains(3));
        cluster.run(afterMs);
        stop(cluster, 4);
        cluster.node(4).start();
        cluster.run(5000);
        assertNotNull(
                cluster.leader(),
                () -> "no leader: "
                        + cluster.nodes.stream().map(TestNode::status).toList());
    }

    @Test
    void aDiskFromBeforeTheFarewellIsNotTrusted() {
        Cluster cluster = group(1, 3);
        MemoryDisk old = cluster.node(1).copyOfDisk();
        leaveOut(cluster, 2);
        cluster.run(200);
        leaveOut(cluster, 3);
        stop(cluster, 1);
        cluster.node(1).restartWith(old);
        assertWaits(cluster);
        leaveOut(cluster);
        cluster.awaitWrite();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aSnapshotOfAStoppedNodeGoesOnWithOnlyOneOfItsPartners(int first) {
        Cluster cluster = group(1, 3);
        cluster.node(1).stop();
        MemoryDisk snapshot = cluster.node(1).copyOfDisk();
        int wentOn = 0;
        for (int partner : List.of(first, 5 - first)) {
            leaveOut(cluster, 5 - partner);
            cluster.node(1).restartWith(snapshot);
            cluster.run(5000);
            if (cluster.leader() != null) wentOn++;
        }
        assertEquals(1, wentOn);
        leaveOut(cluster);
        cluster.settle();
        cluster.awaitWrite();
    }

    @Test
    void aSponsorThatHasVotedInOneRecoveryVouchesForNoSecondSuccessor() {
        Cluster cluster = group(1, 3);
        cluster.writing = false;
        cluster.run(300);
        leaveOut(cluster, 3);
        stop(cluster, 1);
        MemoryDisk snapshot = cluster.node(1).copyOfDisk();
        long term = cluster.node(2).member().term();
        long lastIndex = cluster.node(2).member().log().lastIndex();
        // Its vote is slow to leave, and it hears nothing of what came of that.
        cluster.node(2).diskDelayNs = 5_000_000;
        cluster.node(1).start();
        cluster.await("vote", () -> cluster.node(2).member().term() > term);
        cluster.cuts.clear();
        cluster.cuts.addAll(List.of(List.of(1, 2), List.of(3, 2)));
        cluster.writing = true;
        cluster.awaitWrite();
        assertEquals(lastIndex, cluster.node(2).member().log().lastIndex());
        cluster.node(1).crash();
        leaveOut(cluster, 3);
        cluster.node(1).restartWith(snapshot);
        assertWaits(cluster);
    }

    @Test
    void aFarewellSaysNothingOfASuccessorThatHasBeenAMemberSince() {
        Cluster cluster = group(1, 3);
        cluster.node(3).stop();
        MemoryDisk snapshot = cluster.node(3).copyOfDisk();
        cluster.node(3).start();
        cluster.run(500);
        cluster.settle();
        leaveOut(cluster, 1);
        cluster.run(1500);
        cluster.awaitWrite();
        leaveOut(cluster, 2);
        cluster.node(3).restartWith(snapshot);
        assertWaits(cluster);
    }

    @Test
    void aFarewellLapsesOnceTheGroupHasGoneOnWithoutItsMember() {
        Cluster cluster = group(1, 3);
        stop(cluster, 3);
        cluster.run(3000);
        leaveOut(cluster, 2);
        cluster.run(1500);
        cluster.node(3).start();
        assertWaits(cluster);
    }

    @Test
    @KnownBug("zone-dies-during-restart")
    void aMemberIsTrustedThoughAnotherDiedWhileItWasAway() {
        for (int dead : List.of(1, 2)) {
            Cluster cluster = group(1, 3);
            stop(cluster, 3);
            cluster.run(3500);
            cluster.node(dead).crash();
            cluster.run(1000);
            cluster.node(3).start();
            cluster.awaitWrite();
        }
    }

    @Test
    @KnownBug("restart-beside-a-death")
    void aMemberThatCrashesBesideADeadOneGoesOnWithTheThird() {
        Cluster cluster = group(1, 3);
        cluster.node(1).crash();
        cluster.run(3000);
        cluster.node(2).crash();
        cluster.node(2).start();
        cluster.run(2000);
        cluster.awaitWrite();
    }

    @Test
    @KnownBug("two-of-three-come-back")
    void twoOfThreeThatHaveCrashedGoOnWithoutTheThird() {
        Cluster cluster = group(1, 3);
        for (int node = 1; node <= 3; node++) cluster.node(node).crash();
        cluster.node(1).start();
        cluster.node(2).start();
        cluster.run(2000);
        cluster.awaitWrite();
    }

    /** R11. Node 3 is cut off, and the other two stop in turn, so that each pledges itself to the other. */
    private static Cluster pledgedPair() {
        Cluster cluster = group(1, 3);
        cluster.writing = false;
        cluster.run(300);
        leaveOut(cluster, 3);
        stop(cluster, 1);
        stop(cluster, 2);
        return cluster;
    }

    @Test
    void twoThatStoppedBesideASilentThirdGoOnByTheirPledges() {
        Cluster cluster = pledgedPair();
        cluster.node(1).start();
        cluster.node(2).start();
        cluster.writing = true;
        cluster.awaitWrite();
    }

    @Test
    @KnownBug("stop-beside-two-silences")
    void aMemberThatStoppedUnheardGoesOnWithEitherPartner() {
        for (int away : List.of(2, 3)) {
            Cluster cluster = group(1, 3);
            leaveOut(cluster, 2, 3);
            stop(cluster, 1);
            leaveOut(cluster, away);
            cluster.node(1).start();
            cluster.run(5000);
            assertNotNull(cluster.leader());
        }
    }

    @Test
    void pledgesOutlastAHandOverThatArrivesTooLate() {
        Cluster cluster = group(1, 3);
        cluster.writing = false;
        leaveOut(cluster, 3);
        cluster.run(1000);
        cluster.node(2).pause(true);
        cluster.node(1).deliver(Replication::transferLeaderships);
        cluster.run(200);
        stop(cluster, 1);
        cluster.node(2).pause(false);
        cluster.run(1000);
        stop(cluster, 2);
        cluster.node(1).start();
        cluster.node(2).start();
        cluster.run(5000);
        assertNotNull(cluster.leader());
    }

    @Test
    @KnownBug("late-hand-over-voids-pledges")
    void andAnElectionThatIsCutShort() {
        Cluster cluster = group(1, 3);
        cluster.writing = false;
        leaveOut(cluster, 3);
        cluster.run(1000);
        cluster.cuts.add(List.of(2, 1));
        cluster.node(1).deliver(Replication::transferLeaderships);
        cluster.run(200);
        stop(cluster, 1);
        leaveOut(cluster, 3);
        stop(cluster, 2);
        cluster.node(1).start();
        cluster.node(2).start();
        cluster.run(5000);
        assertNotNull(cluster.leader());
    }

    @Test
    void aMemberThatHasVotedInARecoveryWhichItsLogLacksSaysNoFarewell() {
        Cluster cluster = group(1, 3);
        leaveOut(cluster, 3);
        Member voter = cluster.node(1).member();
        voter.vouching().voted(voter.term() + 1);
        stop(cluster, 1);
        cluster.node(1).start();
        assertWaits(cluster);
    }

    @Test
    void aPledgeCountsOnlyBesideItsSponsor() {
        Cluster cluster = pledgedPair();
        leaveOut(cluster);
        cluster.node(2).start();
        assertWaits(cluster);
    }

    @Test
    void aPledgeDoesNotCountOnceItsSponsorHasVoted() {
        Cluster cluster = pledgedPair();
        MemoryDisk snapshot = cluster.node(1).copyOfDisk();
        cluster.node(2).start();
        cluster.node(3).crash();
        cluster.node(3).start();
        cluster.run(100);
        long term = cluster.node(2).member().term();
        long lastIndex = cluster.node(2).member().log().lastIndex();
        // Node 1 hears of node 3 first, so all three recover. Node 2 hears nothing of what came of its vote.
        leaveOut(cluster, 2);
        cluster.node(1).start();
        cluster.run(500);
        cluster.node(2).diskDelayNs = 5_000_000;
        leaveOut(cluster);
        cluster.await("vote", () -> cluster.node(2).member().term() > term);
        cluster.cuts.addAll(List.of(List.of(1, 2), List.of(3, 2)));
        cluster.writing = true;
        cluster.awaitWrite();
        assertEquals(lastIndex, cluster.node(2).member().log().lastIndex());

        cluster.node(1).crash();
        leaveOut(cluster, 3);
        cluster.node(1).restartWith(snapshot);
        assertWaits(cluster);
    }

    @Test
    void aRunningMemberThatHasPledgedItselfGoesOnWithNobodyElse() {
        Cluster cluster = group(1, 3);
        leaveOut(cluster, 3);
        stop(cluster, 1);
        cluster.node(2).deliver(replication -> replication.outwaited(List.of(3), false));
        cluster.run(1000);
        MemoryDisk snapshot = cluster.node(2).copyOfDisk();
        leaveOut(cluster);
        assertWaits(cluster);

        leaveOut(cluster, 3);
        cluster.node(2).restartWith(snapshot);
        cluster.node(1).start();
        cluster.awaitWrite();
    }

    /** Members stop or outwait others behind random cuts, and one snapshot then meets two bare majorities in turn. */
    @Slow
    @Test
    void pledgesAndASnapshotLoseNothing() {
        int wentOn = 0;
        for (int seed = 0; seed < Integer.getInteger("seeds", 100); seed++) {
            int members = seed % 2 == 0 ? 3 : 5;
            Cluster cluster = group(seed, members);
            for (int node : shuffled(cluster)) {
                List<Integer> silent = shuffled(cluster).subList(0, members / 2);
                if (cluster.random.nextBoolean()) leaveOutAll(cluster, silent);
                if (cluster.random.nextInt(4) > 0) cluster.node(node).stop();
                else cluster.node(node).deliver(replication -> replication.outwaited(silent, false));
                cluster.run(cluster.random.nextInt(1500));
            }
            List<Integer> order = shuffled(cluster);
            TestNode restored = cluster.node(order.getLast());
            MemoryDisk snapshot = restored.copyOfDisk();
            for (int side = 0; side < members - 1; side += members / 2) {
                leaveOutAll(cluster, order.subList(side, side + members / 2));
                restored.restartWith(snapshot);
                for (int node : order) cluster.node(node).start();
                cluster.run(3000);
                if (cluster.leader() != null) wentOn++;
            }
            heal(cluster);
        }
        assertTrue(wentOn > 0, "no bare majority went on");
    }

    private static void leaveOutAll(Cluster cluster, List<Integer> nodes) {
        cluster.cuts.clear();
        nodes.forEach(cluster::isolate);
    }

    private static List<Integer> shuffled(Cluster cluster) {
        int members = cluster.nodes.size();
        return cluster.random
                .ints(1, members + 1)
                .distinct()
                .limit(members)
                .boxed()
                .toList();
    }

    /** Bare majorities come and go, members stop and crash, and one disk keeps going back to snapshots of its stopped node. */
    @Slow
    @Test
    void stopsCutsAndSnapshotsLoseNothing() {
        int wentOn = 0;
        for (int seed = 0; seed < Integer.getInteger("seeds", 100); seed++) {
            try {
                wentOn += play(group(seed, seed % 2 == 0 ? 3 : 5));
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
            }
        }
        assertTrue(wentOn > 0, "no restart beside a cut was followed by a write");
    }

    /** Sponsors stop while those that they sponsor are down, and one snapshot then meets two bare majorities in turn. */
    @Slow
    @Test
    void overlappingStopsAndASnapshotLoseNothing() {
        int wentOn = 0;
        for (int seed = 0; seed < Integer.getInteger("seeds", 100); seed++) {
            Cluster cluster = group(seed, 5);
            int[] stopped =
                    cluster.random.ints(1, 6).distinct().limit(3 + seed % 2).toArray();
            for (int node : stopped) cluster.node(node).stop();
            TestNode restored = cluster.node(stopped[cluster.random.nextInt(stopped.length)]);
            MemoryDisk snapshot = restored.copyOfDisk();
            int[] others = cluster.random
                    .ints(1, 6)
                    .filter(node -> node != restored.id)
                    .distinct()
                    .limit(4)
                    .toArray();
            for (int side = 0; side < 4; side += 2) {
                leaveOut(cluster, others[side], others[side + 1]);
                restored.restartWith(snapshot);
                for (int node : stopped) cluster.node(node).start();
                cluster.run(4000);
                if (cluster.leader() != null) wentOn++;
            }
            heal(cluster);
        }
        assertTrue(wentOn > 0, "no bare majority went on");
    }

    private static int play(Cluster cluster) {
        int members = cluster.nodes.size();
        TestNode restored = cluster.node(1 + cluster.random.nextInt(members));
        List<MemoryDisk> snapshots = new ArrayList<>(List.of(restored.copyOfDisk()));
        int wentOn = 0;
        for (int step = 0; step < 50; step++) {
            TestNode node = cluster.random.nextBoolean() ? restored : cluster.node(1 + cluster.random.nextInt(members));
            switch (cluster.random.nextInt(10)) {
                case 0, 1, 2, 3 -> {
                    node.stop();
                    if (node == restored) snapshots.add(node.copyOfDisk());
                }
                case 4, 5 -> restored.restartWith(snapshots.getLast());
                case 6 -> restored.restartWith(snapshots.get(cluster.random.nextInt(snapshots.size())));
                case 7 -> cluster.jitterNs = 1L << cluster.random.nextInt(28);
                default -> heal(cluster);
            }
            if (cluster.random.nextBoolean())
                leaveOut(
                        cluster,
                        cluster.random
                                .ints(1, members + 1)
                                .distinct()
                                .limit(members / 2)
                                .toArray());
            boolean isBare =
                    !node.isUp() && !cluster.cuts.isEmpty() && !cluster.cuts.contains(List.of(node.id, node.id));
            long before = cluster.history.acknowledged;
            node.start();
            cluster.run(1 + cluster.random.nextInt(cluster.random.nextBoolean() ? 400 : 2000));
            if (isBare && cluster.history.acknowledged > before + 50) wentOn++;
        }
        heal(cluster);
        return wentOn;
    }

    private static void heal(Cluster cluster) {
        leaveOut(cluster);
        cluster.jitterNs = 1;
        cluster.awaitWrite();
        cluster.settle();
    }
}
