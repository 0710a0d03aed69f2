package io.driftwood.client.collections;

import java.util.concurrent.atomic.AtomicInteger;

/** B12: whether one program's guesses in an index are right often enough. They are not where leaves keep splitting, or during a build. */
final class Guessing {
    /** A wrong guess costs a whole attempt, and would show in the p99. So it guesses while fewer than one in so many are wrong. */
    private static final int COST_OF_A_MISS = 50;

    private static final int MAX_CREDIT = 4 * COST_OF_A_MISS;

    /** One attempt in 16 looks anyway, since only those find the leaves that are full or empty. */
    private static final int SAMPLE_BITS = 4;

    /** Or one in 128, once so many looks in a row have found none that is well past full. Each look costs its transaction a round. */
    private static final int CALM_LOOKS = 32;

    private static final int CALM_SAMPLE_BITS = 7;
    private static final int WELL_PAST_FULL = BTree.CAPACITY * 3 / 2;

    private final AtomicInteger calmLooks = new AtomicInteger();
    private final AtomicInteger credit = new AtomicInteger();
    private final AtomicInteger asked = new AtomicInteger();

    boolean isWorthIt() {
        int bits = calmLooks.get() < CALM_LOOKS ? SAMPLE_BITS : CALM_SAMPLE_BITS;
        // Not every sixteenth, which a program's own rhythm could keep away from some leaves.
        return credit.get() > 0 && (asked.incrementAndGet() * 0x9E3779B9) >>> (Integer.SIZE - bits) != 0;
    }

    /** @param entries the most that any of an attempt's leaves had */
    void looked(int entries) {
        if (entries >= WELL_PAST_FULL) calmLooks.set(0);
        else if (calmLooks.get() < CALM_LOOKS) calmLooks.incrementAndGet();
    }

    /** Of an attempt's guesses, or those that it would have made. */
    void note(boolean areRight) {
        if (!areRight) credit.updateAndGet(was -> Math.max(-COST_OF_A_MISS, was - COST_OF_A_MISS));
        else if (credit.get() < MAX_CREDIT) credit.incrementAndGet();
    }
}
