package io.driftwood.client.collections;

import java.util.concurrent.atomic.AtomicInteger;

/** B12: whether one program's guesses in an index are right often enough. They are not where leaves keep splitting, or during a build. */
final class Guessing {
    /** A wrong guess costs a whole attempt, and would show in the p99. So it guesses while fewer than one in so many are wrong. */
    private static final int COST_OF_A_MISS = 50;

    private static final int MAX_CREDIT = 4 * COST_OF_A_MISS;

    /** One attempt in 16 looks anyway, since only those find the leaves that are full or empty. */
    private static final int SAMPLE_BITS = 4;

    private final AtomicInteger credit = new AtomicInteger();
    private final AtomicInteger asked = new AtomicInteger();

    boolean isWorthIt() {
        // Not every sixteenth, which a program's own rhythm could keep away from some leaves.
        return credit.get() > 0 && (asked.incrementAndGet() * 0x9E3779B9) >>> (Integer.SIZE - SAMPLE_BITS) != 0;
    }

    /** Of an attempt's guesses, or those that it would have made. */
    void note(boolean areRight) {
        if (!areRight) credit.updateAndGet(was -> Math.max(-COST_OF_A_MISS, was - COST_OF_A_MISS));
        else if (credit.get() < MAX_CREDIT) credit.incrementAndGet();
    }
}
