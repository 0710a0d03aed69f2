package io.driftwood.platform;

import java.util.random.RandomGenerator;

/** A loop that runs nothing, for looking at what would otherwise need one. */
public record StillLoop(RandomGenerator random) implements Loop {
    @Override
    public long nanoTime() {
        return 0;
    }

    @Override
    public void schedule(long delayNs, Runnable task) {}
}
