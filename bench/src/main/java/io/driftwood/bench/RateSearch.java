package io.driftwood.bench;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalDouble;

/** Finds the highest rate that passes a probe which is noisy, and which mostly gets harder as the rate rises. */
public final class RateSearch {
    /** The search ends when a rate that passed is this close to one that failed. */
    private static final double PRECISION = 1.06;

    /** A failure is out of date after so many passes in a row, since the JVMs may have been cold when it was seen. */
    private static final int PASSES_TO_OUTDATE = 2;

    public interface Probe {
        boolean passes(double rate) throws InterruptedException;
    }

    private RateSearch() {}

    /** Empty if not even {@code lowest} passes. */
    public static OptionalDouble highest(double first, double lowest, Probe probe) throws InterruptedException {
        double good = first;
        Deque<Double> failed = new ArrayDeque<>(); // The lowest is first.
        while (!passesOneOfTwo(good, probe)) {
            if (good <= lowest) return OptionalDouble.empty();
            failed.push(good);
            good = Math.max(lowest, good / 4);
        }
        int passesInARow = 1;
        while (true) {
            boolean doubling = failed.isEmpty();
            double rate;
            if (doubling) rate = 2 * good;
            else if (failed.getFirst() / good > PRECISION) rate = Math.sqrt(good * failed.getFirst());
            else if (passesInARow >= PASSES_TO_OUTDATE) rate = failed.pop();
            else return OptionalDouble.of(good);

            // One hiccup while doubling would halve the answer. Later it costs less.
            if (doubling ? passesOneOfTwo(rate, probe) : probe.passes(rate)) {
                good = rate;
                passesInARow++;
            } else {
                failed.push(rate);
                passesInARow = 0;
            }
        }
    }

    private static boolean passesOneOfTwo(double rate, Probe probe) throws InterruptedException {
        for (int tries = 0; tries < 2; tries++) {
            if (probe.passes(rate)) return true;
        }
        return false;
    }
}
