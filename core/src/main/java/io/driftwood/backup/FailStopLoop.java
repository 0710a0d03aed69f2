package io.driftwood.backup;

import io.driftwood.platform.Loop;
import io.driftwood.wire.MalformedException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One backup's share of a loop. A file can prove damaged in the middle of any request, which leaves a shard half way through it. So
 * the first failure ends all that backup's work, and nothing else that is on the loop.
 */
final class FailStopLoop implements Loop {
    private final Loop loop;
    private final Consumer<RuntimeException> onFailure;
    private @Nullable RuntimeException failure;
    private boolean isStopped;

    FailStopLoop(Loop loop, Consumer<RuntimeException> onFailure) {
        this.loop = loop;
        this.onFailure = onFailure;
    }

    /** Runs the task now, unless one has failed. */
    void run(Runnable task) {
        if (failure != null || isStopped) return;
        try {
            task.run();
        } catch (MalformedException e) {
            throw e; // The fault is a sender's, and it is for whoever has its link to close that.
        } catch (RuntimeException e) {
            failure = e;
            onFailure.accept(e);
        }
    }

    /** The timers that are left do nothing. */
    void stop() {
        isStopped = true;
    }

    void throwIfFailed() {
        if (failure != null) throw failure;
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        loop.schedule(delayNs, () -> run(task));
    }

    @Override
    public long nanoTime() {
        return loop.nanoTime();
    }

    @Override
    public RandomGenerator random() {
        return loop.random();
    }
}
