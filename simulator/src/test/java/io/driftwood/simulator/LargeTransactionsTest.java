package io.driftwood.simulator;

import org.junit.jupiter.api.Test;

/** Each transaction is just larger than a shard's room for locks. */
class LargeTransactionsTest extends CrowdedLocksCase {
    LargeTransactionsTest() {
        super(8 << 10);
    }

    @Test
    void thoseOfOneCallerAllCommit() {
        assertNoneFails(1);
    }

    @Test
    void soDoThoseOfEight() {
        assertNoneFails(8);
    }
}
