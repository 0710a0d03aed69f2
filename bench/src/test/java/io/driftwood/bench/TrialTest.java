package io.driftwood.bench;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class TrialTest {
    @Test
    void oneSlowSecondAmongQuickOnesIsAStall() {
        assertTrue(Trial.isMostlyWithin(List.of(second(4), second(58), second(9), second(5)), 10));
    }

    @Test
    void secondsThatAreMostlySlowAreNoStall() {
        assertFalse(Trial.isMostlyWithin(List.of(second(9), second(12), second(14), second(11)), 10));
    }

    @Test
    void aMissIsNoStall() {
        assertFalse(Trial.isMostlyWithin(List.of(second(4), second(false, 58, 1), second(5)), 10));
    }

    @Test
    void theWarmUpCountsForNothing() {
        assertFalse(Trial.isMostlyWithin(List.of(second(true, 4, 0), second(300)), 10));
        assertFalse(Trial.isMostlyWithin(List.of(second(true, 4, 0)), 10));
    }

    private static SecondStats second(double p99Ms) {
        return second(false, p99Ms, 0);
    }

    private static SecondStats second(boolean warmUp, double p99Ms, long missed) {
        var calm = new HostStallMonitor.Stalls(0, 0);
        return new SecondStats(
                1, warmUp, 1000, 1000, missed, 0, 0, p99Ms, 2, p99Ms, p99Ms, 7, 7, 0, "IDLE", 4, 0, calm);
    }
}
