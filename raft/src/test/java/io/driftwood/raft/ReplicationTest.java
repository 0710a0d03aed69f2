package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.MemoryDisk;
import io.driftwood.storage.Packer;
import io.driftwood.testing.KnownBug;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scripted runs of one group. Times are the made-up clock's. {@link History} checks R1 and R2 throughout. */
class ReplicationTest {
    private final Cluster cluster = new Cluster(1, 6, 3, ReplicationSettings.SMALL);

    private MemberStatus status(int node) {
        return requireNonNull(cluster.node(node).status());
    }

    private long longestGapMs(long forMs) {
        long longest = 0;
        for (long endNs = cluster.nowNs + forMs * 1_000_000; cluster.nowNs < endNs; )
            longest = Math.max(longest, cluster.awaitWrite());
        return longest;
    }

    private void assertNoWrites() {
        cluster.run(20);
        long before = cluster.history.acknowledged;
        cluster.run(5000);
        assertEquals(before, cluster.history.acknowledged);
    }

    @Test
    void theLogStaysBounded() {
        cluster.run(20_000);
        assertTrue(cluster.history.acknowledged > 4000 && cluster.history.reads > 4000);
        assertTrue(cluster.node(1).storage().logBytes() < 150_000);
        assertEquals(0, cluster.history.restores, "no checkpoint made a follower need a copy");
    }

    @Test
    void entriesThatTakeManyTurnsAreAppliedOnceAndStillCheckpointed() {
        cluster.history.sliceBytes = 1;
        for (int round = 0; round < 12; round++) {
            cluster.run(2000);
            cluster.node(1 + round % 3).restartWith(cluster.node(1 + round % 3).copyOfDisk());
        }
        cluster.awaitWrite();
        assertTrue(cluster.history.interruptions > 100_000 && cluster.history.checkpoints > 20);
    }

    @Test
    void aGroupWithNoMajorityDoesNotKeepTheNodesLogFromBeingTrimmed() {
        cluster.run(1000);
        cluster.isolate(1);
        cluster.node(2).pause(true);
        cluster.run(1000);
        long last = status(1).lastIndex();
        assertTrue(last > status(1).appliedIndex());
        TestNode node = cluster.node(1);
        byte[] solid = new byte[20_000];
        Arrays.fill(solid, (byte) 1); // Zeros would be packed, and stay under the bound with no trimming.
        for (int i = 0; i < 100; i++) {
            node.deliver(_ -> {
                GroupLog other = node.storage().group(7);
                other.append(1, 1, 0, new Packer().pack(solid, 0, solid.length));
                other.drop();
            });
            cluster.run(100);
        }
        assertTrue(
                node.storage().logBytes() < 300_000, "bytes: " + node.storage().logBytes());

        cluster.nodes.forEach(each -> each.restartWith(each.copyOfDisk()));
        assertEquals(last, status(1).lastIndex());
        cluster.cuts.clear();
        cluster.settle();
        cluster.awaitWrite();
    }

    @Test
    void anIdleGroupIsQuiet() {
        cluster.writing = false;
        cluster.run(1000);
        long frames = cluster.frames;
        long term = status(1).term();
        cluster.run(10_000);
        assertTrue(cluster.frames - frames <= 400, "frames: " + (cluster.frames - frames));
        assertEquals(term, status(1).term());
    }

    @Test
    void aPausedFollowerCostsMillisecondsAndNoElection() {
        long term = status(1).term();
        for (int node : new int[] {2, 3, 2}) {
            cluster.node(node).pause(true);
            assertTrue(longestGapMs(3000) <= 12); // Writes come up to 8 ms apart anyway.
            cluster.node(node).pause(false);
            cluster.run(1000);
        }
        assertEquals(term, status(1).term());
    }

    @Test
    void writesWaitForTwoDisksAndReadsForNone() {
        for (int[] slow : new int[][] {{2, 3}, {1, 2}}) {
            for (int node : slow) cluster.node(node).diskDelayNs = 6_000_000_000L;
            long reads = cluster.history.reads;
            assertNoWrites();
            assertTrue(cluster.history.reads > reads + 1000);
            for (int node : slow) cluster.node(node).diskDelayNs = 0;
            cluster.run(8000);
        }
    }

    @Test
    void slowDisksStillElectAndRecover() {
        for (TestNode node : cluster.nodes) node.diskDelayNs = 700_000_000;
        cluster.node(1).crash();
        cluster.run(2000);
        cluster.awaitWrite();
        for (TestNode node : cluster.nodes) node.restartWith(node.copyOfDisk());
        cluster.awaitWrite();
    }

    @Test
    void aDeposedLeaderDoesNotGoOnAloneWithTwoEmptyDisks() {
        cluster.run(500);
        cluster.isolate(1);
        cluster.node(1).pause(true);
        cluster.run(2000);
        cluster.awaitWrite();
        for (int node = 2; node <= 3; node++)
            cluster.node(node).restartWith(cluster.node(node).emptyDisk());
        cluster.run(500);
        cluster.cuts.clear();
        // It still takes itself for the leader, and drops one of the two. That does not make the other a minority.
        cluster.node(1).pause(false);
        assertNoWrites();
        assertTrue(status(1).problem().contains("only an operator"), status(1).problem());
    }

    @Test
    void aConfigurationThatMayNotBeCommittedExcusesNobodyFromARecovery() {
        // Node 1 learns that node 3 has restarted, and drops it. But it is cut off from 2, so that is never committed.
        cluster.cuts.addAll(List.of(List.of(1, 2), List.of(2, 1)));
        cluster.place(0, 1, 2);
        cluster.isolate(4);
        cluster.node(3).restartWith(cluster.node(3).copyOfDisk());
        cluster.await("change", () -> status(1).members().equals(List.of(1, 2)));
        cluster.place(0, 1, 2, 4);
        cluster.run(10);
        cluster.nodes.forEach(TestNode::crash);
        cluster.cuts.clear();
        cluster.node(1).start();
        cluster.node(2).start();
        assertNoWrites();
        assertEquals(List.of(3), status(1).waitingFor());
    }

    @Test
    void aSilentLeaderIsReplacedAndThenGetsItsPlaceBack() {
        cluster.run(500);
        cluster.node(1).pause(true);
        assertTrue(longestGapMs(2000) < 400);
        cluster.node(1).pause(false);
        assertTrue(longestGapMs(5000) < 30);
        assertTrue(cluster.node(1).isLeading());
    }

    @Test
    void aKilledLeaderIsReplacedSooner() {
        cluster.run(500);
        cluster.node(1).kill();
        assertTrue(longestGapMs(1000) < 60);
    }

    @Test
    void aLeaderThatCannotHearMakesWay() {
        cluster.cuts.addAll(List.of(List.of(2, 1), List.of(3, 1)));
        cluster.run(5);
        assertTrue(longestGapMs(3000) < 1200);
    }

    @Test
    void aQuickRestartReusesItsOwnLog() {
        cluster.run(2000);
        cluster.node(3).kill();
        cluster.run(50);
        long restores = cluster.history.restores;
        cluster.node(3).start();
        assertEquals(MemberStatus.Role.RECOVERING, status(3).role());
        cluster.settle();
        assertEquals(restores + 1, cluster.history.restores, "its own checkpoint, and no other");
    }

    @Test
    void aRollingRestartHandsOverFirst() {
        for (int node = 1; node <= 3; node++) {
            cluster.node(node).deliver(Replication::transferLeaderships);
            assertTrue(longestGapMs(300) < 30);
            assertFalse(cluster.node(node).isLeading());
            cluster.node(node).kill();
            cluster.node(node).start();
            assertTrue(longestGapMs(1000) < 30);
            assertTrue(cluster.isSettled());
        }
    }

    @Test
    void anOldDiskDoesNotVoteWhileTheLatestMemberIsCutOff() {
        cluster.run(500);
        MemoryDisk old = cluster.node(2).copyOfDisk();
        cluster.isolate(3);
        cluster.run(500);
        cluster.cuts.clear();
        cluster.isolate(1);
        cluster.node(2).restartWith(old);
        assertNoWrites();
        assertEquals(List.of(1), status(2).waitingFor());
        cluster.cuts.clear();
        cluster.awaitWrite();
        cluster.settle();
    }

    @Test
    void afterAPowerCutItWaitsForAllAndSurvivesOneEmptyDisk() {
        cluster.run(2000);
        cluster.nodes.forEach(TestNode::crash);
        cluster.node(2).restartWith(cluster.node(2).emptyDisk());
        cluster.node(3).start();
        assertNoWrites();
        cluster.node(1).start();
        assertNoWrites();
        assertTrue(cluster.asksForOperator());
        cluster.excuse();
        assertTrue(cluster.awaitWrite() < 500);
        cluster.settle();
    }

    /** It can't be told from {@link ForgetfulWitnessTest}'s case, in which it must not. */
    @Test
    @KnownBug("tester-core-1")
    void afterAPowerCutWithOneEmptyDiskItGoesOnByItself() {
        cluster.run(2000);
        cluster.nodes.forEach(node -> node.restartWith(node.id == 2 ? node.emptyDisk() : node.copyOfDisk()));
        cluster.awaitWrite();
    }

    @Test
    void anOperatorsWordIsGoodForOneLostDiskOnceAndTakesNoEpoch() {
        for (int round = 0; round < 2; round++) {
            cluster.run(1000);
            cluster.nodes.forEach(node -> node.restartWith(node.id == 2 ? node.emptyDisk() : node.copyOfDisk()));
            assertNoWrites();
            cluster.excuse();
            cluster.settle();
            assertEquals(0, status(1).epoch());
        }
        cluster.nodes.forEach(node -> node.restartWith(node.id < 3 ? node.emptyDisk() : node.copyOfDisk()));
        cluster.run(1000);
        cluster.excuse();
        assertNoWrites();
    }

    @Test
    void twoLostDisksTakeAnOperator() {
        cluster.run(1000);
        cluster.node(1).restartWith(cluster.node(1).emptyDisk());
        cluster.node(2).restartWith(cluster.node(2).emptyDisk());
        assertNoWrites();
        assertTrue(status(3).problem().contains("operator"), status(3).problem());
    }

    @Test
    void aGroupWithNoDataLeftIsNotTakenForEmpty() {
        cluster.run(1000);
        for (TestNode node : cluster.nodes) node.restartWith(node.emptyDisk());
        assertNoWrites();
        assertNull(cluster.leader());

        cluster.excuse();
        assertNoWrites();
        assertTrue(cluster.mayHaveLostWrites());
    }

    @Test
    void noWordMakesItGoOnFromASurvivorThatMayLackWrites() {
        cluster.run(1000);
        cluster.writing = false;
        cluster.run(200);
        cluster.isolate(3);
        cluster.writing = true;
        cluster.run(1000);
        cluster.node(1).crash();
        cluster.node(2).crash();
        cluster.cuts.clear();
        assertNoWrites();

        cluster.excuse(1, 2);
        assertNoWrites();
        assertTrue(status(3).outlook().doubt().contains("[1, 2]"), status(3)::toString);
        cluster.place(new GroupPlacement(List.of(3, 4, 5), 1, 3, List.of()));
        cluster.run(500);
        cluster.excuse(1, 2);
        assertNoWrites();
        assertTrue(cluster.mayHaveLostWrites());
    }

    @Test
    void theGroupMovesAndLeavesNoDataBehind() {
        cluster.run(2000);
        cluster.place(0, 4, 5, 6);
        assertTrue(longestGapMs(8000) < 30);
        assertTrue(cluster.isSettled() && cluster.node(4).isLeading());
        for (int node = 1; node <= 3; node++) {
            GroupLog left = cluster.node(node).storage().group(Cluster.GROUP);
            assertTrue(left.lastIndex() == 0 && left.checkpoint() == null);
        }
        assertEquals(3, cluster.history.openMachines);
    }

    @Test
    void aReplacedMemberIsNotWaitedForAfterAPowerCut() {
        cluster.node(3).crash();
        cluster.writing = false;
        cluster.place(0, 1, 2, 4);
        cluster.settle();
        cluster.run(200);
        for (int node : new int[] {1, 2, 4})
            cluster.node(node).restartWith(cluster.node(node).copyOfDisk());
        cluster.settle();
    }

    @Test
    void aMemberThatDeletedItsCopyRemembersThatThereIsALaterOne() {
        cluster.run(500);
        MemoryDisk old = cluster.node(1).copyOfDisk();
        cluster.isolate(2);
        cluster.node(3).deliver(Replication::transferLeaderships); // Otherwise it would stay while node 2 is silent.
        cluster.place(0, 1, 2, 4);
        cluster.await("deletion", () -> cluster.node(3).status() == null);
        cluster.run(500);
        cluster.nodes.forEach(TestNode::crash);
        cluster.cuts.clear();
        // Only node 4 has the latest writes, and neither an old log nor the placement names it.
        cluster.place(0, 1, 2, 3);
        cluster.node(1).restartWith(old);
        cluster.node(2).start();
        cluster.node(3).start();
        assertNoWrites();
        assertEquals(List.of(4), status(2).waitingFor());
        cluster.node(4).start();
        cluster.awaitWrite();
    }

    @Test
    void membersThatTheGroupLeftBehindDoNotReviveIt() {
        cluster.run(500);
        MemoryDisk second = cluster.node(2).copyOfDisk();
        MemoryDisk third = cluster.node(3).copyOfDisk();
        GroupPlacement stale = cluster.placement;
        cluster.place(0, 4, 5, 6);
        cluster.run(8000);
        for (int node = 4; node <= 6; node++) cluster.node(node).crash();
        cluster.placement = stale;
        cluster.node(2).restartWith(second);
        cluster.node(3).restartWith(third);
        assertNoWrites();
        assertNull(cluster.leader());
    }
}
