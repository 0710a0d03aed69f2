package io.driftwood.bench.scenario;

import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.FreightWorkload;
import io.driftwood.freight.OrderBook;
import io.driftwood.freight.Parallel;
import java.time.Duration;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Some callers, each of which makes its next blocking call as soon as its last has ended. */
public final class ClosedLoop {
    private static final long PROBE_INTERVAL_NS = 50_000_000;

    private final OrderBook book;
    private final Duration length;
    private final long endNs;
    private final Histogram latenciesUs = new ConcurrentHistogram(3);
    private final Histogram roundTripsUs = new ConcurrentHistogram(3);
    private final AtomicLong missed = new AtomicLong();

    /**
     * The times include every retry, and the calls that were missed.
     *
     * @param leastServed how many calls the unluckiest caller got done
     */
    public record Figures(
            int callers,
            double perS,
            long leastServed,
            long mostServed,
            long missed,
            double p50Ms,
            double p99Ms,
            double maxMs,
            double roundTripMs) {}

    private ClosedLoop(OrderBook book, Duration length) {
        this.book = book;
        this.length = length;
        endNs = System.nanoTime() + length.toNanos();
    }

    /** @param book open on the connection that the calls use, whose round trip is timed meanwhile */
    public static Figures run(OrderBook book, int callers, Duration length, Consumer<RandomGenerator> call) {
        return new ClosedLoop(book, length).run(callers, call);
    }

    private Figures run(int callers, Consumer<RandomGenerator> call) {
        long[] served = new long[callers];
        Parallel.forEach(callers + 1L, callers + 1, caller -> {
            if (caller == callers) timeRoundTrips();
            else served[(int) caller] = repeat(call);
        });
        LongSummaryStatistics counts = Arrays.stream(served).summaryStatistics();
        return new Figures(
                callers,
                counts.getSum() * 1e9 / length.toNanos(),
                counts.getMin(),
                counts.getMax(),
                missed.get(),
                latenciesUs.getValueAtPercentile(50) / 1e3,
                latenciesUs.getValueAtPercentile(99) / 1e3,
                latenciesUs.getMaxValue() / 1e3,
                roundTripsUs.getValueAtPercentile(50) / 1e3);
    }

    private long repeat(Consumer<RandomGenerator> call) {
        RandomGenerator random = new SplittableRandom();
        long served = 0;
        while (System.nanoTime() - endNs < 0) {
            if (time(latenciesUs, () -> call.accept(random))) served++;
            else missed.incrementAndGet();
        }
        return served;
    }

    /** A terminal is immutable, so reading one takes exactly one round trip. */
    private void timeRoundTrips() {
        for (int probe = 0; System.nanoTime() - endNs < 0; probe++) {
            int terminal = probe % FreightWorkload.TERMINALS;
            try (TypedScope scope = book.scope()) {
                var _ = time(roundTripsUs, () -> scope.get(book.terminal(terminal)));
            }
            LockSupport.parkNanos(PROBE_INTERVAL_NS);
        }
    }

    /** False if the call was missed. */
    private static boolean time(Histogram timesUs, Runnable call) {
        long beganNs = System.nanoTime();
        try {
            call.run();
            return true;
        } catch (RefusedException | OutcomeUnknownException e) {
            return false;
        } finally {
            timesUs.recordValue((System.nanoTime() - beganNs) / 1000);
        }
    }
}
