package io.driftwood.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.status.StatusBuilder;
import io.driftwood.directory.status.StatusSnapshot;
import io.driftwood.wire.Ancestry;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterStatus;
import java.io.IOException;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class StatusOfAFoundingTest {
    @Test
    void aNodeThatThePlanListsWithNoMemoryIsJudgedByItsOwnReport() throws IOException {
        try (TestCluster cluster = TestCluster.of(3)) {
            GoldenScripts.operate(GoldenScripts.join(cluster), "checkpointed", 0);
            cluster.awaitSettled(3);
            StatusSnapshot open =
                    Objects.requireNonNull(cluster.node(cluster.coordinator()).statusSnapshot());
            assertTrue(open.status().bytes() > 0);
            ClusterMap planned = open.map().withEachNode(node -> new NodeEntry(node.id(), node.address(), node.host()));
            ClusterStatus status = new StatusBuilder(planned, open.liveness()).bySurvey(1);
            assertFalse(status.problems().toString().contains("of its memory"), status.problems()::toString);
            for (ClusterStatus.Node node : status.nodes()) assertEquals(300 << 20, node.memoryLimitBytes());
        }
    }

    /** Whether the last member is in its place before the founding's last step is chance, so the map is changed by hand. */
    @Test
    void aClusterThatLetsNoProgramInIsNotReadyThoughEveryMemberIsInItsPlace() {
        try (TestCluster cluster = TestCluster.of(3)) {
            cluster.awaitSettled(3);
            StatusSnapshot open =
                    Objects.requireNonNull(cluster.node(cluster.coordinator()).statusSnapshot());
            assertTrue(open.status().ready());
            ClusterStatus founding = new StatusSnapshot(
                            open.coordinator(),
                            open.map().withAncestry(new Ancestry(0, 0, 0, true, new int[0], new int[0])),
                            open.liveness(),
                            open.settings(),
                            open.editing(),
                            open.counts(),
                            open.cycle(),
                            open.progress(),
                            open.shortages(),
                            open.programs(),
                            open.aTokenIsFull(),
                            open.attempts())
                    .status();
            assertFalse(founding.ready());
            assertFalse(founding.settled());
        }
    }
}
