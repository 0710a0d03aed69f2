package io.driftwood.bench;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.OptionalDouble;

/** Finds the highest rate that passes a probe which is noisy, and which mostly gets harder as the rate rises. */
public final class RateSearch {
    /** The search ends when a rate that passed is this close to one that failed. */
    private static final double PRECISION = 1.06;

    /** A failure is out of date after so many passes in a row, since the JVMs may have been cold when it was seen. */
    private static final int PASSES_TO_OUTDATE = 2;

    /** How far the staircase moves after a probe, as the logarithm of a ratio. */
    private static final double LONGEST_STRIDE = 0.2;

    private static final double SHORTEST_STRIDE = 0.04;

    /** The stride shrinks by this at each turn, and grows by it once so many probes in a row have agreed. */
    private static final double STRIDE_FACTOR = 1.6;

    private static final int AGREEMENTS_TO_HURRY = 3;

    public interface Probe {
        boolean passes(double rate) throws InterruptedException;
    }

    private RateSearch() {}

    /**
     * The rate at which half of all probes pass, or empty if not even {@code lowest} does. It doubles the rate until that fails, and
     * then walks a staircase of so many probes: up after a pass, and down after a failure. The answer is the mean of the last two thirds
     * of those rates, so no one probe decides it (journal/steady-search.md).
     */
    public static OptionalDouble typical(double first, double lowest, int probes, Probe probe)
            throws InterruptedException {
        Deque<Double> failed = new ArrayDeque<>();
        OptionalDouble passed = descend(first, lowest, probe, failed);
        if (passed.isEmpty()) return passed;
        double good = passed.getAsDouble();
        // Stalls that ended the doubling early would leave the staircase too far to climb, so it takes four failures.
        while (passesOneOf(4, 2 * good, probe)) good *= 2;

        double level = Math.log(good * Math.sqrt(2));
        double stride = LONGEST_STRIDE;
        int agreements = 0;
        boolean lastPassed = false;
        DoubleSummaryStatistics levels = new DoubleSummaryStatistics();
        for (int done = 0; done < probes; done++) {
            boolean passes = probe.passes(Math.exp(level));
            boolean turns = done > 0 && passes != lastPassed;
            agreements = turns ? 1 : agreements + 1;
            lastPassed = passes;
            if (turns) stride = Math.max(SHORTEST_STRIDE, stride / STRIDE_FACTOR);
            if (agreements > AGREEMENTS_TO_HURRY) stride = Math.min(LONGEST_STRIDE, stride * STRIDE_FACTOR);
            level = Math.max(Math.log(lowest), passes ? level + stride : level - stride);
            if (done >= probes / 3) levels.accept(level);
        }
        return OptionalDouble.of(Math.exp(levels.getAverage()));
    }

    /** A quicker search, by bisection, for a caller that takes its best probe. Empty if not even {@code lowest} passes. */
    public static OptionalDouble highest(double first, double lowest, Probe probe) throws InterruptedException {
        Deque<Double> failed = new ArrayDeque<>(); // The lowest is first.
        OptionalDouble passed = descend(first, lowest, probe, failed);
        if (passed.isEmpty()) return passed;
        double good = passed.getAsDouble();
        int passesInARow = 1;
        while (true) {
            boolean doubling = failed.isEmpty();
            double rate;
            if (doubling) rate = 2 * good;
            else if (failed.getFirst() / good > PRECISION) rate = Math.sqrt(good * failed.getFirst());
            else if (passesInARow >= PASSES_TO_OUTDATE) rate = failed.pop();
            else return OptionalDouble.of(good);

            // One hiccup while doubling would halve the answer. Later it costs less.
            if (doubling ? passesOneOf(2, rate, probe) : probe.passes(rate)) {
                good = rate;
                passesInARow++;
            } else {
                failed.push(rate);
                passesInARow = 0;
            }
        }
    }

    /** Returns the first rate that passes on the way down, and pushes those that failed. */
    private static OptionalDouble descend(double first, double lowest, Probe probe, Deque<Double> failed)
            throws InterruptedException {
        double rate = first;
        while (!passesOneOf(2, rate, probe)) {
            if (rate <= lowest) return OptionalDouble.empty();
            failed.push(rate);
            rate = Math.max(lowest, rate / 4);
        }
        return OptionalDouble.of(rate);
    }

    private static boolean passesOneOf(int most, double rate, Probe probe) throws InterruptedException {
        for (int tries = 0; tries < most; tries++) {
            if (probe.passes(rate)) return true;
        }
        return false;
    }
}
