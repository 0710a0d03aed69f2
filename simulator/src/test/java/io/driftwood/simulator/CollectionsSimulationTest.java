package io.driftwood.simulator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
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

class CollectionsSimulationTest {
    private static final Set<FaultKind> ALL = EnumSet.allOf(FaultKind.class);

    @Test
    @Slow
    void aShareOfTheSeedsPassesAndMeetsEveryRareEvent() throws InterruptedException {
        ByteArrayOutputStream printed = new ByteArrayOutputStream();
        PrintStream out = new PrintStream(printed, true, StandardCharsets.UTF_8);
        SeedRunner swarm = new SeedRunner(Set.of(Subject.COLLECTIONS), ALL, out);
        int threads = Runtime.getRuntime().availableProcessors();
        assertTrue(swarm.explore(1, 200, threads, 1), () -> printed.toString(StandardCharsets.UTF_8));
        assertEquals(List.of(), swarm.unexercised());
    }

    @Test
    void threadsThatBlockRunTheSameWayEveryTime() {
        for (long seed = 1; seed <= 2; seed++) assertEquals(hash(seed, Detail.NONE), hash(seed, Detail.EVENTS));
        assertNotEquals(hash(1, Detail.NONE), hash(2, Detail.NONE));
    }

    private static long hash(long seed, Detail detail) {
        SeedResult result = Simulation.run(seed, Subject.COLLECTIONS, ALL, detail, _ -> {});
        assertNull(result.violation());
        return result.hash();
    }
}
