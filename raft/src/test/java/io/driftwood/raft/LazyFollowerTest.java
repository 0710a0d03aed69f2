package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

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

    private static MemberStatus statusOf(TestNode node) {
        return requireNonNull(node.status());
    }
}
