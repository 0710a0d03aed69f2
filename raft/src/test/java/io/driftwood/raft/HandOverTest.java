package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

/** What a leader remembers of the others' speed, as the lead changes hands. */
class HandOverTest {
    private final Cluster cluster = new Cluster(1, 3, 3, ReplicationSettings.DEFAULT);

    @Test
    void aNodeThatIsTooSlowToLeadIsNamedAtEveryMoment() {
        TestNode leader = passOverTheFirst();
        assertEquals(
                -1, cluster.runUntil(20_000, () -> !status(leader).problem().contains("node 1 takes")));
    }

    @Test
    void itIsNotBlamedOnTheNextPreferredNode() {
        TestNode leader = passOverTheFirst();
        cluster.place(0, 5 - leader.id, leader.id, 1);
        assertEquals("", status(leader).problem());
    }

    @Test
    void theEntriesThatTimeItDoNotPileUpInALogThatIsStuck() {
        TestNode leader = passOverTheFirst();
        long before = status(leader).lastIndex();
        cluster.node(1).diskDelayNs = MILLISECONDS.toNanos(3_600_000);
        cluster.node(5 - leader.id).diskDelayNs = MILLISECONDS.toNanos(3_600_000);
        cluster.writing = true;
        cluster.run(300_000);
        long added = status(leader).lastIndex() - before;
        assertTrue(added <= 32, added + " entries");
    }

    /** Node 3 asks for votes while it is behind, and is caught up long before the next election. */
    @Test
    void aNewLeaderDoesNotResendWhatAVoterLackedLongAgo() {
        cluster.place(0, 1, 2, 3);
        cluster.await("node 1 to lead", () -> cluster.leader() == cluster.node(1));
        cluster.cuts.add(List.of(1, 3));
        cluster.run(1000);
        cluster.cuts.clear();
        cluster.run(20_000);
        cluster.writing = false;
        cluster.run(1000);

        long before = cluster.bytes;
        cluster.node(1).crash();
        cluster.await("node 2 to lead", () -> cluster.leader() == cluster.node(2));
        long sent = cluster.bytes - before;
        assertTrue(sent < 10_000, sent + " bytes");
    }

    @Test
    void aVoterThatHasJustWokenTakesAFreshHandOverAtTheFirstTry() {
        cluster.await("node 1 to lead", () -> cluster.leader() == cluster.node(1));
        cluster.writing = false;
        cluster.run(1000);
        cluster.node(2).pause(true);
        cluster.run(2000);
        cluster.node(2).pause(false);
        cluster.run(5);
        cluster.node(1).deliver(Replication::transferLeaderships);
        assertTrue(cluster.runUntil(300, () -> cluster.leader() == cluster.node(2)) >= 0);
    }

    @Test
    void aLeaderThatHasYetToApplyItsLogHandsOverWithoutDoingSo() {
        cluster.await("node 1 to lead", () -> cluster.leader() == cluster.node(1));
        TestNode behind = cluster.node(2);
        cluster.history.sliceBytes = 16;
        behind.turnNs = MILLISECONDS.toNanos(10);
        cluster.run(1000);
        // Nobody would hand it the lead, so it is left with the longest log.
        cluster.isolate(3);
        cluster.run(100);
        cluster.writing = false;
        cluster.node(1).kill();
        cluster.cuts.clear();
        cluster.await("node 2's election", () -> status(behind).role() == MemberStatus.Role.LEADER);
        assertFalse(behind.isLeading());

        behind.deliver(Replication::transferLeaderships);
        // Unasked, it would begin to hand over only 150 ms after its election (R14).
        assertTrue(cluster.runUntil(145, () -> !behind.member().isElected()) >= 0);
        assertTrue(cluster.runUntil(2000, () -> cluster.leader() == cluster.node(3)) >= 0);
        assertTrue(status(behind).appliedIndex() < status(cluster.node(3)).appliedIndex() - 100);
    }

    /** Returns the leader of a quiet group, whose preferred node has a slow disk. */
    private TestNode passOverTheFirst() {
        cluster.place(0, 1, 2, 3);
        cluster.writing = false;
        cluster.run(1000);
        cluster.node(1).diskDelayNs = MILLISECONDS.toNanos(500);
        cluster.node(1).pause(true);
        cluster.run(1000);
        cluster.node(1).pause(false);
        cluster.run(15_000);
        return requireNonNull(cluster.leader());
    }

    private static MemberStatus status(TestNode node) {
        return requireNonNull(node.status());
    }
}
