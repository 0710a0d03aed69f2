package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A saturated node has few turns, with many entries in each. Work that is done a slice a turn must still keep up. */
class LongTurnsTest {
    private final Cluster cluster = new Cluster(1, 3, 3, ReplicationSettings.SMALL);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checkpointsKeepTheLogShort(boolean offloads) {
        cluster.history.chunks = 200;
        cluster.history.allowsOffload = offloads;
        for (TestNode node : cluster.nodes) {
            node.kill();
            node.start();
            cluster.settle();
            node.turnNs = 2_000_000;
        }
        for (int ms = 0; ms < 3000; ms++) {
            proposeAllThatItTakes();
            cluster.run(1);
            for (TestNode node : cluster.nodes)
                assertTrue(
                        node.storage().logBytes() < 1 << 20,
                        () -> node.storage().logBytes() + " bytes");
        }
        assertTrue(cluster.history.acknowledged > 2000, () -> cluster.history.acknowledged + " writes");

        // The slices must add up to a checkpoint that loads.
        int restores = cluster.history.restores;
        cluster.nodes.forEach(TestNode::kill);
        cluster.nodes.forEach(TestNode::start);
        cluster.settle();
        assertTrue(cluster.history.restores >= restores + 3);
    }

    private void proposeAllThatItTakes() {
        requireNonNull(cluster.leader()).deliver(replication -> {
            Group group = requireNonNull(replication.group(Cluster.GROUP));
            byte[] entry = new byte[1000];
            cluster.random.nextBytes(entry);
            while (group.canProposeFull()) group.propose(entry, entry.length);
        });
    }
}
