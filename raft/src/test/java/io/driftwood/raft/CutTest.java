package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.log.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** K1 and K2, in one group that is written to all the time. */
class CutTest {
    private static final long TOKEN = 7;

    private final Cluster cluster = new Cluster(1, 3, 3, ReplicationSettings.SMALL);
    private final List<LogPosition> cuts = new ArrayList<>();
    private final List<Boolean> stoodStill = new ArrayList<>();
    private final TestNode leader = cluster.node(1);

    @BeforeEach
    void write() {
        cluster.place(0, 1, 2, 3);
        cluster.await("node 1 to lead", () -> cluster.leader() == leader);
        cluster.writing = true;
        cluster.awaitWrite();
    }

    private int group() {
        return requireNonNull(leader.status()).group();
    }

    private void cut(long holdMs) {
        leader.deliver(
                replication -> cuts.add(requireNonNull(replication.cut(group(), TOKEN, MILLISECONDS.toNanos(holdMs)))));
        cluster.run(100);
    }

    private void release() {
        leader.deliver(replication -> replication.release(group(), TOKEN, stoodStill::add));
        cluster.run(100);
    }

    @Test
    void nothingFollowsACutUntilItIsReleased() {
        cut(10_000);
        cut(10_000);
        assertEquals(cuts.getFirst(), cuts.getLast());
        assertEquals(cuts.getFirst().index(), requireNonNull(leader.status()).lastIndex());
        release();
        assertEquals(List.of(true), stoodStill);
        assertTrue(requireNonNull(leader.status()).lastIndex() > cuts.getFirst().index());
    }

    @Test
    void aLeaderThatIsNotReleasedGoesOnAndSaysSo() {
        cut(20);
        assertTrue(requireNonNull(leader.status()).lastIndex() > cuts.getFirst().index());
        release();
        assertEquals(List.of(false), stoodStill);
    }

    @Test
    void aDeposedLeaderDoesNotVouchForItsCut() {
        cut(10_000);
        cluster.isolate(1);
        cluster.await(
                "another leader",
                () -> cluster.node(2).isLeading() || cluster.node(3).isLeading());
        assertTrue(leader.isLeading());
        release();
        assertFalse(stoodStill.contains(true));
    }

    @Test
    void aFollowersCopyOutlastsItsLaterCheckpoints() {
        List<CutCopy> copies = new ArrayList<>();
        cluster.node(2).deliver(replication -> copies.add(requireNonNull(replication.expectCut(group(), TOKEN))));
        cut(20);
        LogPosition cut = cuts.getFirst();
        cluster.await(
                "a later checkpoint",
                () -> requireNonNull(cluster.node(2).member()).log().checkpointIndex() > cut.index());
        var ready = (CutCopy.Ready) copies.getFirst().stateOf(cut.index(), cut.term());
        assertEquals(cut.index(), ready.checkpoint().index());
        var reader = ready.checkpoint().read();
        cluster.await("its end", () -> reader.poll() != null && reader.isDone());
    }
}
