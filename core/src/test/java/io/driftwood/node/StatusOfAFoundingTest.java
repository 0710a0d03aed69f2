package io.driftwood.node;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.status.StatusSnapshot;
import io.driftwood.wire.Ancestry;
import io.driftwood.wire.ClusterStatus;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class StatusOfAFoundingTest {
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
                            open.aTokenIsFull())
                    .status();
            assertFalse(founding.ready());
            assertFalse(founding.settled());
        }
    }
}
