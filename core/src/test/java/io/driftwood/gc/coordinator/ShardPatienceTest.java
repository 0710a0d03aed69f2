package io.driftwood.gc.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** Q8. */
class ShardPatienceTest {
    private static final long SECOND = 1_000_000_000;

    private final ShardPatience patience = new ShardPatience(2 * SECOND);

    @Test
    void theFirstOutageIsNotWaitedFor() {
        assertFalse(waitsAfter(3, true));
    }

    @Test
    void exceptByACycleThatHadRunForLongerWhileThereIsRoom() {
        patience.observe(Map.of(1, 20 * SECOND), true, 0);
        assertTrue(patience.waitsFor(1, 41 * SECOND));
        assertFalse(patience.waitsFor(1, 39 * SECOND));
        patience.observe(Map.of(1, 20 * SECOND), false, 0);
        assertFalse(patience.waitsFor(1, 41 * SECOND));
    }

    @Test
    void theNextIsForTwiceAsLongAsThatLasted() {
        outageOf(10);
        assertTrue(waitsAfter(19, true));
        assertFalse(waitsAfter(21, true));
    }

    @Test
    void butNeverForMoreThanTwoMinutes() {
        outageOf(3600);
        assertTrue(waitsAfter(119, true));
        assertFalse(waitsAfter(121, true));
    }

    @Test
    void outagesAreForgottenAfterACalm() {
        outageOf(10);
        patience.fullCycleEnded(79 * SECOND);
        assertTrue(waitsAfter(3, true));
        patience.fullCycleEnded(81 * SECOND);
        assertFalse(waitsAfter(4, true));
    }

    @Test
    void waitsAreExpectedOnlyFromTheSecondOutageOn() {
        outageOf(10);
        assertEquals(0, patience.expectedWaitNs());
        outageOf(5);
        assertEquals(20 * SECOND, patience.expectedWaitNs());
    }

    @Test
    void aWaitEndsWhenRoomDoesAndDoesNotBeginAgain() {
        outageOf(10);
        assertFalse(waitsAfter(3, false));
        assertFalse(waitsAfter(4, true));
    }

    @Test
    void ifThatShardSoonComesBackOnlyAFullCycleCanMakeRoom() {
        outageOf(10);
        assertFalse(waitsAfter(3, false));
        patience.observe(Map.of(), false, 0);
        assertTrue(waitsAfter(3, false));
    }

    private void outageOf(int seconds) {
        var _ = waitsAfter(seconds, true);
        patience.observe(Map.of(), true, 0);
    }

    private boolean waitsAfter(int seconds, boolean hasRoom) {
        patience.observe(Map.of(1, seconds * SECOND), hasRoom, 0);
        return patience.waitsFor(1, 0);
    }
}
