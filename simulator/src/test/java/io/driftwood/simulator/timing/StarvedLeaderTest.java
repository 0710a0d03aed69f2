package io.driftwood.simulator.timing;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.world.CostModel;
import io.driftwood.testing.Slow;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A6. Each leader's loop is about two fifths busy, and a host then takes three quarters of its time. */
@Slow
class StarvedLeaderTest {
    private static final CostModel COSTS = CostModel.ORDINARY.withWork(600 * US, 30 * US);
    private static final int NODES = 6;
    private static final int USUAL_PER_S = 1200;

    @ParameterizedTest(name = "machine {0}, in periods of {1} ms")
    @CsvSource({"0, 100", "1, 20", "2, 200", "5, 100"})
    void itGivesWayBeforeCallsFail(int machine, int periodMs) {
        try (var timed = loaded(machine + 1)) {
            throttle(timed, timed.cluster.machines().get(machine), periodMs * MS);
            ReplanTimes times = timed.run(8 * SECOND);
            assertEquals(0, times.refused() + times.failed());
            assertTrue(times.doneMs(100) < 2000, () -> times.doneMs(100) + " ms");
        }
    }

    @Test
    void whenAllAreStarvedNoLeadMoves() {
        try (var timed = loaded(1)) {
            List<Long> before = terms(timed);
            for (Machine machine : timed.cluster.machines()) machine.host().starveRequests(4);
            assertTrue(timed.run(8 * SECOND).refused() > 0);
            assertEquals(before, terms(timed));
        }
    }

    /** The excess would only go with it. */
    @Test
    void aLeaderThatIsAskedForMoreKeepsTheLead() {
        try (var timed = loaded(1)) {
            timed.offer(USUAL_PER_S / 6);
            timed.cluster.machines().getLast().host().starveRequests(2);
            timed.run(8 * SECOND);
            List<Long> before = terms(timed);
            timed.offer(2 * USUAL_PER_S);
            assertTrue(timed.run(6 * SECOND).refused() > 0);
            assertEquals(before, terms(timed));
        }
    }

    @Test
    void soDoesOneThatIsStarvedAndKeepsUp() {
        try (var timed = loaded(1)) {
            timed.offer(USUAL_PER_S / 4);
            List<Long> before = terms(timed);
            throttle(timed, timed.cluster.machines().getLast(), 100 * MS);
            ReplanTimes times = timed.run(6 * SECOND);
            assertEquals(0, times.refused() + times.failed());
            assertEquals(before, terms(timed));
        }
    }

    private static TimedCluster loaded(long seed) {
        var timed = new TimedCluster(NODES, 2, 1024, COSTS, seed);
        timed.offer(USUAL_PER_S);
        timed.run(2 * SECOND);
        return timed;
    }

    /** As a quota does. What it has run over counts against its next period. */
    private static void throttle(TimedCluster timed, Machine machine, long periodNs) {
        var process = requireNonNull(machine.process());
        long busyNs = process.busyNs();
        timed.world.after(periodNs / 4, () -> {
            process.pause();
            long ranNs = Math.max(periodNs / 4, process.busyNs() - busyNs);
            timed.world.after(4 * ranNs - periodNs / 4, () -> {
                process.resume();
                throttle(timed, machine, periodNs);
            });
        });
    }

    private static List<Long> terms(TimedCluster timed) {
        return IntStream.of(timed.cluster.openShards())
                .mapToObj(shard -> requireNonNull(timed.cluster.leaderOf(shard)).member(shard))
                .map(member -> requireNonNull(member).term())
                .toList();
    }
}
