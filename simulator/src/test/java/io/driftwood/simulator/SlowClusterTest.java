package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.ContentionScene.Calls;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A3 and promise 13: plain calls at a steady rate, as torture's probe makes them, to a cluster that becomes slow and is not full. */
class SlowClusterTest {
    private static final int CELLS = 3;

    /** As many for each shard as the probe makes. */
    private static final int PROBES_PER_SECOND = 1125;

    @ParameterizedTest(name = "seed {0}: frames of {1} ms, syncs of {2}")
    @CsvSource({"1, 20, 200", "2, 20, 200", "1, 40, 200", "2, 40, 200"})
    void writesThatOutlastAnIntervalAreNoOverload(long seed, long frameMs, long syncMs) {
        try (var scene = new ContentionScene(CELLS, 200 * US, seed)) {
            List<Calls> all = probe(scene, PROBES_PER_SECOND);
            slowDown(scene, frameMs, syncMs);
            scene.runFor(10);
            assertEquals(0, failed(all), all::toString);
        }
    }

    @Test
    void norAreSlowWritesFromALoopThatIsSeldomIdle() {
        try (var scene = new ContentionScene(CELLS, 200 * US, 1)) {
            List<Calls> all = probe(scene, 16 * PROBES_PER_SECOND);
            scene.program.process.turnNs(10 * MS);
            slowDown(scene, 4, 50);
            scene.runFor(4);
            assertEquals(0, failed(all), all::toString);
        }
    }

    /** So many calls have to queue in the program for a while, and look like an overload. */
    @Test
    void whatASlowNetworkIsTakenForPasses() {
        try (var scene = new ContentionScene(CELLS, 200 * US, 1)) {
            List<Calls> all = probe(scene, 12 * PROBES_PER_SECOND);
            slowDown(scene, 30, 0);
            scene.world.runFor(5 * SECOND);
            int failedAtFirst = failed(all);
            scene.runFor(2);
            assertEquals(failedAtFirst, failed(all), all::toString);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void mostOfItPassesIfTheNetworkThenBecomesSlowerStill(long seed) {
        assertTrue(failedAfterTwoSteps(seed) < 2 * 6 * PROBES_PER_SECOND / 10);
    }

    @Test
    @KnownBug("tester-overload-2")
    void allOfIt() {
        assertEquals(0, failedAfterTwoSteps(1));
    }

    /** In two seconds, long after the second step. */
    private static int failedAfterTwoSteps(long seed) {
        try (var scene = new ContentionScene(CELLS, 200 * US, seed)) {
            List<Calls> all = probe(scene, 6 * PROBES_PER_SECOND);
            slowDown(scene, 30, 0);
            scene.world.runFor(2 * SECOND);
            slowDown(scene, 120, 0);
            scene.world.runFor(12 * SECOND);
            int failedAtFirst = failed(all);
            scene.runFor(2);
            return failed(all) - failedAtFirst;
        }
    }

    private static List<Calls> probe(ContentionScene scene, int perSecond) {
        scene.world.allowEvents(Long.MAX_VALUE);
        var cells = scene.program.cells;
        List<Calls> all = List.of(
                scene.new Calls(heap -> heap.getLong(scene.random.pick(cells), 0)).atRate(perSecond * 2.0 / 3),
                scene.new Calls(heap -> heap.getAndAdd(scene.random.pick(cells), 0, 1)).atRate(perSecond / 3.0));
        scene.world.runFor(2 * SECOND);
        return all;
    }

    private static void slowDown(ContentionScene scene, long frameMs, long syncMs) {
        scene.net.profile(NetworkProfile.fair(frameMs * MS));
        if (syncMs == 0) return;
        for (Machine machine : scene.cluster.machines())
            machine.disk().setLatencyNs(syncMs * MS * 4 / 5, syncMs * MS * 6 / 5);
    }

    private static int failed(List<Calls> all) {
        return all.stream().mapToInt(calls -> calls.refused + calls.unknown).sum();
    }
}
