package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a leader's loop does first, and what it leaves to others. */
class BusyLeaderTest {
    private final Cluster cluster = new Cluster(1, 3, 3, ReplicationSettings.SMALL);

    @Test
    void withMuchToApplyItFirstSendsWhatHasComeSince() {
        TestNode leader = quietLeader();
        long before = cluster.history.acknowledged;
        List<Long> seen = new ArrayList<>();
        leader.proposer = replication -> {
            seen.add(cluster.frames);
            propose(replication, 10);
        };
        leader.afterEarlySend = () -> {
            assertEquals(2, cluster.frames - seen.getFirst(), "both followers have been sent it");
            assertEquals(before, cluster.history.acknowledged);
            cluster.after(0, () -> seen.add(cluster.history.acknowledged - before));
        };
        leader.deliver(replication -> propose(replication, 1000));
        cluster.run(50);
        assertEquals(List.of(1L), seen.subList(1, seen.size()), "it applies in that same turn");
        assertEquals(before + 2, cluster.history.acknowledged);
    }

    @Test
    void aLittleIsAppliedAtOnceAndCostsNoWriteOfItsOwn() {
        TestNode leader = quietLeader();
        List<Long> early = new ArrayList<>();
        leader.afterEarlySend = () -> early.add(cluster.nowNs);
        leader.deliver(replication -> propose(replication, 10));
        cluster.awaitWrite();
        assertEquals(List.of(), early);
    }

    @Test
    void itsCheckpointIsPackedOnTheOtherThreadAndWaitsForThatWithinBounds() {
        cluster.history.chunks = 500;
        cluster.history.allowsOffload = true;
        restartAll();
        TestNode leader = quietLeader();
        History.Machine machine = requireNonNull(leader.machine());
        long checkpointIndex = leader.member().log().checkpointIndex();
        int copiedBefore = machine.copiedChunks;
        List<Runnable> held = new ArrayList<>();
        leader.heldOffloads = held;
        cluster.writing = true;
        cluster.awaitWrite();
        leader.deliver(_ -> leader.member().applier().checkpointer().request());
        cluster.run(1000);
        assertEquals(1, held.size());
        assertTrue(machine.copiedChunks - copiedBefore < 200, () -> machine.copiedChunks - copiedBefore + " chunks");
        cluster.awaitWrite();

        leader.heldOffloads = null;
        held.forEach(Runnable::run);
        cluster.await("checkpoint", () -> leader.member().log().checkpointIndex() > checkpointIndex);
        int restores = cluster.history.restores;
        leader.kill();
        leader.start();
        cluster.settle();
        assertTrue(cluster.history.restores > restores);
    }

    private void restartAll() {
        for (TestNode node : cluster.nodes) {
            node.kill();
            node.start();
            cluster.settle();
        }
    }

    private TestNode quietLeader() {
        cluster.run(5000);
        cluster.writing = false;
        cluster.run(1000);
        return requireNonNull(cluster.leader());
    }

    private static void propose(Replication replication, int bytes) {
        requireNonNull(replication.group(Cluster.GROUP)).propose(new byte[bytes], bytes);
    }
}
