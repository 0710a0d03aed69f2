package io.driftwood.simulator.timing;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.MemberStatus;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.world.CostModel;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.testing.KnownBug;
import io.driftwood.testing.Slow;
import io.driftwood.wire.Refs;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A1 to A3, in virtual time. The machines are made slow, so that a few thousand replans a second fill them. */
@Slow
class OverloadTest {
    private static final CostModel SLOW_NODES = CostModel.ORDINARY.withWork(100 * US, 30 * US);
    private static final CostModel SLOW_PLANNERS = CostModel.ORDINARY.withWork(12 * US, 300 * US);
    private static final CostModel MANY_SLOW_NODES = CostModel.ORDINARY.withWork(330 * US, 30 * US);

    @Test
    void nodesThatAreOfferedTwiceTheirRateKeepToIt() {
        survivesTwice(6000, 11_000, new TimedCluster(4, 2, 4096, SLOW_NODES, 1));
    }

    @Test
    void soDoPlanners() {
        survivesTwice(5500, 5500, new TimedCluster(4, 2, 4096, SLOW_PLANNERS, 1));
    }

    @Test
    void soDoManyPlannersOnManyNodes() {
        survivesTwice(5000, 10_000, new TimedCluster(12, 8, 1024, MANY_SLOW_NODES, 1));
    }

    /** The rates above are the highest with a short p99. These are about the most that gets done, however late. */
    @Test
    void nodesThatAreOfferedTwiceTheirLimitKeepToIt() {
        survivesTwice(6000, 18_000, new TimedCluster(4, 2, 4096, SLOW_NODES, 1));
    }

    @Test
    void soDoPlannersAtTwiceTheirLimit() {
        survivesTwice(5500, 6500, new TimedCluster(4, 2, 4096, SLOW_PLANNERS, 1));
    }

    @Test
    void soDoManyPlannersOnManyNodesAtTwiceTheirLimit() {
        survivesTwice(5000, 16_000, new TimedCluster(12, 8, 1024, MANY_SLOW_NODES, 1));
    }

    private static void survivesTwice(int usualPerS, int highestPerS, TimedCluster timed) {
        try (timed) {
            timed.offer(usualPerS);
            timed.run(SECOND);
            ReplanTimes before = timed.run(2 * SECOND);
            assertEquals(0, before.refused() + before.failed());
            List<Long> terms = terms(timed);
            long cycles = timed.cluster.fullCycles();

            timed.offer(2 * highestPerS);
            // The onset, when it is not yet known from a burst, is held to the same limits as the rest.
            for (int seconds : new int[] {3, 5}) {
                ReplanTimes surge = timed.run(seconds * SECOND);
                assertTrue(surge.done() >= 0.8 * seconds * highestPerS, () -> surge.done() + " were done");
                assertTrue(surge.refused() > 0 && surge.refusedMs(99) < 50, () -> surge.refusedMs(99) + " ms");
                assertEquals(0, surge.failed());
            }
            assertEquals(terms, terms(timed));
            assertTrue(timed.cluster.fullCycles() >= cycles + 2);

            timed.offer(usualPerS);
            assertEquals(0, timed.run(5 * SECOND).failed());
            ReplanTimes after = timed.run(2 * SECOND);
            assertEquals(0, after.refused() + after.failed());
            assertTrue(after.doneMs(99) < 1.5 * before.doneMs(99), () -> after.doneMs(99) + " / " + before.doneMs(99));
        }
    }

    /** Among hundreds of nodes there is always one. */
    @Test
    void oneOverloadedShardOfManyCostsOnlyTheWorkThatNeedsIt() {
        try (var timed = new TimedCluster(32, 2, 256, CostModel.ORDINARY, 1)) {
            timed.offer(6000);
            timed.run(SECOND);
            timed.cluster.machines().getLast().host().makeRequestsCostlier(500);
            timed.run(2 * SECOND);
            ReplanTimes times = timed.run(2 * SECOND);
            assertTrue(times.refused() > 0);
            assertTrue(times.done() > 0.8 * 2 * 6000, () -> times.done() + " were done");
        }
    }

    /** Its followers could serve the shard. */
    @Test
    void aLeaderWhoseMachineTurnsTooSlowGivesWayBeforeCallsFail() {
        assertNoCallFailsAfter(host -> host.starveRequests(500));
    }

    @Test
    @KnownBug("slow-leader-refuses-calls")
    void soDoesOneThatIsAsSlowWithNoSignOfIt() {
        assertNoCallFailsAfter(host -> host.makeRequestsCostlier(500));
    }

    private static void assertNoCallFailsAfter(Consumer<SimulatedHost> slowing) {
        try (var timed = new TimedCluster(8, 2, 256, CostModel.ORDINARY, 1)) {
            timed.offer(1500);
            timed.run(SECOND);
            slowing.accept(timed.cluster.machines().getLast().host());
            ReplanTimes times = timed.run(8 * SECOND);
            assertEquals(0, times.refused() + times.failed());
        }
    }

    @Test
    void tenThousandAtOnceAreAllDone() {
        try (var timed = new TimedCluster(4, 1, 4096, SLOW_NODES, 1)) {
            TimedPlanner planner = timed.planners.getFirst();
            planner.process.run(() -> {
                for (int i = 0; i < 10_000; i++) {
                    var _ = planner.replan(planner.process.nanoTime());
                }
            });
            assertEquals(10_000, timed.run(5 * SECOND).done());
        }
    }

    /** Their queue stands for over a second, for as long as they go on. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void tenThousandCallersWhoWaitForTheirAnswersAreNeverRefused(long seed) {
        try (var timed = new TimedCluster(4, 1, 4096, SLOW_NODES, seed)) {
            startTenThousandCallers(timed.planners.getFirst());
            ReplanTimes times = timed.run(8 * SECOND);
            assertEquals(0, times.refused() + times.failed());
            assertTrue(times.done() > 8 * 5000, () -> times.done() + " were done");
        }
    }

    /** All that they have unanswered goes to the next leader, and must not cost any other its place. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aFailoverUnderTenThousandCallersDeposesNoOtherLeader(long seed) {
        try (var timed = new TimedCluster(4, 1, 4096, SLOW_NODES, seed)) {
            startTenThousandCallers(timed.planners.getFirst());
            timed.run(2 * SECOND);
            Machine victim = timed.cluster.machines().get((int) seed % 4);
            int[] others = groups(timed)
                    .filter(group -> timed.cluster.leaderOf(group) != victim)
                    .toArray();
            List<Long> terms = terms(timed, IntStream.of(others));
            Objects.requireNonNull(victim.process()).pause();
            timed.run(SECOND);
            Objects.requireNonNull(victim.process()).resume();
            timed.run(5 * SECOND);
            assertEquals(terms, terms(timed, IntStream.of(others)));
        }
    }

    /** {@code -Doverload.seeds=100} runs the first hundred. */
    static LongStream seeds() {
        Integer count = Integer.getInteger("overload.seeds");
        return count == null ? LongStream.of(1, 2, 19) : LongStream.rangeClosed(1, count);
    }

    private static void startTenThousandCallers(TimedPlanner planner) {
        planner.process.run(() -> {
            for (int i = 0; i < 10_000; i++) replanForEver(planner);
        });
    }

    private static void replanForEver(TimedPlanner planner) {
        var _ = planner.replan(planner.process.nanoTime())
                .thenRun(() -> planner.process.schedule(0, () -> replanForEver(planner)));
    }

    /** Promises 7 and 13. */
    @Test
    void callsThatWaitOutAFailoverAreNotRefused() {
        try (var timed = new TimedCluster(4, 2, 4096, SLOW_NODES, 1)) {
            timed.offer(3000);
            timed.run(SECOND);
            for (Machine machine : timed.cluster.machines()) {
                Objects.requireNonNull(machine.process()).pause();
                ReplanTimes paused = timed.run(2 * SECOND);
                Objects.requireNonNull(machine.process()).resume();
                ReplanTimes resumed = timed.run(2 * SECOND);
                assertEquals(0, paused.refused() + paused.failed() + resumed.refused() + resumed.failed());
            }
        }
    }

    /** The window must then grow, since one sync serves any number of writes. */
    @Test
    void aDiskThatBecomesSlowIsNoOverload() {
        try (var timed = new TimedCluster(4, 2, 4096, CostModel.ORDINARY, 1)) {
            timed.offer(4000);
            timed.run(SECOND);
            for (Machine machine : timed.cluster.machines()) machine.disk().setLatencyNs(80 * MS, 120 * MS);
            ReplanTimes first = timed.run(4 * SECOND);
            ReplanTimes later = timed.run(2 * SECOND);
            assertEquals(0, first.refused() + first.failed() + later.refused() + later.failed());
            assertTrue(later.doneMs(50) < 500, () -> later.doneMs(50) + " ms");
        }
    }

    private static List<Long> terms(TimedCluster timed) {
        return terms(timed, groups(timed));
    }

    private static IntStream groups(TimedCluster timed) {
        return IntStream.concat(IntStream.of(Refs.DIRECTORY), IntStream.of(timed.cluster.openShards()));
    }

    private static List<Long> terms(TimedCluster timed, IntStream groups) {
        return groups.mapToObj(group ->
                        Objects.requireNonNull(timed.cluster.leaderOf(group)).member(group))
                .map(MemberStatus::term)
                .toList();
    }
}
