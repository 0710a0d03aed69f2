package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With one member down, an election needs both the others, and a vote waits for its disk. Under 5 s, a disk is only slow. */
class SlowElectionTest {
    @ParameterizedTest(name = "{0} ms")
    @ValueSource(ints = {700, 1500, 3500, 4900})
    void twoSurvivorsElectALeaderThoughSyncsAreSlow(int syncMs) {
        for (List<Integer> slow : List.of(List.of(2), List.of(3), List.of(2, 3))) {
            for (long seed = 1; seed <= 3; seed++) {
                Cluster cluster = new Cluster(seed, 3, 3, ReplicationSettings.DEFAULT);
                for (int node : slow) cluster.node(node).diskDelayNs = MILLISECONDS.toNanos(syncMs);
                cluster.node(1).crash();
                cluster.run(100);
                long before = cluster.history.acknowledged;
                long ms = cluster.runUntil(90_000, () -> cluster.history.acknowledged > before);
                assertTrue(ms >= 0, "no write, with slow disks on " + slow + " and seed " + seed);
            }
        }
    }

    @ParameterizedTest(name = "{0} ms")
    @ValueSource(ints = {350, 500})
    void aQuietGroupIsHandedBackToItsPreferredNodeOnlyOnceThatDiskIsQuick(int syncMs) {
        Cluster cluster = new Cluster(1, 3, 3, ReplicationSettings.DEFAULT);
        cluster.place(0, 1, 2, 3);
        cluster.writing = false;
        cluster.run(1000);
        cluster.node(1).diskDelayNs = MILLISECONDS.toNanos(syncMs);
        cluster.node(1).pause(true);
        cluster.run(1000);
        cluster.node(1).pause(false);
        TestNode successor = requireNonNull(cluster.node(2).status()).role() == MemberStatus.Role.LEADER
                ? cluster.node(2)
                : cluster.node(3);
        long term = requireNonNull(successor.status()).term();
        cluster.run(30_000);
        assertEquals(term, requireNonNull(successor.status()).term());

        String problem = requireNonNull(successor.status()).problem();
        assertTrue(problem.contains("keeps the lead, since node 1 takes"), problem);

        // Slow, but not too slow.
        cluster.node(1).diskDelayNs = MILLISECONDS.toNanos(120);
        cluster.await("the preferred node to lead", () -> cluster.leader() == cluster.node(1));
    }

    @Test
    void aCandidateWaitsForAVoteThatIsOnlyLate() {
        Cluster cluster = new Cluster(1, 3, 3, ReplicationSettings.DEFAULT);
        long term = cluster.node(2).member().term();
        cluster.node(1).crash();
        cluster.node(2).diskDelayNs = MILLISECONDS.toNanos(5);
        cluster.node(3).diskDelayNs = MILLISECONDS.toNanos(5);
        cluster.await(
                "a candidate",
                () -> cluster.node(2).member().term() > term
                        && cluster.node(3).member().term() > term);
        // Either may be the voter, whose vote is now on its way to its disk.
        cluster.node(2).pause(true);
        cluster.node(3).pause(true);
        for (int node : List.of(2, 3, 2)) {
            cluster.node(node).pause(false);
            cluster.run(500);
            cluster.node(node).pause(true);
            if (cluster.node(node).member().isElected()) return;
        }
        fail("the vote came, but the candidate had given up");
    }

    @Test
    void afterAFarewellTheLeaderOutwaitsAShortPauseOfItsLastFollower() {
        Cluster cluster = new Cluster(1, 3, 3, ReplicationSettings.DEFAULT);
        long term = cluster.node(1).member().term();
        cluster.node(3).stop();
        cluster.run(5000);
        cluster.node(2).pause(true);
        cluster.run(1200);
        cluster.node(2).pause(false);
        cluster.run(1000);
        cluster.awaitWrite();
        assertEquals(term, cluster.node(1).member().term());

        cluster.node(2).pause(true);
        cluster.run(2000);
        assertFalse(cluster.node(1).member().isElected());
    }
}
