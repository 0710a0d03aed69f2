package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.message.Excuse;
import io.driftwood.storage.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R4. A group goes on without members that are gone only where it can prove that it has every write. {@link History} checks that it has. */
class GoneMemberTest {
    private Cluster cluster = new Cluster(1, 8, 3, ReplicationSettings.SMALL);

    @Test
    void twoOfThreeGoOnInTheSameEpochAnyNumberOfTimes() {
        for (int round = 0; round < 20; round++) {
            List<Integer> placed = cluster.placement.nodes();
            int gone = placed.getFirst();
            cutThePower(gone);
            assertWaits();
            cluster.awaitLeaderWithout(gone);
            cluster.place(0, placed.get(1), placed.get(2), placed.get(2) % 8 + 1);
            cluster.settle();
            cluster.awaitWrite();
            cluster.node(gone).restartWith(cluster.node(gone).emptyDisk());
        }
    }

    @Test
    void theLastOfTwoGoesOnInANewEpochAnyNumberOfTimes() {
        for (int epoch = 0; epoch < 20; epoch++) {
            List<Integer> placed = cluster.placement.nodes();
            cluster.place(epoch, placed.get(0), placed.get(1));
            cluster.run(1000);
            cluster.settle();
            cutThePower(placed.getFirst());
            assertWaits();
            cluster.awaitLeaderWithout(placed.getFirst());
            cluster.awaitWrite();
            assertEquals(epoch + 1, cluster.placement.epoch());
            cluster.node(placed.getFirst()).start();
            cluster.settle();
        }
    }

    @Test
    void threeOfFiveGoOnAndTwoDoNot() {
        cluster = new Cluster(1, 5, 5, ReplicationSettings.SMALL);
        cluster.run(500);
        cutThePower(1, 2, 3);
        cluster.run(1000);
        cluster.excuse(1, 2, 3);
        assertWaits();
        assertTrue(cluster.mayHaveLostWrites());
        cluster.node(3).start();
        cluster.awaitLeaderWithout(1, 2);
        cluster.awaitWrite();
    }

    @Test
    void aGoneMemberAndALostDiskAreAMajority() {
        cluster.isolate(3);
        cluster.run(1000);
        cluster.cuts.clear();
        cutThePower(1);
        cluster.node(2).restartWith(cluster.node(2).emptyDisk());
        cluster.run(1000);
        cluster.recoverWithout(1);
        assertWaits();
        assertTrue(cluster.mayHaveLostWrites());
    }

    @Test
    void anExcuseIsForTheNodesThatItNames() {
        cutThePower(1);
        cluster.run(1000);
        cluster.excuse(4);
        assertWaits();
    }

    /** The node was excused and came back. Later it is down for a moment, with the only new copy beside an old disk. */
    @Test
    void anExcuseThatComesLateIsForNobody() {
        cutThePower(1);
        cluster.run(1000);
        Identity excused = status(3).identity(3);
        cluster.node(1).start();
        cluster.settle();
        cluster.isolate(3);
        MemoryDisk old = cluster.node(2).copyOfDisk();
        cluster.run(2000);
        cluster.node(1).crash();
        cluster.node(2).restartWith(old);
        cluster.cuts.clear();
        cluster.node(3).restartWith(cluster.node(3).copyOfDisk());
        cluster.run(1000);
        cluster.node(3).deliver(replication -> replication.excuse(Cluster.GROUP, excused, new Excuse(List.of(1))));
        assertWaits();
        cluster.node(1).start();
        cluster.awaitWrite();
    }

    /** The same, where the excuse has been used, and no process that heard it has ended. */
    @Test
    void anExcuseIsGoodOnce() {
        cutThePower(1);
        cluster.awaitLeaderWithout(1);
        cluster.node(1).start();
        cluster.settle();
        cluster.isolate(3);
        MemoryDisk old = cluster.node(2).copyOfDisk();
        cluster.run(2000);
        cluster.node(1).crash();
        cluster.node(2).restartWith(old);
        cluster.cuts.clear();
        assertWaits();
    }

    /** The member that was taken for gone comes back, and by its own log it is the last of two. */
    @Test
    void aMemberThatAnEpochWentOnWithoutIsNotTakenForTheLast() {
        goOnWithoutTheFirstOfTwo();
        for (int node : cluster.placement.nodes()) cluster.node(node).crash();
        cluster.place(1, 1, 5, 6);
        cluster.node(1).start();
        cluster.run(1000);
        cluster.recoverWithout(2, 3, 4);
        assertWaits();
        assertTrue(cluster.mayHaveLostWrites());
    }

    /** A second epoch is placed on three empty nodes, and all that answers them is a log from before the first. */
    @Test
    void emptyNodesDoNotTakeALogFromTwoEpochsBack() {
        goOnWithoutTheFirstOfTwo();
        for (int node : cluster.placement.nodes()) cluster.node(node).crash();
        cluster.node(1).start();
        for (int heir : List.of(0, 1, 6)) {
            cluster.place(new GroupPlacement(List.of(6, 7, 8), 2, heir, List.of()));
            cluster.run(1000);
            cluster.excuse(2, 3, 4);
            assertWaits();
            assertTrue(cluster.mayHaveLostWrites());
        }
    }

    /** The epoch has gone on. Then the heir's disk is lost, and the others are from before it began. */
    @Test
    void anEpochDoesNotBeginTwice() {
        shrinkToTwo();
        cluster.node(1).crash();
        cluster.place(new GroupPlacement(List.of(2, 3, 4), 1, 2, List.of()));
        cluster.awaitLeaderWithout(1);
        cluster.awaitWrite();
        for (int node = 2; node <= 4; node++)
            cluster.node(node).restartWith(cluster.node(node).emptyDisk());
        cluster.node(1).start();
        cluster.run(1000);
        cluster.excuse();
        assertWaits();
        assertTrue(cluster.mayHaveLostWrites());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void powerCutsAtAnyMomentOnlyTakeTheCommandAgain(boolean isLastOfTwo) {
        for (int ms = 0; ms < 500; ms += 7) {
            cluster = new Cluster(1, 4, isLastOfTwo ? 2 : 3, ReplicationSettings.DEFAULT);
            cluster.run(200);
            cutThePower(1);
            // The leader's disk is the slowest, so that the others act on a first entry which it may yet lose.
            for (TestNode node : cluster.nodes) node.diskDelayNs = node.id == 2 ? 20_000_000 : 2_000_000;
            for (int cuts = 0; cuts < 3; cuts++) {
                for (int rounds = 0; rounds < 2; rounds++) {
                    cluster.run(200);
                    cluster.recoverWithout(1);
                }
                cluster.run(ms);
                cutThePower(1);
            }
            cluster.awaitLeaderWithout(1);
            cluster.awaitWrite();
        }
    }

    private void goOnWithoutTheFirstOfTwo() {
        shrinkToTwo();
        cutThePower(1);
        cluster.awaitLeaderWithout(1);
        cluster.settle();
        cluster.awaitWrite();
        assertEquals(List.of(2, 3, 4), cluster.placement.nodes());
    }

    private void shrinkToTwo() {
        cluster.place(0, 1, 2);
        cluster.run(2000);
        cluster.settle();
    }

    private void cutThePower(Integer... gone) {
        cluster.nodes.forEach(TestNode::crash);
        for (TestNode node : cluster.nodes) if (!List.of(gone).contains(node.id)) node.start();
    }

    private void assertWaits() {
        assertEquals(-1, cluster.runUntil(5000, () -> cluster.leader() != null));
    }

    private MemberStatus status(int node) {
        return requireNonNull(cluster.node(node).status());
    }
}
