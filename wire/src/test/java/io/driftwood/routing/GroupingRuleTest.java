package io.driftwood.routing;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Grouping;
import org.junit.jupiter.api.Test;

/** N3, for a process with 100 destinations and the least budget. */
class GroupingRuleTest {
    private final GroupingRule rule = new GroupingRule(Grouping.MEASURED);

    @Test
    void groupsWhoseFramesSharePacketsAreKept() {
        review(100, 5000, 5);
        assertTrue(rule.isOn());
    }

    @Test
    void groupsThatSaveNoPacketsAreLeftUntilTheLoadHasDoubled() {
        review(2, 5000, 1.2);
        assertTrue(rule.isOn());
        review(8, 5000, 1.2);
        for (int period = 0; period < 100; period++) {
            assertFalse(rule.isOn());
            review(1, 5000, 1);
        }
        review(2, 10_000, 1);
        assertTrue(rule.isOn());
    }

    @Test
    void aProgramGoesDirectWhileItsFramesFitItsBudget() {
        for (int period = 0; period < 8; period++) rule.review(false, 500, 100, 250_000_000, 250_000, 3_000_000, 1);
        assertFalse(rule.isOn());
        for (int period = 0; period < 2; period++) rule.review(false, 900, 100, 250_000_000, 250_000, 3_000_000, 1);
        assertTrue(rule.isOn());
    }

    @Test
    void aNodeKeepsMostOfItsBudgetForOthers() {
        review(2, 500, 1);
        assertTrue(rule.isOn());
    }

    private void review(int periods, long frames, double framesPerPacket) {
        for (int period = 0; period < periods; period++)
            rule.review(true, frames, 100, 250_000_000, 250_000, 3_000_000, framesPerPacket);
    }
}
