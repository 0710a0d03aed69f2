package io.driftwood.simulator.timing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.timing.FloodedCluster.Ended;
import io.driftwood.simulator.timing.FloodedCluster.Scarcity;
import io.driftwood.simulator.world.World;
import io.driftwood.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Promise 20, whatever is full, and however many programs fill it. */
@Slow
class CreditTest {
    /** {@code -Doverload.seeds=10} runs each with ten seeds. */
    static List<Arguments> floods() {
        List<Arguments> floods = new ArrayList<>();
        for (long seed = 1; seed <= Integer.getInteger("overload.seeds", 1); seed++)
            for (Scarcity scarcity : Scarcity.values())
                for (int programs : new int[] {1, 24, 120})
                    for (int load : new int[] {2, 5}) floods.add(Arguments.of(scarcity, programs, load, seed));
        return floods;
    }

    @ParameterizedTest(name = "{0}: {1} programs offer {2} times the capacity, seed {3}")
    @MethodSource("floods")
    void theCapacityIsSharedAndTheRestRefusedAtOnce(Scarcity scarcity, int programs, int load, long seed) {
        try (var cluster = new FloodedCluster(scarcity, programs, seed)) {
            Ended before = cluster.offer(0.4, 2);
            List<Long> terms = cluster.terms();
            Ended onset = cluster.offer(load, 5);
            Ended flood = cluster.offer(load, 5);
            Ended passing = cluster.offer(0.4, 5);
            Ended after = cluster.offer(0.4, 2);
            List<Ended> all = List.of(before, onset, flood, passing, after);

            assertEquals(terms, cluster.terms());
            for (Ended ended : all) assertEquals(0, ended.times.failed(), all::toString);
            for (Ended ended : List.of(onset, flood)) {
                assertTrue(ended.times.done() >= 0.8 * 5 * scarcity.callsPerSecond, all::toString);
                assertTrue(ended.times.refused() > 0 && ended.times.refusedMs(99) < 5, all::toString);
            }
            assertTrue(flood.leastDone() >= 0.7 * flood.times.done() / programs, all::toString);
            assertTrue(flood.times.doneMs(99) < 2500, all::toString);
            assertEquals(0, before.times.refused() + after.times.refused(), all::toString);
            assertTrue(after.times.doneMs(99) < 2 * before.times.doneMs(99), all::toString);
        }
    }

    /** One seed in ten once had an election, so try {@code -Doverload.seeds=100}. {@code CreditPoolTest} holds the cause by itself. */
    @Test
    void aFloodOfReadsOverANarrowLinkDeposesNobody() {
        for (long seed = 1; seed <= Integer.getInteger("overload.seeds", 4); seed++) {
            try (var cluster = new FloodedCluster(Scarcity.LINK_WITH_READS, 120, seed)) {
                cluster.offer(0.4, 2);
                List<Long> terms = cluster.terms();
                cluster.offer(2, 10);
                assertEquals(terms, cluster.terms(), "seed " + seed);
            }
        }
    }

    /** Credit that was granted for cheap calls would let in seconds of costly ones, and their queue would then stand. */
    @ParameterizedTest(name = "{0} ms each, after {1} in each ms")
    @CsvSource({"2, 1", "3, 1", "5, 1", "2, 10"})
    void aFloodOfCallsThatHaveBecomeCostlyLeavesNoLongQueue(int costMs, int cheapPerMs) {
        assertNoQueueStands(costMs, cheapPerMs, 1);
    }

    @Test
    void norDoesOneOfCallsThatAreFiftyTimesAsCostly() {
        for (int seed = 1; seed <= 16; seed++) {
            assertNoQueueStands(5, 10, seed);
        }
    }

    @Test
    void orThirtyTimes() {
        for (int seed = 1; seed <= 16; seed++) assertNoQueueStands(3, 10, seed);
    }

    /** M4. The frames that are on their way as calls turn costly were sized for cheap ones. */
    @Test
    void callsThatTurnCostlyInAFloodDeposeNoLeader() {
        for (int seed = 1; seed <= 4; seed++) assertNobodyIsDeposed(Scarcity.LOOP, seed, 50);
    }

    @Test
    void norDoReadsAndWritesThatTurnFarCostlierStill() {
        assertNobodyIsDeposed(Scarcity.LOOP_WITH_READS, 1, 150);
    }

    private static void assertNobodyIsDeposed(Scarcity scarcity, int seed, int timesAsCostly) {
        try (var cluster = new FloodedCluster(scarcity, 1, seed, World.MS / 10)) {
            cluster.offer(15, 1);
            List<Long> terms = cluster.terms();
            cluster.makeOneNodesRequestsCostlier(timesAsCostly);
            cluster.offer(0.4, 3);
            assertEquals(terms, cluster.terms(), "seed " + seed);
        }
    }

    private static void assertNoQueueStands(int costMs, int cheapPerMs, int seed) {
        try (var cluster = new FloodedCluster(Scarcity.LOOP, 1, seed, World.MS / cheapPerMs)) {
            cluster.offer(0.8 * cheapPerMs, 2);
            cluster.makeRequestsCostlier(costMs * cheapPerMs);
            cluster.offer(2.0 / costMs, 10);
            Ended flood = cluster.offer(2.0 / costMs, 10);
            assertEquals(0, flood.times.failed(), flood::toString);
            assertTrue(flood.times.done() >= 0.8 * 10 * Scarcity.LOOP.callsPerSecond / costMs, flood::toString);
            assertTrue(flood.times.refused() > 0 && flood.times.doneMs(50) < 600, flood::toString);
            assertTrue(flood.meanMs() < 600, flood::toString);
        }
    }
}
