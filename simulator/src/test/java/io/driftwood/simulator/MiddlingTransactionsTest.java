package io.driftwood.simulator;

import io.driftwood.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** Each transaction takes just under a sixteenth of a shard's room for locks. */
class MiddlingTransactionsTest extends CrowdedLocksCase {
    MiddlingTransactionsTest() {
        super(160 << 10);
    }

    @Test
    void thoseOfEightCallersAllCommit() {
        assertNoneFails(8);
    }

    @Test
    @KnownBug("large-transactions-refuse-each-other")
    void soDoThoseOfAHundred() {
        assertNoneFails(100);
    }
}
