package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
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

    @Test
    void onceBothSidesOfACutHaveBeenSalvagedTheNameSaysWhichIsMeant() {
        List<String> far = List.of("n4", "n5");
        far.forEach(cluster::kill);
        cluster.run(2000 * MS);
        cluster.salvage("n4", "n5").run("near", Set.of(0, 1, 2, 3, 4, 5));
        TestCluster.SEEDS.forEach(cluster::kill);
        far.forEach(cluster::start);
        cluster.salvage("n1", "n2", "n3").run("far", Set.of(0, 1, 2, 3, 4, 5));
        TestCluster.SEEDS.forEach(cluster::start);
        assertEquals(far, cluster.salvage().run("far", Set.of()).nodes());
        assertEquals(TestCluster.SEEDS, cluster.salvage().run("near", Set.of()).nodes());
    }

    @Test
    void thePreviewSaysWhatTheLossOfTheRootsWouldOrphan() {
        ClusterMap map = cluster.node("n1").map();
        String[] gone = Arrays.stream(requireNonNull(map.shard(map.rootShard())).nodes())
                .mapToObj(cluster::addressOf)
                .toArray(String[]::new);
        for (String node : gone) cluster.kill(node);
        String preview =
                requireNonNull(cluster.salvage(gone).preview("next")).describe().toString();
        assertTrue(preview.contains("THE WHOLE HEAP IS ORPHANED") && preview.contains("is left is held"), preview);
    }
}
