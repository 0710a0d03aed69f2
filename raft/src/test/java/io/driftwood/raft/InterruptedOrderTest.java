package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.storage.MemoryDisk;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** R4. An order to force a group on outlasts restarts, but no loss of a disk that it names. No operator comes again. */
class InterruptedOrderTest {
    private static final int LAST_MS = 500;

    @Test
    void withNewMembers() {
        cutThePowerAtAnyMoment(cluster -> {
            cluster.node(1).crash();
            cluster.node(2).crash();
            cluster.history.rewindTo(cluster.node(3).durableCount);
            return List.of(3, 4, 5);
        });
    }

    @Test
    void withMembersThatHaveLostTheirDisks() {
        cutThePowerAtAnyMoment(cluster -> {
            empty(cluster, 1, 2);
            cluster.history.rewindTo(cluster.node(3).durableCount);
            return List.of(1, 2, 3);
        });
    }

    @Test
    void withNoDataAtAll() {
        cutThePowerAtAnyMoment(cluster -> {
            empty(cluster, 1, 2, 3);
            cluster.history.rewindTo(0);
            return List.of(1, 2, 3);
        });
    }

    /** The second survivor is of an older epoch than the first, and so sets its copy aside as it joins. */
    @Test
    void withASurvivorWhoseCopyIsSetAside() {
        cutThePowerAtAnyMoment(cluster -> {
            cluster.node(3).crash();
            cluster.forceOn(List.of(1, 2));
            cluster.settle();
            cluster.node(2).crash();
            cluster.node(1).restartWith(cluster.node(1).copyOfDisk());
            cluster.node(3).start();
            return List.of(1, 3, 4);
        });
    }

    /** The epoch goes on without the survivor. Then one of its disks is lost, and the other is from before it began. */
    @Test
    void aDiskThatWasLostSinceStopsIt() {
        Cluster cluster = quietGroup();
        cluster.node(1).crash();
        cluster.node(2).crash();
        cluster.history.rewindTo(cluster.node(3).durableCount);
        cluster.forceOn(List.of(3, 4, 5));
        GroupPlacement order = cluster.placement;
        cluster.run(50);
        MemoryDisk third = cluster.node(3).copyOfDisk();
        MemoryDisk fourth = cluster.node(4).copyOfDisk();
        assertEquals(0, requireNonNull(cluster.node(3).status()).epoch());
        cluster.writing = true;
        cluster.awaitWrite();

        cluster.nodes.forEach(TestNode::crash);
        cluster.placement = order;
        cluster.node(3).restartWith(third);
        cluster.node(4).restartWith(fourth);
        cluster.node(5).restartWith(cluster.node(5).emptyDisk());
        cluster.run(5000);
        assertNull(cluster.leader());
        assertTrue(cluster.asksForOperator());
    }

    private static void cutThePowerAtAnyMoment(Function<Cluster, List<Integer>> disaster) {
        for (int ms = 0; ms < LAST_MS; ms += 7) {
            Cluster cluster = quietGroup();
            List<Integer> placed = disaster.apply(cluster);
            cluster.run(100);
            List<TestNode> left = placed.stream().map(cluster::node).toList();
            // The leader's disk is the slowest, so that the others act on a first entry which it may yet lose.
            for (TestNode node : left) node.diskDelayNs = node == left.getFirst() ? 20_000_000 : 2_000_000;
            cluster.forceOn(placed);
            int epoch = cluster.placement.epoch();
            for (int cuts = 0; cuts < 3; cuts++) {
                cluster.run(ms);
                left.forEach(TestNode::crash);
                left.forEach(TestNode::start);
            }
            cluster.writing = true;
            cluster.awaitWrite();
            assertEquals(
                    epoch,
                    requireNonNull(requireNonNull(cluster.leader()).status()).epoch());
        }
    }

    private static Cluster quietGroup() {
        Cluster cluster = new Cluster(1, 5, 3, ReplicationSettings.DEFAULT);
        cluster.run(200);
        cluster.writing = false;
        cluster.run(300);
        return cluster;
    }

    private static void empty(Cluster cluster, int... nodes) {
        for (int node : nodes) cluster.node(node).crash();
        for (int node : nodes) cluster.node(node).restartWith(cluster.node(node).emptyDisk());
    }
}
