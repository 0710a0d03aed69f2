package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.wire.CycleStatus;
import org.jspecify.annotations.Nullable;

/** Adds up the time that the collector has been seen to rest, as it should: for up to five times a completed cycle's length. */
final class RestClock {
    private static final int REST_PER_CYCLE = 5;

    /** At the last look, unless it was not resting. */
    private @Nullable CycleStatus resting;

    private long restedMs;

    private long fullCycles = Long.MAX_VALUE;

    /** The latest that has been seen to end as a full one. */
    private long fullCycle;

    /** Outside an outage, only the count of full cycles shows that the last one has earned its rest. */
    void look(@Nullable CycleStatus status, long fullCyclesNow) {
        if (status == null) {
            resting = null;
            return;
        }
        if (fullCyclesNow > fullCycles && status.phase().equals("IDLE")) fullCycle = status.cycle();
        fullCycles = fullCyclesNow;
        look(status);
    }

    /** @param status null if there is no coordinator */
    void look(@Nullable CycleStatus status) {
        CycleStatus before = resting;
        // A cycle that fails earns no rest. It leaves no outage boundary, and nor has a new coordinator one.
        boolean rests = status != null
                && status.phase().equals("IDLE")
                && (!status.boundary().isNone() || status.cycle() == fullCycle);
        resting = rests ? status : null;
        if (before == null || resting == null || before.cycle() != resting.cycle()) return;
        long untilMs = Math.min(resting.phaseMs(), REST_PER_CYCLE * resting.lastCycleMs());
        restedMs += Math.max(0, untilMs - before.phaseMs());
    }

    long restedNs() {
        return restedMs * MS;
    }
}
