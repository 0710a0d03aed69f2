package io.driftwood.bench.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.bench.load.Tally.Count;
import io.driftwood.client.Span;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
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
    void onlyTheCriticalPathIsChargedWithAReplansTime() {
        long ms = 1_000_000;
        ReplanTrace trace = new ReplanTrace(0, ms);
        trace.accept(new Span(Span.Kind.READ, 1, 2 * ms, 3 * ms, 5 * ms, 6 * ms, 1, null));
        trace.accept(new Span(Span.Kind.IMMUTABLE_READ, 2, 6 * ms, 6 * ms, 8 * ms, 8 * ms, 2, null));
        trace.accept(new Span(Span.Kind.IMMUTABLE_READ, 3, 6 * ms, 6 * ms, 9 * ms, 9 * ms, 1, "UNDELIVERED"));
        trace.accept(new Span(Span.Kind.IMMUTABLE_READ, 3, 10 * ms, 10 * ms, 20 * ms, 20 * ms, 1, null));
        trace.accept(new Span(Span.Kind.WRITE, 1, 20 * ms, 20 * ms, 25 * ms, 25 * ms, 1, "CONFLICT"));
        LatencyProfile profile = new LatencyProfile();
        profile.add(trace, 25 * ms, shard -> 100 + shard);

        TimeSpent spent = TimeSpent.fromBytes(profile.atLeast(25).toBytes());
        assertEquals(
                List.of(1.0, 1.0, 1.0, 2.0, 1.0, 10.0, 0.0, 5.0, 4.0),
                Stream.of(TimeSpent.Stage.values()).map(spent::meanMs).toList());
        assertEquals(Map.of(103, 1L), spent.slowestAt());
        assertEquals(0, spent.resent());
        assertEquals(0, profile.atLeast(27).replans());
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
