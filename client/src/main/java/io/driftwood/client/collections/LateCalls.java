package io.driftwood.client.collections;

import io.driftwood.client.Deferred;
import io.driftwood.client.Driftwood;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.TypedTransaction;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one attempt that began on the client's loop, and had to wait while another thread opened their collection again. Until then
 * the attempt knows nothing else of them, and would commit without one that its body had not waited for.
 */
final class LateCalls implements Deferred {
    private final Queue<CompletableFuture<?>> writes = new ConcurrentLinkedQueue<>();
    private final Queue<CompletableFuture<?>> expectations = new ConcurrentLinkedQueue<>();

    static LateCalls of(TypedTransaction tx) {
        return tx.raw().deferred(null, LateCalls.class, LateCalls::new);
    }

    /** The opening is shared, and has the client's deadline. Each caller waits for it only until its own. */
    static <T extends @Nullable Object> CompletableFuture<T> inTime(
            Driftwood heap, Context caller, CompletableFuture<T> opening) {
        return CompletableFuture.anyOf(opening, heap.after(new Source(caller).deadline()))
                .thenCompose(first -> opening.isDone()
                        ? opening
                        : CompletableFuture.failedFuture(new RefusedException(
                                "the deadline passed while the collection was being opened again")));
    }

    /** The body has its future. So if it has failed before the body returns, that was the body's to handle. */
    void addWrite(CompletableFuture<?> call) {
        writes.add(call);
    }

    /** Nobody else waits for it to be noted. */
    void addExpectation(CompletableFuture<?> noted) {
        expectations.add(noted);
    }

    @Override
    public CompletableFuture<?> flush() {
        if (!writes.stream().allMatch(CompletableFuture::isDone)) throw TreeChanges.bodyEndedTooSoon();
        return CompletableFuture.allOf(expectations.toArray(CompletableFuture[]::new));
    }
}
