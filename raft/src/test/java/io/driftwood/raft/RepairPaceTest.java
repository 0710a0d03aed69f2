package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

/** R3: how fast a member is brought up to date. The group logs about 45 KB a second throughout. */
class RepairPaceTest {
    static final long NO_CHECKPOINTS = 1L << 30;

    static Cluster cluster(long copyBytesPerSecond, long checkpointLogBytes) {
        ReplicationSettings small = ReplicationSettings.SMALL;
        var settings = new ReplicationSettings(
                small.heartbeatNs(),
                small.electionNs(),
                small.lazyNs(),
                small.hedgeNs(),
                small.steadyNs(),
                small.entriesInFlight(),
                small.appendBytes(),
                checkpointLogBytes,
                small.chunkBytes(),
                copyBytesPerSecond,
                small.cacheBytes());
        return new Cluster(1, 4, 3, settings);
    }

    /** How long the node takes to come within a few entries of the leader. */
    private static long catchUpMs(Cluster cluster, int node) {
        return cluster.await("catching up", () -> {
            MemberStatus status = cluster.node(node).status();
            return status != null
                    && status.lastIndex()
                            >= requireNonNull(cluster.node(1).status()).lastIndex() - 20;
        });
    }

    /** Replaces a member after ten seconds of log, and expects the backlog to go at a third of the pace of a copy. */
    private static void assertBacklogIsPaced(long copyBytesPerSecond) {
        Cluster cluster = cluster(copyBytesPerSecond, NO_CHECKPOINTS);
        cluster.run(10_000);
        double expectedMs = 1000.0 * cluster.node(1).storage().writtenBytes() / (copyBytesPerSecond / 3.0);
        long before = cluster.history.acknowledged;
        cluster.place(0, 1, 2, 4);
        long ms = catchUpMs(cluster, 4);
        // What was written includes the log's own framing, which is not sent.
        assertTrue(ms > 0.5 * expectedMs && ms < 1.2 * expectedMs, ms + " ms, against " + expectedMs);
        assertTrue(cluster.history.acknowledged - before > ms / 5, "writes went on at their usual rate");
        assertEquals(0, cluster.history.restores);
        cluster.settle();
    }

    @Test
    void aLearnersBacklogIsPaced() {
        assertBacklogIsPaced(600_000);
    }

    @Test
    void aLearnerGainsEvenOnALogThatGrowsFasterThanThePace() {
        assertBacklogIsPaced(60_000);
    }

    /** At the usual pace, what it missed would take over ten seconds. */
    @Test
    void aRestartedMemberIsHurriedSinceItsGroupHasOnlyTwoVoters() {
        Cluster cluster = cluster(30_000, NO_CHECKPOINTS);
        cluster.node(3).kill();
        cluster.run(4000);
        cluster.node(3).start();
        long ms = catchUpMs(cluster, 3);
        assertTrue(ms < 4000, ms + " ms");
    }

    /** One entry in fifty is larger than an append, and those alone make the log grow by more than the pace. */
    @Test
    void aLearnerGainsOnALogOfLargeEntries() {
        Cluster cluster = cluster(12_000, NO_CHECKPOINTS);
        cluster.run(1000);
        double expectedMs = 1000.0 * cluster.node(1).storage().writtenBytes() / (12_000 / 3.0);
        cluster.place(0, 1, 2, 4);
        long ms = catchUpMs(cluster, 4);
        assertTrue(ms < 1.2 * expectedMs, ms + " ms, against " + expectedMs);
    }

    /** Each turn of the leader adds more to the log than one of a learner's small appends holds. */
    @Test
    void aLearnerGainsOnALeaderWithLongTurns() {
        var cluster = new Cluster(1, 4, 3, ReplicationSettings.SMALL.withSizes(256, NO_CHECKPOINTS, 1 << 10, 1 << 20));
        cluster.run(1000);
        cluster.node(1).turnNs = 8_000_000;
        cluster.place(0, 1, 2, 4);
        long ms = catchUpMs(cluster, 4);
        assertTrue(ms < 1000, ms + " ms");
    }

    /** The state is about 4 KB, and the log that no checkpoint covers yet would take over half a minute. */
    @Test
    void aLearnerGetsAFreshCopyInPlaceOfALogManyTimesAsLong() {
        Cluster cluster = cluster(60_000, 1 << 20);
        cluster.run(18_000);
        cluster.place(0, 1, 2, 4);
        long ms = catchUpMs(cluster, 4);
        assertTrue(ms < 3000, ms + " ms");
        cluster.settle();
    }

    /** So much is logged while it takes a copy that another would seem worth it, and so on for ever. */
    @Test
    void aSlowLearnerGetsOnlyOneFreshCopy() {
        Cluster cluster = cluster(1500, 256 << 10);
        cluster.run(4000);
        cluster.place(0, 1, 2, 4);
        cluster.run(15_000);
        assertTrue(cluster.history.restores <= 2, cluster.history.restores + " copies");
    }

    @Test
    void aVoterIsNotPacedBecauseWritesMayDependOnIt() {
        Cluster cluster = cluster(60_000, NO_CHECKPOINTS);
        cluster.isolate(3);
        cluster.run(10_000);
        cluster.cuts.clear();
        assertTrue(catchUpMs(cluster, 3) < 1000);
    }

    @Test
    void aCheckpointIsCopiedAtThePace() {
        // It has twelve chunks of over 300 bytes, and the first does not wait.
        Cluster cluster = cluster(2_000, ReplicationSettings.SMALL.checkpointLogBytes());
        cluster.run(10_000);
        cluster.writing = false;
        cluster.place(0, 1, 2, 4);
        long ms = cluster.await("copy", () -> cluster.history.restores > 0);
        assertTrue(ms > 11 * 300 / 2 && ms < 3000, ms + " ms");
    }
}
