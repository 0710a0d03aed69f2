package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link;
import io.driftwood.wire.AdminCommand;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The nodes' settings keep the first name throughout, as those of a local cluster do. */
class SalvagedNamesTest {
    private final TestCluster cluster = TestCluster.of(5);

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aNodeStillAnswersToItsFormerNameButFoundsNothingByIt() {
        cluster.salvageWithout();
        assertTrue(cluster.ask("n1", Link.Role.OPERATOR, AdminCommand.FOUND, TestCluster.NAME)
                .ok());
        assertFalse(cluster.ask("n1", Link.Role.OPERATOR, AdminCommand.FOUND, TestCluster.NAME + " force")
                .ok());
    }

    @Test
    void aNodeThatMissedTwoSalvagesAndOneWithAnEmptyDiskBothJoin() {
        cluster.kill("n5");
        cluster.run(2000 * MS);
        cluster.salvageWithout("n5");
        cluster.awaitSettled(4);
        cluster.salvageWithout();
        cluster.awaitSettled(4);
        cluster.destroy("n1");
        cluster.start("n1");
        cluster.start("n5");
        long id = cluster.awaitSettled(5).cluster();
        for (ServerNode node : cluster.nodes()) assertEquals(id, node.map().cluster());
    }

    @Test
    void latecomersFindTheClusterThoughTheyAreAllItsSeeds() {
        TestCluster.SEEDS.forEach(cluster::kill);
        cluster.run(2000 * MS);
        cluster.salvageWithout("n1", "n2", "n3");
        TestCluster.SEEDS.forEach(cluster::start);
        cluster.awaitSettled(5);
    }
}
