package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.storage.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R8: no copy goes before its replacement is on disk. {@link History} checks that no write is lost. */
class KeepingCopiesTest {
    private final Cluster cluster = new Cluster(1, 6, 3, ReplicationSettings.SMALL);

    private MemberStatus status(int node) {
        return requireNonNull(cluster.node(node).status());
    }

    private boolean keepsOldCopy(int node) {
        return cluster.node(node).storage().quarantine().of(Cluster.GROUP) != null;
    }

    private void setUnreadable(boolean unreadable, int... nodes) {
        for (int node : nodes) cluster.node(node).disk().unreadable = unreadable;
    }

    private void restart(int node) {
        cluster.node(node).restartWith(cluster.node(node).copyOfDisk());
    }

    private void restartWithBadCheckpoints(int node) {
        MemoryDisk disk = cluster.node(node).copyOfDisk();
        spoilCheckpoints(disk);
        cluster.node(node).restartWith(disk);
    }

    private static void spoilCheckpoints(MemoryDisk disk) {
        disk.files().forEach((name, bytes) -> bytes[30] ^= (byte) (name.startsWith("checkpoint-") ? 1 : 0));
    }

    @Test
    void readsThatFailOnEveryNodeAsItStartsCostOnlyTime() {
        cluster.run(3000);
        for (int node = 1; node <= 3; node++) restart(node);
        setUnreadable(true, 1, 2, 3);
        cluster.run(10_000);
        for (int node = 1; node <= 3; node++)
            assertNotNull(cluster.node(node).storage().readTrouble());
        setUnreadable(false, 1, 2, 3);
        cluster.awaitWrite();
        cluster.settle();
    }

    @Test
    void readsThatFailOnTwoNodesWhileTheThirdCatchesUpCostOnlyTime() {
        cluster.run(1000);
        cluster.node(3).kill();
        cluster.run(5000);
        setUnreadable(true, 1, 2);
        cluster.node(3).start();
        cluster.run(10_000);
        assertNotNull(cluster.node(1).storage().readTrouble());
        setUnreadable(false, 1, 2);
        cluster.settle();
        cluster.awaitWrite();
    }

    @Test
    void aLeaderThatCanNeverReadItsDiskMakesWay() {
        cluster.run(3000);
        cluster.writing = false;
        cluster.run(500);
        for (int node = 1; node <= 3; node++) restart(node);
        setUnreadable(true, 1);
        cluster.await("recovery", () -> status(1).role() == MemberStatus.Role.LEADER);
        cluster.writing = true;
        cluster.awaitWrite();
    }

    @Test
    void damagedCopiesAreKeptWhileNothingReplacesThem() {
        cluster.run(3000);
        for (int node = 1; node <= 3; node++) restartWithBadCheckpoints(node);
        cluster.run(60_000);
        for (int node = 1; node <= 3; node++) {
            restart(node);
            assertTrue(keepsOldCopy(node));
        }
        cluster.run(1000);
        assertTrue(status(1).problem().contains("is corrupt"), status(1).problem());
    }

    @Test
    void aDamagedCopyGoesOnceItsMemberHasCaughtUp() {
        cluster.run(3000);
        long applied = status(3).appliedIndex();
        restartWithBadCheckpoints(3);
        assertTrue(keepsOldCopy(3));
        cluster.await("release", () -> !keepsOldCopy(3));
        restart(3);
        assertTrue(status(3).lastIndex() > applied);
    }

    @Test
    void aLeaderThatFindsDamageInWhatItSendsWritesItAgain() {
        cluster.run(3000);
        cluster.node(3).crash();
        cluster.run(3000);
        cluster.writing = false;
        cluster.run(500);
        spoilCheckpoints(cluster.node(1).disk());
        cluster.node(3).start();
        cluster.await("damage", () -> status(1).problem().contains("is corrupt"));
        cluster.settle();
        restart(1);
        assertFalse(keepsOldCopy(1));
    }

    @Test
    void aMemberThatFindsDamageInWhatItLoadsSetsItsCopyAside() {
        cluster.run(3000);
        restart(3);
        spoilCheckpoints(cluster.node(3).disk());
        cluster.await("damage", () -> keepsOldCopy(3));
        cluster.settle();
        cluster.await("release", () -> !keepsOldCopy(3));
    }

    @Test
    void aRemovedMemberKeepsItsCopyUntilItsSuccessorHasOne() {
        cluster.run(1000);
        cluster.isolate(4);
        cluster.place(0, 1, 2, 4);
        restart(3);
        // It is dropped from the configuration, since it falls silent before it votes again.
        cluster.await("demotion", () -> status(1).voters().equals(List.of(1, 2)));
        cluster.node(3).pause(true);
        cluster.await("removal", () -> status(1).members().equals(List.of(1, 2)));
        // Or it would be taken back until its successor votes.
        cluster.place(new GroupPlacement(List.of(1, 2, 4), 0, 0, List.of(), List.of(3), List.of()));
        cluster.node(3).pause(false);
        cluster.run(5000);
        assertEquals(List.of(1, 2), status(1).members());
        assertTrue(status(3).lastIndex() > 0);
        assertFalse(cluster.isSettled());
        cluster.cuts.clear();
        cluster.settle();
        cluster.run(1000);
        assertNull(cluster.node(3).status());
    }
}
