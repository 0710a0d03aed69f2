package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** M4: what a checkpoint copies on write is bounded, since applying waits for it. */
class CheckpointBacklogTest {
    private final Cluster cluster = new Cluster(1, 3, 3, ReplicationSettings.SMALL);

    @ParameterizedTest
    @ValueSource(ints = {Integer.MAX_VALUE, 8})
    void nothingIsAppliedUnderACheckpointThatIsFarBehindAndTheGroupGoesOn(int sliceBytes) {
        cluster.history.sliceBytes = sliceBytes;
        cluster.history.backlogBytes = 1 << 30;
        cluster.run(10_000);
        assertTrue(cluster.history.checkpoints > 10);
        assertEquals(0, cluster.history.appliedUnderCheckpoints);
        cluster.settle();
    }

    @Test
    void aLeaderThatWaitsForItsCheckpointHandsOver() {
        cluster.awaitWrite();
        cluster.run(4000);
        TestNode slow = requireNonNull(cluster.leader());
        cluster.history.stalled = slow.machine();
        cluster.await("a checkpoint holds it up", () -> unapplied(slow) > 8 || !slow.isLeading());
        cluster.run(300);
        assertNotSame(slow, cluster.leader());
        cluster.awaitWrite();
    }

    private static long unapplied(TestNode node) {
        MemberStatus status = requireNonNull(node.status());
        return status.lastIndex() - status.appliedIndex();
    }

    @Test
    void oneThatKeepsUpHoldsNothingBack() {
        cluster.run(10_000);
        assertTrue(cluster.history.appliedUnderCheckpoints > 0);
    }
}
