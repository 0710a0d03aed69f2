package io.driftwood.client;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's receive, or a stage that follows from one. It refuses to be raced against another future, since the loser's
 * message would be acknowledged with nobody having used it.
 */
abstract class UnracedFuture<T> extends CompletableFuture<T> {
    final Queue<UnracedFuture<?>> stages = new ConcurrentLinkedQueue<>();
    volatile boolean isTaken;

    /** Whether another future's stage waits for it. Nothing tells whether that one's function runs. */
    volatile boolean isUntraceable;

    /** Whether it only passes its source's value on, as does the stage that a timeout chains to a future. */
    private volatile boolean onlyWatches;

    /** This, or a stage that follows from it, is about to be ended from outside, as by a cancel or a timeout. */
    abstract void onStageGivenUp();

    private static BadArgumentException refusal() {
        return new BadArgumentException("a transaction's receive can't be in a stage that takes either of two futures,"
                + " which would drop a message if both had one. Wait for anyOf them, cancel each, and join those that"
                + " could not be cancelled");
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        Later<U> stage = new Later<>(this);
        stages.add(stage);
        return stage;
    }

    @Override
    public CompletableFuture<T> toCompletableFuture() {
        isUntraceable = true;
        return this;
    }

    /** Whether its value is known, on every way that it took, to have been joined, returned by the body, or used up by a function. */
    final boolean hasArrived(@Nullable Object bodysResult) {
        if (!isDone() || isCompletedExceptionally()) return false;
        T value = peek();
        if (isTaken || value == bodysResult || !mayHoldMessage(value)) return true;
        return !isUntraceable
                && !leadsNowhere()
                && stages.stream().allMatch(stage -> stage.isBystander() || stage.hasArrived(bodysResult));
    }

    private boolean leadsNowhere() {
        return stages.stream().allMatch(UnracedFuture::isBystander);
    }

    /** Such a stage shows neither that the body has had the value, nor that it has missed it. */
    private boolean isBystander() {
        return onlyWatches && !isTaken && !isUntraceable && leadsNowhere();
    }

    private CompletableFuture<T> watching(CompletableFuture<T> stage) {
        ((UnracedFuture<T>) stage).onlyWatches = true;
        return stage;
    }

    @Override
    public final CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
        return watching(super.whenComplete(action));
    }

    @Override
    public final CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> action) {
        return watching(super.whenCompleteAsync(action));
    }

    @Override
    public final CompletableFuture<T> whenCompleteAsync(
            BiConsumer<? super T, ? super Throwable> action, Executor executor) {
        return watching(super.whenCompleteAsync(action, executor));
    }

    @Override
    public final CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> action) {
        return watching(super.exceptionally(action));
    }

    @Override
    public final CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> action) {
        return watching(super.exceptionallyAsync(action));
    }

    @Override
    public final CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> action, Executor executor) {
        return watching(super.exceptionallyAsync(action, executor));
    }

    private static boolean mayHoldMessage(@Nullable Object value) {
        return ResultHandles.mayBeIn(value)
                && !(value instanceof Enum || value instanceof Ref || value instanceof View);
    }

    /** To ask does not count as taking it. */
    final T peek() {
        return super.join();
    }

    private T taken(T value) {
        isTaken = true;
        return value;
    }

    @Override
    public T join() {
        return taken(super.join());
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        return taken(super.get());
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        return taken(super.get(timeout, unit));
    }

    @Override
    public T getNow(T valueIfAbsent) {
        return isDone() ? join() : valueIfAbsent;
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
            if (!isDone() || isCompletedExceptionally() || peek() != null) source.onStageGivenUp();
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
