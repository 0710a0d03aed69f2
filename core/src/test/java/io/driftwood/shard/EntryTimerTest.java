package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class EntryTimerTest {
    private static final long MS = 1_000_000;

    @Test
    void aFrameIsTimedFromItsOwnArrivalUntilItsOwnEntryIsApplied() {
        var times = new ShardTimes(1);
        var timer = new EntryTimer(times);
        timer.frameAdded(1, 0);
        timer.frameAdded(1, 9 * MS);
        timer.proposed(9 * MS);
        timer.frameAdded(3, 9 * MS);
        timer.applied(10 * MS);
        assertArrayEquals(
                new long[] {0, 0, 0, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0},
                times.writes().counts());

        timer.proposed(10 * MS);
        timer.proposed(11 * MS);
        timer.applied(12 * MS);
        assertEquals(0.011, times.writes().sumSeconds());
        timer.applied(6009 * MS);
        assertArrayEquals(
                new long[] {0, 0, 0, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0, 1},
                times.writes().counts());
        assertArrayEquals(
                new long[] {0, 0, 0, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 1},
                times.commits().counts());
        assertEquals(6.001, times.commits().sumSeconds());
    }
}
