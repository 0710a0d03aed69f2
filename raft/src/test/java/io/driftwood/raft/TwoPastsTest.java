package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.storage.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Three old disks at once are beyond any promise, and look like a power cut. So nodes 1 to 3 go on from a past that nodes
 * 4 to 6 have long left behind. The two must not be mixed when they meet.
 */
class TwoPastsTest {
    private final Cluster cluster = new Cluster(1, 6, 3, ReplicationSettings.SMALL);
    private long lastIndexOfFourth;

    @BeforeEach
    void fork() {
        GroupPlacement original = cluster.placement;
        cluster.run(500);
        List<MemoryDisk> backups =
                cluster.nodes.stream().map(TestNode::copyOfDisk).toList();
        cluster.place(0, 4, 5, 6);
        cluster.run(3000);
        cluster.settle();
        cluster.writing = false;
        cluster.run(500);
        lastIndexOfFourth = status(4).lastIndex();
        cluster.nodes.forEach(TestNode::crash);

        cluster.history.forget();
        cluster.placement = original;
        cluster.writing = true;
        for (int node = 1; node <= 3; node++) cluster.node(node).restartWith(backups.get(node - 1));
        // Far enough for its terms and indexes to overtake the other's, and for its log to be trimmed past them.
        for (int round = 0; round < 3; round++) {
            cluster.run(8000);
            TestNode leader = requireNonNull(cluster.leader());
            leader.restartWith(leader.copyOfDisk());
        }
        cluster.settle();
        cluster.writing = false;
        cluster.run(500);
        cluster.history.forget();
    }

    @Test
    void aMemberOfTheOtherPastStopsTheGroupAndKeepsItsCopy() {
        cluster.node(4).start();
        cluster.run(5000);
        assertStopped(1, 2, 3, 4);
        assertEquals(lastIndexOfFourth, status(4).lastIndex());

        cluster.node(4).crash();
        cluster.run(20_000);
        assertStopped(1, 2, 3);
    }

    @Test
    void twoPastsThatBothHaveLeadersStopWhenOneInvitesAMemberOfTheOther() {
        GroupPlacement original = cluster.placement;
        cluster.placement = new GroupPlacement(List.of(4, 5, 6), 0, List.of());
        for (int node = 4; node <= 6; node++) cluster.node(node).start();
        cluster.await(
                "a second leader",
                () -> status(4).settled() || status(5).settled() || status(6).settled());
        for (int node : original.nodes()) cluster.node(node).place(new GroupPlacement(List.of(1, 2, 4), 0, List.of()));
        cluster.run(5000);
        assertStopped(1, 2, 3, 4, 5, 6);
    }

    @Test
    void noWordOrEpochMakesItGoOnFromEither() {
        cluster.node(4).start();
        cluster.run(5000);
        cluster.place(new GroupPlacement(List.of(1, 2, 4), 1, 1, List.of()));
        cluster.run(500);
        cluster.excuse(5, 6);
        cluster.run(20_000);
        assertStopped(1, 2, 3, 4);
        assertTrue(cluster.mayHaveLostWrites());
        assertFourthIsKept();
    }

    /** No member has stopped for the other past, so only what each has committed can tell the two apart. */
    @Test
    void theSameIfTheTwoFirstMeetInTheRecovery() {
        cluster.nodes.forEach(TestNode::crash);
        cluster.placement = new GroupPlacement(List.of(1, 2, 4), 1, 1, List.of());
        for (int node : cluster.placement.nodes()) cluster.node(node).start();
        cluster.run(500);
        cluster.excuse(3, 5, 6);
        cluster.run(20_000);
        assertFourthIsKept();
    }

    /** By Raft's order its log is behind the one that the group has gone on from. */
    @Test
    void aCopyOfTheOtherPastIsKeptThoughItsTermIsEarlier() {
        cluster.place(new GroupPlacement(List.of(1, 2, 3), 1, 1, List.of()));
        cluster.awaitLeaderWithout();
        cluster.settle();
        cluster.node(4).start();
        cluster.place(1, 1, 2, 4);
        cluster.run(20_000);
        assertFourthIsKept();
    }

    private void assertFourthIsKept() {
        assertStopped(4);
        assertEquals(0, status(4).epoch());
        assertEquals(lastIndexOfFourth, status(4).lastIndex());
    }

    private void assertStopped(int... nodes) {
        assertNull(cluster.leader());
        for (int node : nodes) assertTrue(status(node).problem().contains("TWO PASTS"), status(node)::toString);
    }

    private MemberStatus status(int node) {
        return requireNonNull(cluster.node(node).status());
    }
}
