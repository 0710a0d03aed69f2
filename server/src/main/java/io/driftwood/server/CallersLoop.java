package io.driftwood.server;

import io.driftwood.platform.Loop;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** A loop with no thread of its own, on which a command runs protocol code by calling {@link #turn}. */
public final class CallersLoop implements Loop, Executor {
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final RandomGenerator random = new SecureRandom();

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        CompletableFuture.delayedExecutor(delayNs, TimeUnit.NANOSECONDS, this).execute(task);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    /** Runs one task, if one comes within a moment. */
    public void turn() {
        try {
            Runnable task = tasks.poll(100, TimeUnit.MILLISECONDS);
            if (task != null) task.run();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UncheckedIOException(new InterruptedIOException());
        }
    }
}
