package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.simulator.ContentionScene.Calls;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.testing.Slow;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A3 and promise 13: plain calls at a steady rate, as torture's probe makes them, to a cluster that becomes slow and is not full. */
@Slow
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

    @ParameterizedTest(name = "seed {0}: {1} reads a second, and {2} writes")
    @CsvSource({"1, 4500, 2250", "2, 4500, 2250", "3, 4500, 2250", "1, 20, 2000", "2, 50, 5000", "1, 4000, 40"})
    void soItDoesIfTheNetworkThenBecomesSlowerStill(long seed, int reads, int writes) {
        try (var scene = new ContentionScene(CELLS, 200 * US, seed)) {
            List<Calls> all = probe(scene, reads, writes);
            slowDown(scene, 30, 0);
            scene.world.runFor(2 * SECOND);
            slowDown(scene, 120, 0);
            assertNoneFailsInTheEnd(scene, all);
        }
    }

    @Test
    void andIfTheRateDoublesJustThen() {
        try (var scene = new ContentionScene(CELLS, 200 * US, 1)) {
            probe(scene, 3 * PROBES_PER_SECOND);
            slowDown(scene, 30, 0);
            scene.world.runFor(2 * SECOND);
            slowDown(scene, 120, 0);
            assertNoneFailsInTheEnd(scene, probe(scene, 3 * PROBES_PER_SECOND));
        }
    }

    /** The second step makes round trips just as long as the shard would let a queue make them. */
    @ParameterizedTest(name = "{0} writes a second")
    @ValueSource(ints = {6000, 7000})
    void aNetworkThatSlowsInStepsIsNoOverload(int perSecond) {
        try (var scene = new ContentionScene(1, 200 * US, 1)) {
            slowDisks(scene, 1);
            Calls calls = writes(scene, 8, 5).atRate(perSecond);
            SimulatedHost host = scene.net.host("program:7000");
            scene.world.runFor(2 * SECOND);
            host.delayPackets(15 * MS);
            scene.world.runFor(3 * SECOND);
            host.delayPackets(50 * MS);
            scene.runFor(8);
            assertEquals(0, failed(List.of(calls)), calls::toString);
        }
    }

    @ParameterizedTest(name = "syncs of {0} ms meanwhile")
    @ValueSource(longs = {40, 200})
    void norIsASlowDiskForCallersWhoWereSlowToGather(long firstSyncMs) {
        try (var scene = new ContentionScene(1, 200 * US, 1)) {
            slowDisks(scene, firstSyncMs);
            Calls calls = writes(scene, 500_000, 20);
            for (int i = 0; i < 32; i++) scene.world.after(i * 15L * MS, () -> calls.by(1, 0));
            scene.world.after(1480 * MS, () -> slowDisks(scene, 300));
            assertFalse(scene.world.runUntil(() -> failed(List.of(calls)) > 0, 7 * SECOND), calls::toString);
            assertTrue(calls.done() > 10, calls::toString);
        }
    }

    @ParameterizedTest(name = "{0} writes a second")
    @ValueSource(ints = {3000, 30_000})
    void norAreTheCallsThatGatherWhileEveryDiskStalls(int perSecond) {
        try (var scene = new ContentionScene(CELLS, 200 * US, 1)) {
            slowDisks(scene, 1);
            List<Calls> all = probe(scene, 1, perSecond);
            slowDisks(scene, 500);
            scene.world.runFor(10 * MS);
            slowDisks(scene, 1);
            scene.runFor(1);
            assertEquals(0, failed(all), all::toString);
        }
    }

    /** Reads need no disk, so the program is never without answers. */
    @Test
    void norWhileReadsGoOnThroughTheStall() {
        try (var scene = new ContentionScene(CELLS, 200 * US, 1)) {
            slowDisks(scene, 1);
            List<Calls> all = probe(scene, 500, 3000);
            slowDisks(scene, 500);
            scene.world.runFor(10 * MS);
            slowDisks(scene, 1);
            scene.runFor(1);
            assertEquals(0, failed(all), all::toString);
        }
    }

    private static Calls writes(ContentionScene scene, int valueBytes, int deadlineSeconds) {
        scene.world.allowEvents(Long.MAX_VALUE);
        AsyncScope heap =
                scene.program.client.scope(Duration.ofSeconds(deadlineSeconds)).async();
        byte[] value = new byte[valueBytes];
        Ref object = scene.await(heap.allocate(Place.onShard(1), Draft.of().bytes(value)));
        return scene.new Calls(_ -> heap.setBytes(object, 0, value));
    }

    /** Promise 20. The shard does 7,000 to 12,000 writes a second on such disks, since only so many may be unanswered. */
    @ParameterizedTest(name = "slow from the start: {0}, seed {1}")
    @MethodSource("slowAtFirstOrNot")
    void aProgramThatOnlyWritesToSlowDisksComesOutOfAnOverload(boolean isSlowAtFirst, long seed) {
        try (var scene = new ContentionScene(1, 200 * US, seed)) {
            scene.world.allowEvents(Long.MAX_VALUE);
            Ref cell = scene.program.cells.getFirst();
            if (isSlowAtFirst) slowDisks(scene, 80);
            for (int i = 0; i < 20; i++) {
                scene.await(scene.program.client.scope().async().getLong(cell, 0));
                scene.world.runFor(20 * MS);
            }
            Calls usual = scene.new Calls(heap -> heap.setLong(cell, 0, 1)).atRate(2000);
            scene.world.runFor(SECOND);
            slowDisks(scene, 80);
            scene.world.runFor(2 * SECOND);

            long endNs = scene.world.nowNs() + 7 * SECOND;
            Calls flood = scene.new Calls(heap -> heap.setLong(cell, 0, 2));
            for (long ns = 0; ns < 7 * SECOND; ns += SECOND / 18_000) scene.world.after(ns, flood::once);
            if (!isSlowAtFirst) scene.world.runFor(5 * SECOND);
            int doneAtFirst = usual.done() + flood.done();
            long leftNs = endNs - scene.world.nowNs();
            scene.world.runFor(leftNs);
            int done = usual.done() + flood.done() - doneAtFirst;
            assertTrue(done > 0.8 * 7000 * leftNs / SECOND, () -> done + " were done");

            scene.world.runFor(5 * SECOND);
            int failedAtFirst = failed(List.of(usual));
            scene.runFor(2);
            assertEquals(failedAtFirst, failed(List.of(usual)), usual::toString);
        }
    }

    /** {@code -Doverload.seeds=100} runs the first hundred. */
    static Stream<Arguments> slowAtFirstOrNot() {
        return LongStream.rangeClosed(1, Integer.getInteger("overload.seeds", 7))
                .boxed()
                .flatMap(seed -> Stream.of(Arguments.of(true, seed), Arguments.of(false, seed)));
    }

    private static void assertNoneFailsInTheEnd(ContentionScene scene, List<Calls> all) {
        scene.world.runFor(12 * SECOND);
        int failedAtFirst = failed(all);
        scene.runFor(2);
        assertEquals(0, failed(all) - failedAtFirst, all::toString);
    }

    private static List<Calls> probe(ContentionScene scene, int perSecond) {
        return probe(scene, perSecond * 2.0 / 3, perSecond / 3.0);
    }

    private static List<Calls> probe(ContentionScene scene, double readsPerSecond, double writesPerSecond) {
        scene.world.allowEvents(Long.MAX_VALUE);
        var cells = scene.program.cells;
        List<Calls> all = List.of(
                scene.new Calls(heap -> heap.getLong(scene.random.pick(cells), 0)).atRate(readsPerSecond),
                scene.new Calls(heap -> heap.getAndAdd(scene.random.pick(cells), 0, 1)).atRate(writesPerSecond));
        scene.world.runFor(2 * SECOND);
        return all;
    }

    private static void slowDown(ContentionScene scene, long frameMs, long syncMs) {
        scene.net.profile(NetworkProfile.fair(frameMs * MS));
        if (syncMs > 0) slowDisks(scene, syncMs);
    }

    private static void slowDisks(ContentionScene scene, long syncMs) {
        for (Machine machine : scene.cluster.machines())
            machine.disk().setLatencyNs(syncMs * MS * 4 / 5, syncMs * MS * 6 / 5);
    }

    private static int failed(List<Calls> all) {
        return all.stream().mapToInt(calls -> calls.refused + calls.unknown).sum();
    }
}
