package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.gc.GcCommand;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Writer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The clock stands still here unless a test moves it, so only allocation moves a sweep on. */
class SweepPaceTest {
    private static final int GARBAGE = 100_000;
    private static final int BORN_IN_SWEEP = 10_000;

    @ParameterizedTest
    @CsvSource({
        "0, 1000000000, 2", // a quick mark leaves plenty of time
        "12600, 1000000000, 3.54",
        "30000, 1000000000, 6", // the next cycle is due already
        "0, 5800000, 6" // nearly full
    })
    void aSweepGoesOnlyAsFastAsItMust(int allocatedInMark, long limitBytes, double pace) {
        try (Rig rig = new Rig(limitBytes)) {
            // A channel is never in a run, so each counts in full.
            for (int i = 0; i < GARBAGE; i++)
                rig.results(new Writer().code(Op.OPEN_CHANNEL).i32(1));
            rig.barrierOn(1);
            rig.trace(1);
            allocate(rig, allocatedInMark);
            rig.command(new GcCommand.Sweep(1));
            allocate(rig, BORN_IN_SWEEP);
            int freed = GARBAGE + allocatedInMark + BORN_IN_SWEEP - rig.follower.objects().length;
            // A batch is whole words of slots, so it may overshoot by an eighth.
            assertEquals(1.1 * pace, (double) freed / BORN_IN_SWEEP, 0.15 * pace);
        }
    }

    /** The clock stands still, so only allocation moves the sweep on after its first batch. */
    @ParameterizedTest
    @CsvSource({"0, 2", "300000, 6"})
    void objectsInRunsCountAnEighthEach(int allocatedInMark, double pace) {
        try (Rig rig = new Rig(1 << 30)) {
            allocate(rig, 6 * GARBAGE);
            rig.barrierOn(1);
            rig.trace(1);
            allocate(rig, allocatedInMark);
            rig.command(new GcCommand.Sweep(1));
            int before = rig.follower.objects().length;
            allocate(rig, BORN_IN_SWEEP);
            int freed = before + BORN_IN_SWEEP - rig.follower.objects().length;
            assertEquals(8 * pace, (double) freed / BORN_IN_SWEEP, pace);
        }
    }

    @Test
    void objectsInRunsGoAtFourMillionASecond() {
        try (Rig rig = new Rig(1 << 30)) {
            allocate(rig, GARBAGE);
            sweepFor10Ms(rig);
            // The first batch goes at once, and has about 16,000. The others have 4,000 each.
            assertEquals(16_000 + 40_000, GARBAGE - rig.follower.objects().length, 4000);
        }
    }

    @Test
    void largeObjectsGoAtHalfAGigabyteASecond() {
        try (Rig rig = new Rig(1 << 30)) {
            Writer request = new Writer().code(Op.ALLOCATE).i64(ObjectLayout.header(0, 0, 6400, 0));
            for (int i = 0; i < 6400; i++) request.i64(0);
            for (int i = 0; i < 300; i++) rig.results(request);
            sweepFor10Ms(rig);
            assertEquals(100, 300 - rig.follower.objects().length, 10);
        }
    }

    private static void sweepFor10Ms(Rig rig) {
        rig.barrierOn(1);
        rig.trace(1);
        rig.command(new GcCommand.Sweep(1));
        for (int step = 0; step < 1000; step++) {
            rig.nowNs += 10_000;
            rig.settle();
        }
    }

    private static void allocate(Rig rig, int count) {
        for (int i = 0; i < count; i++) rig.allocate();
    }
}
