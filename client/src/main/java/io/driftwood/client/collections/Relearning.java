package io.driftwood.client.collections;

import io.driftwood.client.Driftwood;
import io.driftwood.client.typed.Context;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** What a program has learnt of a collection is void once its client has rejoined. The client's loop can't wait to learn it again. */
final class Relearning {
    private final Driftwood heap;
    private final IntSupplier generation;
    private final Runnable learn;
    private volatile int learntIn;
    private CompletableFuture<Void> latest = CompletableFuture.completedFuture(null);

    /** @param generation see {@link Reopening#generation} */
    Relearning(Driftwood heap, IntSupplier generation, Runnable learn) {
        this.generation = generation;
        this.heap = heap;
        this.learn = learn;
        learntIn = generation.getAsInt();
    }

    boolean isDueOnLoop() {
        return learntIn != generation.getAsInt() && !heap.mayBlock();
    }

    /** Learns on a thread of its own, and then makes the call on the loop. */
    <T> CompletableFuture<T> before(Context caller, Supplier<CompletableFuture<T>> call) {
        return LateCalls.inTime(heap, caller, start())
                .handle((done, failure) -> failure)
                .thenCompose(failure -> heap.after(Duration.ZERO)
                        .thenCompose(onLoop -> failure == null ? call.get() : CompletableFuture.failedFuture(failure)));
    }

    private synchronized CompletableFuture<Void> start() {
        if (latest.isDone()) latest = CompletableFuture.runAsync(this::learnAgain, Relearning::onNewThread);
        return latest;
    }

    private void learnAgain() {
        int now = generation.getAsInt(); // Before, so that a rejoin meanwhile is not taken as covered.
        learn.run();
        learntIn = now;
    }

    private static void onNewThread(Runnable task) {
        Thread thread = new Thread(task, "driftwood-pages");
        thread.setDaemon(true);
        thread.start();
    }
}
