package io.driftwood.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A transaction's receive, or a stage that follows from one. It refuses to be raced against another future, since the loser's
 * message would be acknowledged with nobody having used it.
 */
abstract class UnracedFuture<T> extends CompletableFuture<T> {
    /** This, or a stage that follows from it, is about to be ended from outside, as by a cancel or a timeout. */
    abstract void onStageGivenUp();

    private static BadArgumentException refusal() {
        return new BadArgumentException("a transaction's receive can't be in a stage that takes either of two futures,"
                + " which would drop a message if both had one. Wait for anyOf them, cancel each, and join those that"
                + " could not be cancelled");
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new Later<>(this);
    }

    /** One that has ended never runs its function. */
    private static final class Later<T> extends UnracedFuture<T> {
        private final UnracedFuture<?> source;

        Later(UnracedFuture<?> source) {
            this.source = source;
        }

        /** One that has ended with no value has used the message up, and passes nothing on. */
        @Override
        void onStageGivenUp() {
            if (!isDone() || isCompletedExceptionally() || join() != null) source.onStageGivenUp();
        }

        @Override
        public boolean cancel(boolean mayInterruptIfRunning) {
            if (!isDone()) source.onStageGivenUp();
            return super.cancel(mayInterruptIfRunning);
        }

        @Override
        public boolean complete(T value) {
            if (!isDone()) source.onStageGivenUp();
            return super.complete(value);
        }

        @Override
        public boolean completeExceptionally(Throwable failure) {
            if (!isDone()) source.onStageGivenUp();
            return super.completeExceptionally(failure);
        }
    }

    @Override
    public final <U> CompletableFuture<U> applyToEither(
            CompletionStage<? extends T> other, Function<? super T, U> action) {
        throw refusal();
    }

    @Override
    public final <U> CompletableFuture<U> applyToEitherAsync(
            CompletionStage<? extends T> other, Function<? super T, U> action) {
        throw refusal();
    }

    @Override
    public final <U> CompletableFuture<U> applyToEitherAsync(
            CompletionStage<? extends T> other, Function<? super T, U> action, Executor executor) {
        throw refusal();
    }

    @Override
    public final CompletableFuture<Void> acceptEither(CompletionStage<? extends T> other, Consumer<? super T> action) {
        throw refusal();
    }

    @Override
    public final CompletableFuture<Void> acceptEitherAsync(
            CompletionStage<? extends T> other, Consumer<? super T> action) {
        throw refusal();
    }

    @Override
    public final CompletableFuture<Void> acceptEitherAsync(
            CompletionStage<? extends T> other, Consumer<? super T> action, Executor executor) {
        throw refusal();
    }

    @Override
    public final CompletableFuture<Void> runAfterEither(CompletionStage<?> other, Runnable action) {
        throw refusal();
    }

    @Override
    public final CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable action) {
        throw refusal();
    }

    @Override
    public final CompletableFuture<Void> runAfterEitherAsync(
            CompletionStage<?> other, Runnable action, Executor executor) {
        throw refusal();
    }
}
