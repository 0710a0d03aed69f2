package io.driftwood.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A write was sent and had no answer by its deadline (R6). Do not repeat it: the library goes on resolving it, and it
 * runs at most once. Wait for {@link #outcome} instead.
 */
public final class OutcomeUnknownException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    private final transient CompletableFuture<?> outcome;
    private final transient Runnable onAsked;

    public OutcomeUnknownException(String message, CompletableFuture<?> outcome) {
        this(message, outcome, () -> {});
    }

    /** @param onAsked hands the result's handles over to the caller */
    OutcomeUnknownException(String message, CompletableFuture<?> outcome, Runnable onAsked) {
        super(message, true);
        this.outcome = outcome;
        this.onAsked = onAsked;
    }

    /**
     * The call's result, once the shard answers; or a refusal, if it turns out not to have run. The result's handles belong to the call's
     * scope if that is still open when this has been called and the answer has come. Otherwise they last until the JVM collects them.
     */
    public CompletableFuture<?> outcome() {
        onAsked.run();
        return outcome;
    }

    /** The same, with the type of the call's result. */
    public <T> CompletableFuture<T> outcome(Class<T> type) {
        return outcome().thenApply(type::cast);
    }

    /** For a call that is built on another, and has a result of its own: the same doubt, with the outcome converted. */
    public OutcomeUnknownException map(Function<Object, ?> convert) {
        return withOutcome(late -> late.thenApply(convert));
    }

    /** The same, for a call that has more to do with the future than to convert its value. */
    public OutcomeUnknownException withOutcome(Function<CompletableFuture<?>, CompletableFuture<?>> derive) {
        return new OutcomeUnknownException(String.valueOf(getMessage()), derive.apply(outcome), onAsked);
    }

    OutcomeUnknownException whenAsked(Runnable task) {
        return new OutcomeUnknownException(String.valueOf(getMessage()), outcome, () -> {
            onAsked.run();
            task.run();
        });
    }
}
