package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes return with less memory. Each state machine says that it takes 4,000 bytes. */
class RestoreLimitTest {
    private final Cluster cluster = new Cluster(1, 4, 3, ReplicationSettings.SMALL);

    @BeforeEach
    void work() {
        cluster.run(2000);
    }

    @Test
    void aMemberThatFitsIsLoaded() {
        cluster.node(3).restartWithin(1 << 20, 1_000_000);
        cluster.settle();
    }

    @Test
    void aMemberThatDoesNotFitMovesWithoutBeingLoaded() {
        TestNode small = cluster.node(3);
        small.restartWithin(100, 5000);
        assertEquals(-1, cluster.runUntil(2000, () -> small.machine() != null));
        cluster.awaitWrite();
        cluster.place(0, 1, 2, 4);
        assertEquals(-1, cluster.runUntil(10_000, () -> small.machine() != null));
        cluster.settle();
    }

    /** It has its whole log while it is still applying, and at that moment it fits. */
    @Test
    void aMemberThatOutgrowsTheLimitWithItsLastEntryIsUnloaded() {
        Cluster growing = new Cluster(1, 3, 3, ReplicationSettings.DEFAULT);
        growing.history.bytesPerEntry = 1;
        growing.run(5000);
        growing.writing = false;
        growing.run(1000);
        TestNode small = growing.node(3);
        long wholeBytes = requireNonNull(small.machine()).sizeBytes();
        growing.history.sliceBytes = 1;

        small.restartWithin(wholeBytes - 1, 1_000_000);
        growing.await("learner", () -> requireNonNull(small.status()).role() == MemberStatus.Role.LEARNER);
        assertTrue(requireNonNull(small.machine()).sizeBytes() < wholeBytes);
        growing.await("unloading", () -> small.machine() == null);
    }

    @Test
    void itIsLoadedAfterAllIfItHasNowhereToGo() {
        cluster.node(3).restartWithin(100, 5000);
        cluster.run(4000);
        assertNull(cluster.node(3).machine());
        cluster.settle();
        assertNotNull(cluster.node(3).machine());
    }

    @Test
    void aGroupGoesOnAtOnceThoughNoneOfItsNodesHasRoom() {
        for (int node = 1; node <= 3; node++) cluster.node(node).restartWithin(100, 1_000_000);
        cluster.awaitWrite();
    }
}
