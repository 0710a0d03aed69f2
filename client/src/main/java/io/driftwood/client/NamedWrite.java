package io.driftwood.client;

import io.driftwood.client.internal.rpc.RootDelegations;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** B9: one call that may change a structure which was opened by name. It may be several batches and transactions. */
final class NamedWrite {
    final NamedRoot root;

    /** D4: what its batches are guarded by. Without a promise they have no guard, and the root is checked before the call. */
    final long promisedThrough;

    /** Whether a batch of its own has written, or it has begun a transaction. */
    volatile boolean mayHaveWritten;

    /** What its writes have returned. The check after them can outlast the call. */
    final ResultHandles handles;

    private final RootChecks checks;

    NamedWrite(HandleOwner owner, NamedRoot root) {
        owner.checkMayWrite();
        this.root = root;
        handles = new ResultHandles(owner);
        checks = new RootChecks(owner, root.alone);
        promisedThrough = owner.engine.program.delegations.promisedThrough(root.delegation);
    }

    boolean isGuarded() {
        return promisedThrough != RootDelegations.NONE;
    }

    /** What the caller is to be told, now that the call has ended so. */
    <T extends @Nullable Object> CompletableFuture<T> ended(
            @Nullable T value, @Nullable Throwable wrapped, long deadlineNs) {
        CompletableFuture<T> told = new CompletableFuture<>();
        var unused = this.<T>confirmed(value, wrapped, deadlineNs)
                .handle((result, failure) -> {
                    if (failure instanceof OutcomeUnknownException unknown) {
                        handles.becomeLate();
                        return told.completeExceptionally(unknown.whenAsked(handles::handOver));
                    }
                    handles.handOver();
                    return failure == null ? told.complete(result) : told.completeExceptionally(failure);
                })
                .exceptionally(told::completeExceptionally);
        return told;
    }

    private <T extends @Nullable Object> CompletableFuture<T> confirmed(
            @Nullable T value, @Nullable Throwable wrapped, long deadlineNs) {
        Throwable failure = wrapped instanceof CompletionException ? wrapped.getCause() : wrapped;
        if (failure == null && mayHaveWritten) return checks.confirm(value, deadlineNs);
        if (failure instanceof OutcomeUnknownException unknown)
            return CompletableFuture.failedFuture(checks.confirmLater(unknown));
        if (failure instanceof DriftwoodException ours && (ours.saysNothingOfTheData() || ours.mayHaveTakenEffect()))
            return CompletableFuture.failedFuture(failure);
        // It has only read. That an index is out of bounds, say, may be true only of a list that has been deleted.
        CompletableFuture<T> outcome = new CompletableFuture<>();
        checks.check(deadlineNs).whenDone((none, gone) -> {
            if (gone != null) outcome.completeExceptionally(gone);
            else if (failure != null) outcome.completeExceptionally(failure);
            else outcome.complete(value);
        });
        return outcome;
    }
}
