package io.driftwood.simulator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.Simulation.Detail;
import io.driftwood.simulator.faults.FaultKind;
import io.driftwood.testing.Slow;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

@Slow
class SimulationTest {
    private static final Set<FaultKind> ALL = EnumSet.allOf(FaultKind.class);

    private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
    private final PrintStream out = new PrintStream(printed, true, StandardCharsets.UTF_8);

    private String printed() {
        return printed.toString(StandardCharsets.UTF_8);
    }

    @Test
    void aShareOfTheSeedsPassesAndMeetsEveryRareEvent() throws InterruptedException {
        int threads = Runtime.getRuntime().availableProcessors();
        SeedRunner swarm = new SeedRunner(Set.of(Subject.OBJECTS), ALL, out);
        assertTrue(swarm.explore(1, 1000, threads, 1), this::printed);
        assertEquals(List.of(), swarm.unexercised());
        assertTrue(swarm.longRuns() <= 10, this::printed);
    }

    @Test
    void aSeedAlwaysRunsTheSameWayHoweverItIsWatched() {
        for (long seed = 1; seed <= 5; seed++) assertEquals(hash(seed, Detail.NONE), hash(seed, Detail.FRAMES));
        assertNotEquals(hash(1, Detail.NONE), hash(2, Detail.NONE));
    }

    private static long hash(long seed, Detail detail) {
        return Simulation.run(seed, Subject.OBJECTS, ALL, detail, _ -> {}).hash();
    }

    @Test
    void aClusterOfThirtyNodesFormsWorksAndSurvivesFaults() {
        assertTrue(ScaleSimulation.run(30, 1, out), this::printed);
    }
}
