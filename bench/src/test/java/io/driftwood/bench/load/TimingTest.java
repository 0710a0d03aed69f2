package io.driftwood.bench.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.bench.load.Tally.Count;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimingTest {
    @Test
    void missesAndReplansThatNeverEndedAreTheSlowest() {
        TallyRecorder meter = new TallyRecorder();
        for (int i = 0; i < 1000; i++) meter.count(Count.OFFERED);
        for (int i = 0; i < 989; i++) meter.acknowledged(true, System.nanoTime());
        for (int i = 0; i < 5; i++) meter.count(Count.MISSED);
        Tally tally = Tally.fromBytes(meter.take().toBytes());
        assertTrue(tally.percentileMs(99) < Tally.MISS_MS);
        assertEquals(Tally.MISS_MS, tally.percentileMs(100));
        tally.settle();
        assertEquals(11, tally.get(Count.MISSED));
        assertEquals(Tally.MISS_MS, tally.percentileMs(99));
    }

    @Test
    void aHandOffBetweenMachinesIsNeverTimedTooShort() {
        SplittableRandom random = new SplittableRandom(1);
        for (double speed : new double[] {0.9999, 1.0001}) {
            PartnerClock clock = new PartnerClock();
            for (long oursNs = 0; oursNs < 100_000_000_000L; oursNs += 50_000_000) {
                long tripNs = 500_000 + random.nextLong(random.nextBoolean() ? 100_000 : 40_000_000);
                clock.heard(-7_000_000_000_000L + (long) (speed * oursNs), oursNs + tripNs);
                long startNs = oursNs + 45_000_000;
                long earlyNs = -7_000_000_000_000L + (long) (speed * startNs) - clock.toTheirs(startNs);
                assertTrue(earlyNs >= 0 && (earlyNs < 1_000_000 || oursNs < 1_000_000_000), "early by " + earlyNs);
            }
        }
    }
}
