package io.driftwood.client.collections;

import io.driftwood.client.Driftwood;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.typed.DeclarationException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** B12: how far a program has got in comparing an index with its map. So a check that is cut short is not in vain. */
final class CheckProgress {
    private static final Duration LEAST_TIME = Duration.ofMillis(1);

    /** Whether the index lacks a key of a value that has lookalikes. That stops only searches. */
    volatile boolean lacksLookalikes;

    private volatile byte[] next = Keys.FIRST;

    // Guarded by this.
    private CompletableFuture<Boolean> spell = CompletableFuture.completedFuture(true);

    /** Null until a spell has been cut short. It lasts for a whole deadline, so that no transaction pays for two. */
    private @Nullable CompletableFuture<Void> rest;

    /** The key of the map below which the index is known to lack nothing. */
    byte[] next() {
        return next;
    }

    boolean hasBegun() {
        return Keys.isBelow(Keys.FIRST, next);
    }

    boolean isDone() {
        return !Keys.isBelow(next, Keys.END);
    }

    synchronized void reach(byte[] key) {
        if (Keys.isBelow(next, key)) next = key;
    }

    /**
     * Gives the check a spell on a search's thread, of at most a quarter of its time. It throws what the check finds, and not an outage.
     * Other searches wait for the verdict as long, unless the check is known to take more than one spell.
     *
     * @param check is given the deadline for each request
     */
    void goOn(Driftwood heap, Duration timeLeft, Consumer<Supplier<Duration>> check) {
        Duration patience = timeLeft.dividedBy(4);
        if (patience.compareTo(LEAST_TIME) <= 0) return;
        CompletableFuture<Boolean> current;
        boolean isOwn;
        synchronized (this) {
            isOwn = spell.isDone();
            if (rest != null && !(isOwn && rest.isDone())) return;
            if (isOwn) spell = new CompletableFuture<>();
            current = spell;
        }
        if (!isOwn) {
            heap.await(CompletableFuture.anyOf(current, heap.after(patience)));
            return;
        }
        try (Scope time = heap.scope(patience).forOneCall()) {
            check.accept(() -> {
                Duration left = time.deadline();
                if (left.compareTo(LEAST_TIME) <= 0)
                    throw new RefusedException("the check of the index has had its time");
                return left;
            });
        } catch (RefusedException cutShort) {
            CompletableFuture<Void> later = heap.after(timeLeft);
            synchronized (this) {
                rest = later;
            }
        } catch (DeclarationException mismatch) {
            synchronized (this) {
                rest = null;
            }
            current.completeExceptionally(mismatch);
            throw mismatch;
        } finally {
            current.complete(true);
        }
    }
}
