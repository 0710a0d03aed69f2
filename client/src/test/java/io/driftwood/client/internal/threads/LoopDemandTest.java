package io.driftwood.client.internal.threads;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LoopDemandTest {
    private final LoopDemand demand = new LoopDemand(1, 4);
    private int inUse = 1;
    private boolean arePacketsScarce;

    @Test
    void loopsFollowTheLoadUpAndDownWithinTheirBounds() {
        assertEquals(1, after(200, 0.7));
        assertEquals(2, after(200, 1.3));
        assertEquals(4, after(200, 10));
        assertEquals(1, after(200, 0));
    }

    @Test
    void twoLoopsThatAreEachUnderHalfBusyBecomeOne() {
        assertEquals(2, after(200, 1.3));
        assertEquals(2, after(200, 1.0));
        for (int i = 0; i < 40 && inUse == 2; i++) after(1, 0.9);
        assertEquals(1, inUse);
    }

    @Test
    void neitherABurstNorALullChangesAnything() {
        assertEquals(1, after(1, 5));
        assertEquals(1, after(1, 0.2));
        assertEquals(2, after(200, 1.3));
        assertEquals(2, after(4, 0));
    }

    @Test
    void wherePacketsAreScarceOnlyAWholeSecondWithNoTimeToSpareAddsALoop() {
        arePacketsScarce = true;
        for (int stall = 0; stall < 10; stall++) {
            assertEquals(1, after(19, 5));
            assertEquals(1, after(4, 0.6));
        }
        assertEquals(2, after(20, 5));
    }

    @Test
    void wherePacketsAreScarceALoopThatIsMostlyUpkeepIsGivenUp() {
        arePacketsScarce = true;
        assertEquals(2, after(200, 1.3));
        for (int i = 0; i < 40 && inUse == 2; i++) after(1, 1.05);
        assertEquals(1, inUse);
    }

    @Test
    void onlyLoopsThatAreOnDutyGetScopesAndEachItsShare() {
        Rota<String> rota = new Rota<>("a");
        rota.add("b");
        rota.add("c");
        rota.moveShift(0, 2);
        assertEquals(Map.of("a", 19L, "b", 20L, "c", 21L), shares(rota));
        rota.putOnDuty(1);
        assertEquals(Map.of("a", 60L), shares(rota));
    }

    private static Map<String, Long> shares(Rota<String> rota) {
        return Stream.generate(rota::next).limit(60).collect(groupingBy(name -> name, counting()));
    }

    /** @param load how many loops it would keep busy all the time */
    private int after(int periods, double load) {
        for (int i = 0; i < periods; i++) inUse = demand.review(inUse, Math.min(load, inUse), arePacketsScarce);
        return inUse;
    }
}
