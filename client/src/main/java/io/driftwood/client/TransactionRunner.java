package io.driftwood.client;

import io.driftwood.client.internal.threads.BlockingCalls;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a transaction's body in one {@link Attempt} after another, until the outcome of one is final. */
final class TransactionRunner {
    private TransactionRunner() {}

    /** Every attempt's body runs on the caller's thread. */
    static <T extends @Nullable Object> T run(Attempt<T> first, Function<Transaction, T> body) {
        first.engine.checkMayBlock();
        CompletableFuture<Void> ended = new CompletableFuture<>();
        first.engine.report(CallListener.Kind.TRANSACTION, ended, first.leases::idleNs);
        try {
            return BlockingCalls.<T>enclose(() -> runAttempts(first, body));
        } catch (RuntimeException | Error thrown) {
            ended.completeExceptionally(thrown);
            throw thrown;
        } finally {
            first.leases.releaseAll();
            ended.complete(null);
        }
    }

    private static <T extends @Nullable Object> T runAttempts(Attempt<T> first, Function<Transaction, T> body) {
        for (Attempt<T> attempt = first; ; attempt = attempt.next()) {
            Attempt<T> running = attempt;
            begin(attempt, tx -> {
                CompletableFuture<?> ahead = running.readAhead();
                if (ahead != null) tx.await(ahead);
                return CompletableFuture.completedFuture(body.apply(tx));
            });
            try {
                return attempt.engine.await(attempt.outcome, BlockedCall.Effect.UNKNOWN, attempt::timeLeftNs);
            } catch (DriftwoodException failure) {
                awaitRetry(attempt, failure);
            } catch (CompletionException wrapped) {
                Throwable thrown =
                        attempt.outcome.handle((value, failure) -> failure).join();
                if (thrown instanceof Error error) throw error;
                throw thrown instanceof RuntimeException unchecked ? unchecked : wrapped;
            }
        }
    }

    private static void awaitRetry(Attempt<?> lost, DriftwoodException failure) {
        try {
            CallFuture<Void> wait = lost.awaitRetry(failure);
            if (wait == null) throw failure;
            lost.engine.await(wait, BlockedCall.Effect.NONE, lost::timeLeftNs);
        } catch (RuntimeException | Error ended) {
            lost.giveUp();
            throw ended;
        }
    }

    /** The first attempt's body runs on the caller's thread, and any other on the loop. */
    static <T extends @Nullable Object> CompletableFuture<T> runAsync(
            Attempt<T> first, Function<Transaction, ? extends CompletionStage<T>> body) {
        CompletableFuture<T> last = first.retries ? new CompletableFuture<>() : first.outcome;
        first.engine.report(CallListener.Kind.TRANSACTION, last, first.leases::idleNs);
        first.leases.endWith(last);
        begin(first, body);
        if (first.retries) new Retries<>(first.leases, body, last).follow(first);
        return last;
    }

    private static <T extends @Nullable Object> void begin(
            Attempt<T> attempt, Function<Transaction, ? extends CompletionStage<T>> body) {
        CompletableFuture<T> returned;
        try {
            attempt.open();
            returned = body.apply(new Transaction(attempt)).toCompletableFuture();
        } catch (Throwable thrown) {
            returned = CompletableFuture.failedFuture(thrown);
        }
        attempt.await(returned);
    }

    private record Retries<T extends @Nullable Object>(
            TransactionLeases leases,
            Function<Transaction, ? extends CompletionStage<T>> body,
            CompletableFuture<T> last) {
        void follow(Attempt<T> attempt) {
            Steps.after(attempt.outcome, this::fail, (value, failure) -> {
                CallFuture<Void> wait = last.isDone() || failure == null ? null : attempt.awaitRetry(failure);
                if (wait == null) attempt.giveUp();
                if (wait == null) finish(value, failure);
                else Steps.after(wait, this::fail, (none, tooLate) -> retry(attempt, tooLate));
            });
        }

        private void retry(Attempt<T> lost, @Nullable Throwable tooLate) {
            if (tooLate != null) {
                lost.giveUp();
                fail(tooLate);
                return;
            }
            Attempt<T> next = lost.next();
            begin(next, tx -> {
                CompletableFuture<?> ahead = next.readAhead();
                return ahead == null ? body.apply(tx) : ahead.thenCompose(done -> body.apply(tx));
            });
            follow(next);
        }

        private void fail(Throwable failure) {
            finish(null, failure);
        }

        /** The releases are on their way before the caller can ask for another message. */
        private void finish(@Nullable T value, @Nullable Throwable failure) {
            leases.releaseAll();
            if (failure == null) last.complete(value);
            else last.completeExceptionally(failure);
        }
    }
}
