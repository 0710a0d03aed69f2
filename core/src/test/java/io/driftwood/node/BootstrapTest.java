package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.ClusterStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BootstrapTest {
    @Test
    void threeSeedsFormACluster() {
        try (TestCluster cluster = TestCluster.of(3)) {
            ClusterStatus status = cluster.status();
            assertEquals(List.of(), status.problems());
            assertEquals(3, status.shards().size());
            assertTrue(cluster.nodes().stream().allMatch(node -> node.health().ready()));
            assertEquals(2, cluster.node("n2").id());
        }
    }

    @Test
    void nothingFormsWhileASeedIsMissing() {
        try (TestCluster cluster = new TestCluster(1)) {
            cluster.start("n1");
            cluster.start("n2");
            cluster.start("n4");
            cluster.run(10_000 * MS);
            assertEquals(0, cluster.node("n1").map().cluster());
            assertTrue(cluster.node("n1").health().problems().toString().contains("[n3]"));
            cluster.start("n3");
            assertEquals(4, cluster.awaitSettled(4).shards().size());
        }
    }

    @Test
    void seedsThatDisagreeSaySo() {
        try (TestCluster cluster = new TestCluster(1)) {
            cluster.start("n1");
            cluster.start("n2");
            cluster.start("n3", List.of("n3", "n2", "n1", "n4"));
            cluster.run(5000 * MS);
            assertTrue(cluster.nodes().stream().allMatch(node -> node.map().cluster() == 0));
            assertTrue(cluster.node("n1").health().problems().toString().contains("lists the seeds"));
        }
    }

    /** Any seeds may restart at any moment of forming, and one of them may lose its disk. */
    @Test
    void crashesWhileFormingMakeExactlyOneCluster() {
        for (int seed = 0; seed < Integer.getInteger("seeds", 150); seed++) {
            try (TestCluster cluster = new TestCluster(seed)) {
                cluster.mostDelayNs = cluster.random.nextLong(1, 60) * MS;
                TestCluster.SEEDS.forEach(cluster::start);
                String unlucky = TestCluster.SEEDS.get(cluster.random.nextInt(3));
                Set<Long> ids = new HashSet<>(Set.of(0L));
                for (int crashes = cluster.random.nextInt(1, 8); crashes > 0; crashes--) {
                    cluster.run(cluster.random.nextLong(cluster.random.nextLong(1, 600) * MS));
                    cluster.nodes().forEach(node -> ids.add(node.map().cluster()));
                    String victim = TestCluster.SEEDS.get(cluster.random.nextInt(3));
                    if (victim.equals(unlucky)) cluster.destroy(victim);
                    else cluster.kill(victim);
                    cluster.start(victim);
                }
                cluster.mostDelayNs = MS;
                cluster.forceWhatAsks();
                cluster.awaitSettled(3);
                cluster.nodes().forEach(node -> ids.add(node.map().cluster()));
                assertEquals(2, ids.size(), "seed " + seed);
            }
        }
    }

    @Test
    void aNodeWithAnEmptyDiskGetsItsIdBackEvenWithNoSeedToAsk() {
        try (TestCluster cluster = TestCluster.of(5)) {
            int id = cluster.node("n5").id();
            cluster.destroy("n5");
            cluster.start("n5", List.of("nowhere"));
            cluster.awaitSettled(5);
            assertEquals(id, cluster.node("n5").id());
        }
    }

    @Test
    void theWholeClusterComesBackFromAPowerCut() {
        try (TestCluster cluster = TestCluster.of(7)) {
            long id = cluster.status().cluster();
            for (int n = 1; n <= 7; n++) cluster.kill("n" + n);
            for (int n = 1; n <= 7; n++) cluster.start("n" + n);
            assertEquals(id, cluster.awaitSettled(7).cluster());
        }
    }

    @Test
    void aNodeOfAnotherClusterIsRefused() {
        try (TestCluster cluster = TestCluster.of(4)) {
            cluster.kill("n4");
            TestCluster.SEEDS.forEach(cluster::destroy);
            TestCluster.SEEDS.forEach(cluster::start);
            cluster.awaitSettled(3);
            ServerNode stranger = cluster.start("n4");
            cluster.run(5000 * MS);
            assertFalse(stranger.health().healthy());
            assertTrue(stranger.health().problems().getFirst().contains("refuses it"));
            assertEquals(3, cluster.awaitSettled(3).nodes().size());
        }
    }

    @Test
    void aHundredNodesThatStartTogetherEachLeadOneShard() {
        try (TestCluster cluster = TestCluster.of(100)) {
            ClusterStatus status = cluster.status();
            assertEquals(
                    100,
                    status.shards().stream()
                            .map(ClusterStatus.Group::leader)
                            .distinct()
                            .count());
            assertEquals(5, status.directory().nodes().length);
            assertEquals(List.of(), status.problems());
        }
    }
}
