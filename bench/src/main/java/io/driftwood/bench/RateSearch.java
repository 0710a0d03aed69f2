package io.driftwood.bench;

import java.util.OptionalDouble;

/** Finds the highest rate that passes a probe which is noisy, and which mostly gets harder as the rate rises. */
final class RateSearch {
    /** The search ends when a rate that passed is this close to one that failed. */
    private static final double PRECISION = 1.06;

    interface Probe {
        boolean passes(double rate) throws InterruptedException;
    }

    private RateSearch() {}

    /** Empty if not even {@code lowest} passes. */
    static OptionalDouble highest(double first, double lowest, Probe probe) throws InterruptedException {
        double good = first;
        double bad = Double.POSITIVE_INFINITY;
        while (!passesOneOfTwo(good, probe)) {
            if (good <= lowest) return OptionalDouble.empty();
            bad = good;
            good = Math.max(lowest, good / 4);
        }
        while (bad / good > PRECISION) {
            double rate = Double.isInfinite(bad) ? 2 * good : Math.sqrt(good * bad);
            // One hiccup while doubling would halve the answer. Later it costs less, and the full run has the last
            // word.
            if (Double.isInfinite(bad) ? passesOneOfTwo(rate, probe) : probe.passes(rate)) good = rate;
            else bad = rate;
        }
        return OptionalDouble.of(good);
    }

    private static boolean passesOneOfTwo(double rate, Probe probe) throws InterruptedException {
        for (int tries = 0; tries < 2; tries++) {
            if (probe.passes(rate)) return true;
        }
        return false;
    }
}
