package io.driftwood.client;

import java.util.concurrent.CompletableFuture;

/** A future that knows whether its caller has taken its value, or has chained something to it that will. */
final class AwaitedFuture<T> extends UnracedFuture<T> {
    private volatile boolean isChained;

    /** The task runs however the future ends, and does not count as waiting for it. */
    AwaitedFuture(Runnable onEnd) {
        var unused = whenComplete((value, failure) -> onEnd.run());
        stages.clear();
        isChained = false;
    }

    @Override
    void onStageGivenUp() {
        isChained = false;
    }

    boolean isAwaited() {
        return isTaken || isChained;
    }

    /** Whether it has failed, or has any other value than this very one. To ask does not count as taking it. */
    boolean hasEndedWithout(T value) {
        return isDone() && (isCompletedExceptionally() || peek() != value);
    }

    /**
     * Another future's stage that waits for either it or this drops the value of one. So a caller that cancels this, though too late, may
     * never have had its value, whatever it has chained so far.
     */
    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        isChained = false;
        return super.cancel(mayInterruptIfRunning);
    }

    /** Every stage that is chained to it is made by this. */
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        isChained = true;
        return super.newIncompleteFuture();
    }

    /** A stage that is composed or combined with it asks for this. */
    @Override
    public CompletableFuture<T> toCompletableFuture() {
        isChained = true;
        return super.toCompletableFuture();
    }
}
