package io.driftwood.bench;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RateSearchTest {
    @Test
    void itEndsJustUnderTheLimitFromEitherSide() throws InterruptedException {
        for (double limit : new double[] {150, 5_000, 6_000, 333_333}) {
            double found = RateSearch.highest(6_000, 100, rate -> rate <= limit).orElseThrow();
            assertTrue(found <= limit && found > 0.94 * limit, found + " for " + limit);
        }
    }

    @Test
    void oneHiccupDoesNotHalveTheAnswer() throws InterruptedException {
        Set<Double> tried = new HashSet<>();
        double found = RateSearch.highest(1_000, 100, rate -> rate <= 50_000 && !(rate == 4_000 && tried.add(rate)))
                .orElseThrow();
        assertTrue(found > 45_000);
    }

    @Test
    void aColdStartDoesNotCapTheAnswer() throws InterruptedException {
        for (double first : new double[] {25_000, 100_000}) {
            for (int coldProbes = 1; coldProbes <= 4; coldProbes++) {
                AtomicInteger cold = new AtomicInteger(coldProbes);
                double found = RateSearch.highest(
                                first, 100, rate -> rate <= (cold.getAndDecrement() > 0 ? 60_000 : 150_000))
                        .orElseThrow();
                assertTrue(found > 140_000, found + " from " + first + ", cold for " + coldProbes);
            }
        }
    }

    @Test
    void itSaysWhenNothingPasses() throws InterruptedException {
        assertTrue(RateSearch.highest(6_000, 100, _ -> false).isEmpty());
    }
}
