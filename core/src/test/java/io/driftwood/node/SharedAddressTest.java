package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

/** Two processes that advertise one address, as from a copied configuration. Only one of them can be reached. */
class SharedAddressTest {
    private static final String PROBLEM = "Two processes";

    @Test
    void theStatusSaysSoAndTheMapRests() {
        try (TestCluster cluster = TestCluster.of(4)) {
            cluster.start("n4", TestCluster.SEEDS, "another-host");
            cluster.run(3000 * MS);
            long version = cluster.node("n1").map().version();
            cluster.run(3000 * MS);
            assertTrue(cluster.status().problems().toString().contains(PROBLEM));
            assertEquals(version, cluster.node("n1").map().version());

            cluster.kill("n4");
            cluster.run(3000 * MS);
            assertFalse(cluster.status().problems().toString().contains(PROBLEM));
        }
    }

    @Test
    void restartsAreNotTakenForThat() {
        try (TestCluster cluster = TestCluster.of(4)) {
            for (int restarts = 0; restarts < 10; restarts++) {
                cluster.kill("n4");
                cluster.start("n4");
                cluster.run(200 * MS);
                assertFalse(cluster.status().problems().toString().contains(PROBLEM));
            }
        }
    }
}
