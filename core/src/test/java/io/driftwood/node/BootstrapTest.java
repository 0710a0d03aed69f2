package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static io.driftwood.node.TestCluster.SEEDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Link;
import io.driftwood.raft.MemberStatus;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Refs;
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
        crashWhileForming(true);
    }

    @Test
    @KnownBug("tester-core-1")
    void andNeedNoOperatorForTheLostDisk() {
        crashWhileForming(false);
    }

    private static void crashWhileForming(boolean hasOperator) {
        for (int seed = 0; seed < Integer.getInteger("seeds", 150); seed++) {
            try (TestCluster cluster = new TestCluster(seed)) {
                cluster.mostDelayNs = cluster.random.nextLong(1, 60) * MS;
                SEEDS.forEach(cluster::start);
                String unlucky = SEEDS.get(cluster.random.nextInt(3));
                Set<Long> ids = new HashSet<>(Set.of(0L));
                boolean isDiskLost = false;
                for (int crashes = cluster.random.nextInt(1, 8); crashes > 0; crashes--) {
                    cluster.run(cluster.random.nextLong(cluster.random.nextLong(1, 600) * MS));
                    cluster.nodes().forEach(node -> ids.add(node.map().cluster()));
                    String victim = SEEDS.get(cluster.random.nextInt(3));
                    isDiskLost |= victim.equals(unlucky);
                    if (victim.equals(unlucky)) cluster.destroy(victim);
                    else cluster.kill(victim);
                    cluster.start(victim);
                }
                cluster.mostDelayNs = MS;
                if (isDiskLost && hasOperator) cluster.forceWhatWaitsFor(unlucky);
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
            SEEDS.forEach(cluster::destroy);
            SEEDS.forEach(cluster::start);
            cluster.found(SEEDS);
            cluster.awaitSettled(3);
            ServerNode stranger = cluster.start("n4");
            cluster.run(5000 * MS);
            assertFalse(stranger.health().healthy());
            assertTrue(stranger.health().problems().getFirst().contains("refuses it"));
            assertEquals(3, cluster.awaitSettled(3).nodes().size());
        }
    }

    @Test
    void nothingFormsUntilEverySeedIsTold() {
        try (TestCluster cluster = new TestCluster(1)) {
            cluster.isBeingFounded = false;
            SEEDS.forEach(cluster::start);
            cluster.run(5000 * MS);
            assertTrue(cluster.node("n1").health().problems().toString().contains("driftwood init"));
            for (String seed : List.of("n1", "n2")) assertTrue(found(cluster, seed, Link.Role.OPERATOR, "test force"));
            assertTrue(found(cluster, "n3", Link.Role.OPERATOR, "test"));
            assertFalse(found(cluster, "n3", Link.Role.OPERATOR, "other force"));
            assertFalse(found(cluster, "n3", Link.Role.PROGRAM, "test force"));
            cluster.run(5000 * MS);
            assertNoCluster(cluster, SEEDS);
            assertTrue(found(cluster, "n3", Link.Role.OPERATOR, "test force"));
            cluster.awaitSettled(3);
        }
    }

    private static boolean found(TestCluster cluster, String seed, Link.Role role, String arguments) {
        return cluster.ask(seed, role, AdminCommand.FOUND, arguments).ok();
    }

    private static void assertNoCluster(TestCluster cluster, List<String> nodes) {
        for (String node : nodes) assertEquals(0, cluster.node(node).map().cluster(), node);
    }

    @Test
    void aRestartOnEmptyDisksFoundsNothing() {
        try (TestCluster cluster = TestCluster.of(3)) {
            SEEDS.forEach(cluster::destroy);
            SEEDS.forEach(cluster::start);
            cluster.run(10_000 * MS);
            assertNoCluster(cluster, SEEDS);
        }
    }

    /** Such disks may be old copies, of a cluster that went on. */
    @Test
    void aRestartOnDisksFromTheMiddleOfAFoundingFoundsNothing() {
        try (TestCluster cluster = new TestCluster(1)) {
            SEEDS.forEach(cluster::start);
            runUntilTheFirstSeedHasALog(cluster);
            cluster.isBeingFounded = false;
            SEEDS.forEach(cluster::kill);
            SEEDS.forEach(cluster::start);
            cluster.run(10_000 * MS);
            assertNoCluster(cluster, SEEDS);
            cluster.found(SEEDS);
            cluster.awaitSettled(3);
        }
    }

    private static void runUntilTheFirstSeedHasALog(TestCluster cluster) {
        for (int i = 0; i < 50_000; i++) {
            MemberStatus member = cluster.node("n1").member(Refs.DIRECTORY);
            if (member != null && member.lastIndex() > 0) return;
            cluster.run(MS / 10);
        }
        throw new AssertionError("the seeds have begun no log");
    }

    /** An operator repeats the order by mistake, and the cluster's other node is heard just as the seeds have begun. */
    @Test
    void aLogThatWasFoundedApartIsNotTakenIntoTheCluster() {
        try (TestCluster cluster = TestCluster.of(4)) {
            long id = cluster.status().cluster();
            SEEDS.forEach(cluster::destroy);
            for (String seed : SEEDS) cluster.cut(seed, "n4");
            SEEDS.forEach(cluster::start);
            cluster.found(SEEDS);
            runUntilTheFirstSeedHasALog(cluster);
            cluster.kill("n2");
            cluster.kill("n3");
            cluster.heal();
            for (int life = 0; life < 2; life++) {
                cluster.run(5000 * MS);
                assertNoCluster(cluster, List.of("n1"));
                assertTrue(cluster.node("n1").health().problems().getFirst().contains("with the id " + id));
                cluster.kill("n1");
                cluster.start("n1");
            }
        }
    }

    /** The old cluster still lists the address of the new one's first seed, and keeps calling it. */
    @Test
    void aNewClusterDoesNotJoinANeighbourThatHadOneOfItsAddresses() {
        try (TestCluster cluster = TestCluster.of(3)) {
            long old = cluster.status().cluster();
            cluster.destroy("n3");
            List<String> seeds = List.of("n3", "n4", "n5");
            for (String seed : seeds) cluster.start("other", seed, seeds, "host-" + seed);
            cluster.run(5000 * MS);
            assertNoCluster(cluster, seeds);
            assertTrue(cluster.node("n3").health().healthy());
            cluster.found(seeds);
            cluster.await("founded", () -> cluster.node("n3").health().ready());
            assertNotEquals(old, cluster.node("n3").map().cluster());
            assertEquals(3, cluster.node("n1").map().nodes().size());
        }
    }

    @Test
    void aNodeWhoseSeedsAreAnotherClustersSaysSo() {
        try (TestCluster cluster = TestCluster.of(3)) {
            ServerNode stranger = cluster.start("other", "n4", SEEDS, "host-n4");
            cluster.run(5000 * MS);
            assertNoCluster(cluster, List.of("n4"));
            assertFalse(stranger.health().healthy());
            assertTrue(stranger.health().problems().getFirst().contains("belongs to 'test'"));
            assertEquals(3, cluster.status().nodes().size());
        }
    }

    @Test
    void aNodeRefusesTheDiskOfAClusterWithAnotherName() {
        try (TestCluster cluster = TestCluster.of(3)) {
            cluster.kill("n3");
            var refusal = assertThrows(IllegalArgumentException.class, () -> cluster.start("other", "n3", SEEDS, "h"));
            assertTrue(String.valueOf(refusal.getMessage()).contains("belongs to the cluster 'test'"));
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
