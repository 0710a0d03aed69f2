package io.driftwood.gc.coordinator;

import static io.driftwood.gc.coordinator.TerminationDetector.Result.ACTIVE;
import static io.driftwood.gc.coordinator.TerminationDetector.Result.PASSIVE;
import static io.driftwood.gc.coordinator.TerminationDetector.Result.TERMINATED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.gc.Phase;
import io.driftwood.gc.ShardGcStatus;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TerminationDetectorTest {
    private final TerminationDetector detector = new TerminationDetector();

    @Test
    void itTakesTwoPassiveWaves() {
        assertEquals(ACTIVE, wave(1, 5, false));
        assertEquals(PASSIVE, wave(1, 5, true));
        assertEquals(TERMINATED, wave(1, 5, true));
    }

    @Test
    void activityBetweenThemCountsThoughNeitherSawIt() {
        assertEquals(PASSIVE, wave(1, 5, true));
        assertEquals(PASSIVE, wave(1, 6, true));
    }

    @Test
    void aNewLeaderThatHappensToHaveTheSameCountIsAskedAgain() {
        assertEquals(PASSIVE, wave(1, 5, true));
        assertEquals(PASSIVE, wave(2, 5, true));
        assertEquals(TERMINATED, wave(2, 5, true));
    }

    @Test
    void oneWhoseLogHasTakenNoMarksNeedNotEvenBePassive() {
        assertEquals(PASSIVE, wave(1, ShardGcStatus.activity(5, 3), true));
        assertEquals(TERMINATED, wave(2, ShardGcStatus.activity(1, 3), false));
    }

    @Test
    void butNotIfItHas() {
        assertEquals(PASSIVE, wave(1, ShardGcStatus.activity(5, 3), true));
        assertEquals(PASSIVE, wave(2, ShardGcStatus.activity(5, 4), true));
    }

    @Test
    void norIfTheLastWasActive() {
        assertEquals(ACTIVE, wave(1, ShardGcStatus.activity(5, 3), false));
        assertEquals(PASSIVE, wave(2, ShardGcStatus.activity(5, 3), true));
    }

    @Test
    void marksThatGiveTheSameLeaderNoWorkDoNotCount() {
        assertEquals(PASSIVE, wave(1, ShardGcStatus.activity(5, 3), true));
        assertEquals(TERMINATED, wave(1, ShardGcStatus.activity(5, 4), true));
    }

    @Test
    void aWaveThatIsCompletedLaterStillNeedsASecond() {
        assertEquals(ACTIVE, wave(1, 5, false));
        detector.amend(Map.of(2, status(2, 1, 6, true)));
        assertEquals(PASSIVE, wave(1, 7, true));
        assertEquals(TERMINATED, wave(1, 7, true));
    }

    /** Shard 1 never does anything. */
    private TerminationDetector.Result wave(long term, long activityCount, boolean passive) {
        return detector.onWave(Map.of(1, status(1, 1, 1, true), 2, status(2, term, activityCount, passive)));
    }

    private static ShardGcStatus status(int shard, long term, long activityCount, boolean passive) {
        return new ShardGcStatus(shard, term, 1, Phase.TRACING, activityCount, passive, 0, 0, 0, 0, 0, 0);
    }
}
