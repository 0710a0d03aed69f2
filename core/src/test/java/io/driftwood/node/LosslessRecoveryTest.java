package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.AdminCommand;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** H5. Programs guard against a loss only if the map says that there has been one. */
class LosslessRecoveryTest {
    private final TestCluster cluster = TestCluster.of(4);

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aRecoveryThatIsKnownToHaveLostNothingEvictsNobody() {
        cluster.destroy("n4");
        cluster.kill("n3");
        cluster.start("n3");
        cluster.run(5000 * MS);
        for (int step = 0; step < 3; step++) {
            cluster.command(AdminCommand.RECOVER, "gone n4 force");
            cluster.run(3000 * MS);
        }
        assertTrue(cluster.node("n1").map().shards().stream().anyMatch(shard -> shard.epoch() > 0));
        assertEquals(0, cluster.node("n1").map().lost().lastEvicted());
    }
}
