package io.driftwood.directory.coordinator;

import io.driftwood.platform.Loop;
import java.util.function.LongSupplier;

/**
 * Time that stands still while this process does. A coordinator that wakes from a pause has heard from nobody, through
 * no fault of theirs; on this clock their leases and grace periods have hardly run.
 */
final class AwakeClock implements LongSupplier {
    private final Loop loop;
    private final long longestStepNs;
    private long tickedAtNs;
    private long awakeNs;
    private boolean isStarted;

    /** @param longestStepNs well over the time between calls to {@link #tick} */
    AwakeClock(Loop loop, long longestStepNs) {
        this.loop = loop;
        this.longestStepNs = longestStepNs;
    }

    /** Until now it has stood still. A coordinator hears from nobody before it serves, however long it takes to begin. */
    void start() {
        tick();
        isStarted = true;
    }

    /** Returns how long it really is since the last tick. */
    long tick() {
        long sinceNs = loop.nanoTime() - tickedAtNs;
        awakeNs = getAsLong();
        tickedAtNs += sinceNs;
        return sinceNs;
    }

    @Override
    public long getAsLong() {
        return isStarted ? awakeNs + Math.min(loop.nanoTime() - tickedAtNs, longestStepNs) : 0;
    }
}
