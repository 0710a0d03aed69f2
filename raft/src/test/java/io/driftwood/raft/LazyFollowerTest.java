package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** A follower saves its entries up for the other thread, but must not fall ever further behind by that. */
class LazyFollowerTest {
    private static final int MAX_ENTRIES_BEHIND = 50;

    @Test
    void itKeepsUpWhenItsEntriesHaveLeftTheCache() {
        var cluster = new Cluster(1, 3, 3, ReplicationSettings.DEFAULT.withSizes(64, 1 << 20, 1 << 10, 1 << 10));
        cluster.history.allowsOffload = true;
        cluster.writing = false;
        for (TestNode node : cluster.nodes) {
            node.kill();
            node.start();
            cluster.settle();
        }
        long indexBefore = statusOf(requireNonNull(cluster.leader())).lastIndex();
        for (int ms = 0; ms < 1000; ms++) {
            requireNonNull(cluster.leader()).deliver(replication -> {
                Group group = requireNonNull(replication.group(Cluster.GROUP));
                byte[] entry = new byte[200];
                cluster.random.nextBytes(entry);
                if (group.canProposeFull()) group.propose(entry, entry.length);
            });
            cluster.run(1);
        }
        long lastIndex = statusOf(requireNonNull(cluster.leader())).lastIndex();
        assertTrue(lastIndex - indexBefore > 10 * MAX_ENTRIES_BEHIND, "the log gained " + (lastIndex - indexBefore));
        for (TestNode node : cluster.nodes) {
            long behind = lastIndex - statusOf(node).appliedIndex();
            assertTrue(behind < MAX_ENTRIES_BEHIND, "a member is behind by " + behind);
        }
    }

    /** N8. Every 10 ms would be 100. */
    @Test
    void aLeaderThatSavesPacketsFeedsItEveryFewRoundTrips() {
        var cluster = new Cluster(1, 3, 3, ReplicationSettings.DEFAULT);
        cluster.writing = false;
        cluster.settle();
        for (TestNode node : cluster.nodes) node.diskDelayNs = 5_000_000;
        int[] batches = new int[3];
        long[] lastIndexes = new long[3];
        for (int ms = 0; ms < 1500; ms++) {
            requireNonNull(cluster.leader()).deliver(replication -> {
                replication.savePackets(true);
                Group group = requireNonNull(replication.group(Cluster.GROUP));
                if (group.canPropose()) group.propose(new byte[200], 200);
            });
            cluster.run(1);
            for (int i = 0; i < 3; i++) {
                long lastIndex = statusOf(cluster.node(i + 1)).lastIndex();
                if (ms >= 500 && lastIndex > lastIndexes[i]) batches[i]++;
                lastIndexes[i] = lastIndex;
            }
        }
        int fewest = Arrays.stream(batches).min().orElseThrow();
        assertTrue(fewest >= 24 && fewest < 80, fewest + " batches in a second");
    }

    private static MemberStatus statusOf(TestNode node) {
        return requireNonNull(node.status());
    }
}
