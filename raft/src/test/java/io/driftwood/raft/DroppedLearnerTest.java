package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.raft.config.GroupPlacement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R8. A learner is dropped in a later epoch, when it has only the older epoch's part of the log. */
class DroppedLearnerTest {
    @Test
    void itDeletesItsCopy() {
        Cluster cluster = withALearnerInTheOlderEpoch();
        cluster.place(1, 1, 2, 3);
        cluster.await("deletion", () -> cluster.node(4).status() == null);
    }

    @Test
    void itComesBackIfItIsPlacedAgainBeforeItHasDeletedItsCopy() {
        Cluster cluster = withALearnerInTheOlderEpoch();
        cluster.isolate(4);
        cluster.place(1, 1, 2, 3);
        cluster.await("dropping", () -> !status(cluster, 1).members().contains(4));
        cluster.place(1, 1, 2, 4);
        cluster.cuts.clear();
        cluster.settle();
    }

    private static Cluster withALearnerInTheOlderEpoch() {
        Cluster cluster = RepairPaceTest.cluster(60_000, RepairPaceTest.NO_CHECKPOINTS);
        cluster.run(3000);
        cluster.writing = false;
        cluster.run(200);
        cluster.place(new GroupPlacement(List.of(1, 2, 3), 1, 1, List.of()));
        cluster.awaitLeaderWithout();
        cluster.await("the new epoch", () -> status(cluster, 1).epoch() == 1 && cluster.isSettled());
        cluster.place(1, 1, 2, 4);
        cluster.await(
                "a part of the log",
                () -> cluster.node(4).status() != null && status(cluster, 4).lastIndex() > 10);
        assertEquals(0, status(cluster, 4).epoch());
        return cluster;
    }

    private static MemberStatus status(Cluster cluster, int node) {
        return requireNonNull(cluster.node(node).status());
    }
}
