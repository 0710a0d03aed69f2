package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

/** R14: members whose backlog is a few kilobytes, and takes seconds to apply. */
class ReadinessTest {
    private final Cluster cluster = new Cluster(1, 3, 3, ReplicationSettings.DEFAULT);
    private final TestNode first = cluster.node(1);
    private final TestNode second = cluster.node(2);
    private final TestNode third = cluster.node(3);

    ReadinessTest() {
        cluster.await("node 1 to lead", () -> cluster.leader() == first);
    }

    @Test
    void aRestartedNodeIsNotReadyOrPromotedOrHandedTheLeadUntilItHasReplayed() {
        cluster.run(20_000);
        first.stop();
        cluster.awaitWrite();
        first.applyNs = MILLISECONDS.toNanos(2);
        first.start();
        cluster.await("its replay", () -> {
            boolean isBehind = unapplied(first) > 150;
            if (isBehind) assertFalse(status(first).caughtUp() || first.member().isVoter());
            return first.member().isVoter() && !isBehind;
        });
        while (cluster.leader() != first) assertTrue(cluster.awaitWrite() < 100);
    }

    @Test
    void aStoppingLeaderPassesOverAVoterThatIsBehind() {
        fallBehind(second);
        first.deliver(Replication::transferLeaderships);
        cluster.await("a successor", () -> !first.isLeading());
        cluster.run(20);
        assertEquals(third, cluster.leader());
    }

    /** As a starved one is. It used to give up, take more writes, and try again a second later. */
    @Test
    void aLeaderThatIsSlowToApplyHandsOverAtTheFirstTry() {
        first.applyNs = MILLISECONDS.toNanos(90);
        cluster.await(
                "a backlog", () -> status(first).lastIndex() - status(first).appliedIndex() >= 6);
        first.deliver(Replication::transferLeaderships);
        assertTrue(cluster.runUntil(400, () -> second.isLeading() || third.isLeading()) >= 0);
    }

    @Test
    void aVoterThatIsBehindLetsAnotherBeElected() {
        fallBehind(second);
        // So that only its readiness keeps it from winning.
        third.turnNs = MILLISECONDS.toNanos(30);
        first.kill();
        cluster.await(
                "an election",
                () -> second.member().isElected() || third.member().isElected());
        assertTrue(third.member().isElected());
    }

    @Test
    void theOnlyVoterThatCanBeElectedIsAndThenGivesTheLeadAway() {
        fallBehind(second);
        cluster.isolate(3);
        cluster.writing = true;
        cluster.run(100);
        first.kill();
        cluster.cuts.clear();
        assertTrue(cluster.runUntil(500, () -> second.member().isElected()) >= 0);
        assertTrue(cluster.runUntil(400, () -> cluster.leader() == third) >= 0);
    }

    @Test
    void aVoterThatIsBehindHoldsUpNoWrite() {
        fallBehind(second);
        third.kill();
        cluster.writing = true;
        for (int i = 0; i < 100; i++) assertTrue(cluster.awaitWrite() < 100);
    }

    @Test
    void aLeaderDoesNotOutrunAllWhoCouldSucceedIt() {
        second.applyNs = MILLISECONDS.toNanos(10);
        third.applyNs = MILLISECONDS.toNanos(12);
        long before = status(first).lastIndex();
        cluster.run(20_000);
        long logged = status(first).lastIndex() - before;
        assertTrue(logged > 1700, logged + " entries, where the quicker follower could apply 2,000");
        for (int i = 0; i < 100; i++) assertTrue(cluster.awaitWrite() < 400);
        first.kill();
        assertTrue(cluster.runUntil(1000, () -> second.isLeading() || third.isLeading()) >= 0);
    }

    @Test
    void votersThatAreGainingOnALongReplayHoldUpNoWrite() {
        cluster.run(20_000);
        for (TestNode node : cluster.nodes) node.kill();
        second.applyNs = MILLISECONDS.toNanos(2);
        third.applyNs = MILLISECONDS.toNanos(2);
        for (TestNode node : cluster.nodes) node.start();
        cluster.await("node 1 to lead", () -> cluster.leader() == first);
        cluster.awaitWrite();
        assertTrue(unapplied(second) > 1000 && unapplied(third) > 1000);
        for (int i = 0; i < 100; i++) assertTrue(cluster.awaitWrite() < 100);
    }

    @Test
    void aLearnerThatNeverGainsVotesInTheEndButIsNotHandedTheLead() {
        first.kill();
        first.applyNs = MILLISECONDS.toNanos(6);
        cluster.run(1000);
        first.start();
        cluster.await("its vote", () -> status(first).role() == MemberStatus.Role.FOLLOWER);
        assertEquals(-1, cluster.runUntil(10_000, () -> first.member().isElected()));
        assertFalse(status(first).caughtUp());
    }

    @Test
    void smallEntriesThatTakeLongAreCheckpointedSoThatARestartIsShort() {
        for (TestNode node : cluster.nodes) node.applyNs = MILLISECONDS.toNanos(2);
        cluster.run(60_000);
        third.kill();
        cluster.run(30_000);
        third.start();
        long ms = cluster.await("its return", () -> status(third).caughtUp());
        assertTrue(ms < 10_000, ms + " ms");
    }

    @Test
    void aVoterWhoseDiskHasHungForASecondIsNotCountedOn() {
        third.diskDelayNs = MILLISECONDS.toNanos(60_000);
        cluster.run(1000);
        assertFalse(status(third).caughtUp());
        assertTrue(status(second).caughtUp());
    }

    /** Leaves it with the whole log, and many seconds of that to apply. */
    private void fallBehind(TestNode node) {
        node.applyNs = MILLISECONDS.toNanos(20);
        cluster.run(5000);
        cluster.writing = false;
        cluster.run(200);
        assertTrue(unapplied(node) > 500);
    }

    private long unapplied(TestNode node) {
        return status(requireNonNull(cluster.leader())).appliedIndex()
                - status(node).appliedIndex();
    }

    private static MemberStatus status(TestNode node) {
        return requireNonNull(node.status());
    }
}
