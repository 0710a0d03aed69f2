package io.driftwood.client.collections;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.View;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How a call of several steps waits between them, so that it is written once, with futures, for both kinds of caller. For one that
 * blocks, each step is waited for before the next is chained to it. So all of them run on the caller's thread, and the application's
 * constructors and index functions neither load the client's loop nor hold it up.
 */
record Pace(Driftwood heap, boolean blocks) {
    static final CompletableFuture<Void> DONE = CompletableFuture.allOf();

    /** Before the first step, so that a call on the client's loop has sent nothing when it is turned away. */
    void checkMayBlock() {
        if (!heap.mayBlock())
            throw new IllegalStateException(
                    "a blocking call on the client's own loop would never end; use one that gives a future");
    }

    /** Returns the same future. */
    <T extends @Nullable Object> CompletableFuture<T> after(CompletableFuture<T> step) {
        return after(step, true);
    }

    /** The same for a step of a call that has changed nothing so far. */
    <T extends @Nullable Object> CompletableFuture<T> afterReading(CompletableFuture<T> step) {
        return after(step, false);
    }

    private <T extends @Nullable Object> CompletableFuture<T> after(CompletableFuture<T> step, boolean mayWrite) {
        if (blocks && !step.isDone()) heap.awaitStep(step.handle((value, failure) -> true), mayWrite);
        return step;
    }

    /** Takes a step for all the items side by side. */
    <T> CompletableFuture<Void> afterEach(List<T> items, Function<T, CompletableFuture<?>> step) {
        List<CompletableFuture<?>> unfinished = new ArrayList<>(0);
        for (T item : items) {
            CompletableFuture<?> taken = step.apply(item);
            if (!taken.isDone() || taken.isCompletedExceptionally()) unfinished.add(taken);
        }
        return after(CompletableFuture.allOf(unfinished.toArray(CompletableFuture[]::new)));
    }

    <T extends @Nullable Object> CompletableFuture<T> transact(
            TypedScope scope, Function<TypedTransaction, CompletableFuture<T>> body) {
        if (!blocks) return scope.transactAsync(body);
        try {
            return completedFuture(scope.<T>transact(tx -> result(body.apply(tx))));
        } catch (RuntimeException failure) {
            return failedFuture(failure);
        }
    }

    <V> CompletableFuture<Snapshot<V>> snapshot(Context context, View view, Class<V> type) {
        return blocks ? completedFuture(context.snapshot(view, type)) : context.snapshotAsync(view, type);
    }

    /** Ends a call that blocks. It throws just what the step that failed has thrown. */
    <T extends @Nullable Object> T result(CompletableFuture<T> call) {
        if (!after(call).isCompletedExceptionally()) return call.join();
        Throwable failure = Parts.cause(call.handle((value, thrown) -> thrown).join());
        if (failure instanceof Error error) throw error;
        if (failure instanceof RuntimeException theirs && !(failure instanceof DriftwoodException)) throw theirs;
        return heap.await(call);
    }

    /** Ends a call that gives a future. Like the client's other futures, that fails with the exception itself, and not a wrapper. */
    static <T extends @Nullable Object> CompletableFuture<T> promise(CompletableFuture<T> call) {
        CompletableFuture<T> promise = new CompletableFuture<>();
        var unused = call.handle((value, failure) ->
                failure == null ? promise.complete(value) : promise.completeExceptionally(Parts.cause(failure)));
        return promise;
    }
}
