package io.driftwood.gc;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class GcCountersTest {
    private final TurnBudget turn = new TurnBudget();
    private final GcCounters counters = new GcCounters(turn);

    @Test
    void theSlicesOfAllShardsInATurnAreAddedUp() {
        GcCounters other = new GcCounters(turn);
        counters.slice(0, 2_000_000, 1_000_000);
        other.slice(2_000_000, 6_000_000, 3_000_000);
        counters.slice(6_000_000, 7_000_000, 1_000_000);
        turn.endTurn(7_000_000, false);
        counters.slice(8_000_000, 9_000_000, 1_000_000);
        assertEquals(7_000_000, turn.longest.everNs());
        assertEquals(5_000_000, turn.longestCpu.everNs());
        assertEquals(1, counters.slowSlices + other.slowSlices);
    }

    @Test
    void aLongTurnEarnsMoreTimeButASleepDoesNot() {
        long usualNs = turn.leftNs();
        turn.endTurn(0, false);
        turn.endTurn(1_000_000_000, true);
        assertEquals(usualNs, turn.leftNs());
        turn.endTurn(2_000_000_000, true);
        assertEquals(3_000_000, turn.leftNs());
    }

    @Test
    void aSliceThatWaitedForACoreShowsHowLittleItUsed() {
        counters.slice(0, 18_000_000, 900_000);
        assertEquals(18_000_000, turn.longest.everNs());
        assertEquals(900_000, turn.longestCpu.everNs());
    }

    @Test
    void aRoughClockNeverPutsProcessorTimeAboveWallTime() {
        counters.slice(0, 10_000, 200_000);
        assertEquals(10_000, turn.longestCpu.everNs());
    }
}
