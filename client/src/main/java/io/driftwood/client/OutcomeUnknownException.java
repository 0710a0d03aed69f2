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

    public OutcomeUnknownException(String message, CompletableFuture<?> outcome) {
        super(message, true);
        this.outcome = outcome;
    }

    /** The call's result, in the call's scope, once the shard answers; or a refusal, if it turns out not to have run. */
    public CompletableFuture<?> outcome() {
        return outcome;
    }

    /** The same, with the type of the call's result. */
    public <T> CompletableFuture<T> outcome(Class<T> type) {
        return outcome.thenApply(type::cast);
    }

    /** For a call that is built on another, and has a result of its own: the same doubt, with the outcome converted. */
    public OutcomeUnknownException map(Function<Object, ?> convert) {
        return new OutcomeUnknownException(String.valueOf(getMessage()), outcome.thenApply(convert));
    }
}
