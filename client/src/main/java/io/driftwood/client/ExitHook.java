package io.driftwood.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes a client as the JVM exits. A program that only vanished would hold up full cycles for the whole of its lease (T3). */
final class ExitHook {
    private static final Logger LOG = LoggerFactory.getLogger("io.driftwood.client.Driftwood");

    /** For the loop to begin closing. It may be the very thread that is waiting to exit. */
    private static final long BEGINS_MS = 6500;

    /** A little longer than it tries to put messages back, and then to leave. */
    private static final long ENDS_MS = 33_500;

    private final Thread thread;

    /**
     * @param close gives a future that completes when the client has closed
     * @param nextTurn gives one that completes when its loop has done what was asked of it so far
     * @param mayHoldOut whether it has yet to close, and may wait without limit for messages to go back (T2)
     */
    ExitHook(
            Supplier<CompletableFuture<?>> close, Supplier<CompletableFuture<?>> nextTurn, BooleanSupplier mayHoldOut) {
        thread = new Thread(() -> await(close.get(), nextTurn, mayHoldOut), "driftwood-exit");
    }

    private static void await(
            CompletableFuture<?> closed, Supplier<CompletableFuture<?>> nextTurn, BooleanSupplier mayHoldOut) {
        while (endsWithin(BEGINS_MS, nextTurn.get())) {
            if (endsWithin(ENDS_MS, closed)) return;
            if (!mayHoldOut.getAsBoolean()) break;
        }
        LOG.warn("the JVM is exiting, and the client's loop is stuck");
    }

    private static boolean endsWithin(long ms, CompletableFuture<?> future) {
        return future.handle((value, failure) -> true)
                .completeOnTimeout(false, ms, TimeUnit.MILLISECONDS)
                .join();
    }

    void add() {
        unlessExiting(() -> Runtime.getRuntime().addShutdownHook(thread));
    }

    void remove() {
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
