package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.ContentionScene.Calls;
import io.driftwood.simulator.ContentionScene.Program;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.testing.KnownBug;
import io.driftwood.testing.Slow;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** X9, and promises 7, 13 and 19, for three programs that share one {@link Bank} at torture's rate. */
@Slow
class LedgerWaitsTest {
    /** A plain write takes about 13 ms. */
    private static final long QUICK_NS = 5 * MS;

    /** It takes about 30 ms, as it did in the torture that broke the promises. */
    private static final long SLOW_NS = 13 * MS;

    /** The load is then so near to what can be done that many seeds keep the promises by luck. */
    private static final int SLOW_SEEDS = 40;

    @Test
    void aPausedNodeHoldsUpNoTransactionForLong() {
        pauseNodes(QUICK_NS, 1);
    }

    @Test
    void aPausedProgramHoldsUpNoTransactionForLong() {
        pauseAProgram(QUICK_NS, 1);
    }

    @Test
    @KnownBug("standing-queue")
    void norDoesAPausedNodeWhenWritesAreSlow() {
        for (int seed = 1; seed <= SLOW_SEEDS; seed++) pauseNodes(SLOW_NS, seed);
    }

    @Test
    @KnownBug("standing-queue")
    void norDoesAPausedProgramWhenWritesAreSlow() {
        for (int seed = 1; seed <= SLOW_SEEDS; seed++) pauseAProgram(SLOW_NS, seed);
    }

    @Test
    @KnownBug("standing-queue")
    void noneIsRefusedWhenWritesAreSlow() {
        for (int seed = 1; seed <= SLOW_SEEDS; seed++) {
            try (var scene = new ContentionScene(Bank.CELLS, SLOW_NS, seed)) {
                List<Calls> all = load(scene, programs(scene));
                scene.runFor(30);
                assertDoneWithin(2000, all);
            }
        }
    }

    private static void pauseNodes(long latencyNs, int seed) {
        try (var scene = new ContentionScene(Bank.CELLS, latencyNs, seed)) {
            List<Calls> all = load(scene, programs(scene));
            for (int shard = 1; shard <= 3; shard++) {
                scene.world.runFor(5 * SECOND);
                pause(
                        scene,
                        requireNonNull(
                                requireNonNull(scene.cluster.leaderOf(shard)).process()),
                        3 * SECOND);
            }
            scene.runFor(2);
            assertDoneWithin(1500, all);
        }
    }

    private static void pauseAProgram(long latencyNs, int seed) {
        try (var scene = new ContentionScene(Bank.CELLS, latencyNs, seed)) {
            List<Program> programs = programs(scene);
            List<Calls> all = load(scene, programs);
            for (int pauses = 0; pauses < 8; pauses++) {
                scene.world.runFor(2200 * MS);
                pause(scene, programs.getLast().process, 1800 * MS);
            }
            scene.runFor(2);
            assertDoneWithin(1000, all.subList(0, 2));
        }
    }

    private static List<Program> programs(ContentionScene scene) {
        return Stream.of("one", "two", "three")
                .map(name -> scene.new Program(name, Bank.CELLS))
                .toList();
    }

    private static List<Calls> load(ContentionScene scene, List<Program> programs) {
        return programs.stream()
                .map(each -> scene.new Calls(each, new Bank(scene, each)::anyCall).atRate(Bank.CALLS_PER_SECOND))
                .toList();
    }

    private static void pause(ContentionScene scene, SimulatedProcess process, long forNs) {
        process.pause();
        scene.world.runFor(forNs);
        process.resume();
    }

    private static void assertDoneWithin(long ms, List<Calls> all) {
        for (Calls calls : all) {
            assertEquals(0, calls.refused + calls.unknown, calls::toString);
            assertTrue(calls.percentileMs(100) <= ms, calls::toString);
        }
    }
}
