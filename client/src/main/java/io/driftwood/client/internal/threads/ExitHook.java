package io.driftwood.client.internal.threads;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes a client as the JVM exits. A program that only vanished would hold up full cycles for the whole of its lease (T3). */
public final class ExitHook {
    private static final Logger LOG = LoggerFactory.getLogger("io.driftwood.client.Driftwood");

    /** For the loop to begin closing. It may be the very thread that is waiting to exit. */
    private static final long BEGINS_MS = 6500;

    /** A little longer than it tries to send what it owes, and then to leave. */
    private static final long ENDS_MS = 6500;

    private final Thread thread;

    /**
     * @param close gives a future that completes when the client has closed
     * @param nextTurn gives one that completes when its loop has done what was asked of it so far
     */
    public ExitHook(Supplier<CompletableFuture<?>> close, Supplier<CompletableFuture<?>> nextTurn) {
        thread = new Thread(() -> await(close.get(), nextTurn.get()), "driftwood-exit");
    }

    private static void await(CompletableFuture<?> closed, CompletableFuture<?> nextTurn) {
        if (!endsWithin(BEGINS_MS, nextTurn) || !endsWithin(ENDS_MS, closed))
            LOG.warn("the JVM is exiting, and the client's loop is stuck");
    }

    private static boolean endsWithin(long ms, CompletableFuture<?> future) {
        return Waiter.awaitAlone(future, TimeUnit.MILLISECONDS.toNanos(ms));
    }

    public void add() {
        unlessExiting(() -> Runtime.getRuntime().addShutdownHook(thread));
    }

    public void remove() {
        unlessExiting(() -> Runtime.getRuntime().removeShutdownHook(thread));
    }

    private static void unlessExiting(Runnable changeOfHooks) {
        try {
            changeOfHooks.run();
        } catch (IllegalStateException exiting) {
            LOG.debug("the JVM is exiting already", exiting);
        }
    }
}
