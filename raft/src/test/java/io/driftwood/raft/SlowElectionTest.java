package io.driftwood.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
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
}
