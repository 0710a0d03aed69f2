package io.driftwood.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class RateSearchTest {
    private static final int PROBES = 24;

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

    /** Each probe has a limit of its own, about a tenth from the true one, and one probe in ten meets a stall. */
    private static RateSearch.Probe noisy(double limit, RandomGenerator random) {
        return rate -> rate <= limit * Math.exp(0.1 * random.nextGaussian()) && random.nextInt(10) > 0;
    }

    @Test
    void aGainOfATenthShowsThroughNoisyProbes() throws InterruptedException {
        RandomGenerator random = new SplittableRandom(1);
        int shown = 0;
        for (int pair = 0; pair < 1000; pair++) {
            double limit = random.nextDouble(100_000, 400_000);
            double before =
                    RateSearch.typical(6_000, 100, PROBES, noisy(limit, random)).orElse(0);
            double after = RateSearch.typical(6_000, 100, PROBES, noisy(1.1 * limit, random))
                    .orElse(0);
            if (after > before) shown++;
        }
        assertTrue(shown >= 930, shown + " of 1,000 pairs");
    }

    @Test
    void theStaircaseEndsNearTheLimitFromEitherSideAndAfterAColdStart() throws InterruptedException {
        for (double limit : new double[] {150, 5_000, 6_000, 333_333}) {
            for (int coldProbes = 0; coldProbes <= 6; coldProbes++) {
                AtomicInteger cold = new AtomicInteger(coldProbes);
                double found = RateSearch.typical(
                                6_000, 10, PROBES, rate -> rate <= (cold.getAndDecrement() > 0 ? limit / 2 : limit))
                        .orElseThrow();
                assertEquals(limit, found, 0.05 * limit, "cold for " + coldProbes);
            }
        }
    }

    @Test
    void itSaysWhenNothingPasses() throws InterruptedException {
        assertTrue(RateSearch.typical(6_000, 100, PROBES, _ -> false).isEmpty());
        assertTrue(RateSearch.highest(6_000, 100, _ -> false).isEmpty());
    }
}
