package io.driftwood.routing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** N2: when there is a budget at all. */
class PacketBudgetTest {
    private static final long US = 1000;
    private static final long MS = 1000 * US;

    private final PacketBudget budget = new PacketBudget(0);
    private long nowNs;

    PacketBudgetTest() {
        budget.hasManyLinks = true;
    }

    @Test
    void aProcessWithFewLinksKeepsItsBudgetWithoutAQueue() {
        budget.hasManyLinks = false;
        calm(5000);
        assertEquals(100 * US, budget.packetNs(nowNs));
    }

    @ParameterizedTest(name = "a floor of {0} µs")
    @ValueSource(ints = {500, 1000, 2000, 5000, 40_000})
    void distanceAndJitterCallForNone(int floorUs) {
        measure(1000, 2L * floorUs * US, floorUs * US);
        assertEquals(0, budget.packetNs(nowNs));
    }

    @Test
    void aQueueCallsForOneWhichOutlastsIt() {
        queue(200);
        assertEquals(250 * US, budget.packetNs(nowNs));
        calm(1500);
        assertEquals(100 * US, budget.packetNs(nowNs));
        calm(1000);
        assertEquals(0, budget.packetNs(nowNs));
    }

    @ParameterizedTest(name = "{0} ms")
    @CsvSource({"10, 250", "32, 250", "64, 500", "128, 1000", "1500, 1000"})
    void onlyAVeryLongDelayCutsItFurther(int delayMs, int packetUs) {
        measure(200, (1 + delayMs) * MS, MS);
        assertEquals(packetUs * US, budget.packetNs(nowNs));
    }

    @ParameterizedTest(name = "{0} nodes")
    @CsvSource({"1, 4000", "2, 3000", "5, 1200", "16, 1000"})
    void theNodesOfAHostShareOne(int nodes, int packetsPerS) {
        budget.nodesOnHost = nodes;
        queue(200);
        assertEquals(packetsPerS, 1e9 / budget.packetNs(nowNs), 1);
    }

    @Test
    void aFewSlowAnswersAreNoQueue() {
        calm(200);
        queue(50);
        assertFalse(budget.isInForce(nowNs));
    }

    @Test
    void itIsHeldForLongerIfTheQueueComesStraightBack() {
        queue(200);
        calm(6000);
        queue(200);
        calm(15_000);
        assertTrue(budget.isInForce(nowNs));
        calm(2000);
        assertFalse(budget.isInForce(nowNs));
    }

    @Test
    void butNotForQueuesThatAreFarApart() {
        for (int i = 0; i < 3; i++) {
            queue(200);
            calm(2500);
            assertFalse(budget.isInForce(nowNs));
            calm(10_000);
        }
    }

    private void queue(int ms) {
        measure(ms, 6 * MS, MS);
    }

    private void calm(int ms) {
        measure(ms, 1800 * US, MS);
    }

    /** A pong comes every 10 ms. */
    private void measure(int ms, long roundTripNs, long floorNs) {
        for (int i = 0; i < ms; i += 10) {
            nowNs += 10 * MS;
            budget.measured(roundTripNs, floorNs, nowNs);
        }
    }
}
