package io.driftwood.client;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.rpc.Delegation;
import io.driftwood.client.internal.rpc.RootDelegations;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.client.internal.transactions.ChangeSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * B9. A call on a structure that was opened by name succeeds only if the name still points to that <em>after</em> the call has taken
 * effect. A check before it would leave a gap, in which the root could go, and whoever removed it could take what it had. As a rule
 * the program can tell without asking: see {@link io.driftwood.client.internal.rpc.RootDelegations}.
 */
final class RootChecks {
    /** A refusal may come at once, if the client is overloaded. */
    private static final long RETRY_NS = 50 * MS;
    /** How long a check waits that no caller's deadline bounds, and how often a watch makes one. */
    private static final long PERIOD_NS = 1000 * MS;

    private final HandleOwner owner;
    private final Engine engine;
    private final List<Delegation> roots;

    /** @param owner it may close meanwhile, since a check holds nothing */
    RootChecks(HandleOwner owner, List<Delegation> roots) {
        this.owner = owner;
        this.engine = owner.engine;
        this.roots = roots;
    }

    /** Whether they were still there when every call that has been answered so far took effect. If not, only {@link #check} can tell. */
    boolean arePromised() {
        return engine.program.delegations.arePromised(roots);
    }

    /** After a read, or before a write. Whatever it fails with, nothing has been changed. */
    CallFuture<Void> check(long deadlineNs) {
        CallFuture<Void> promise = new CallFuture<>();
        if (arePromised()) promise.complete(null);
        else engine.start(() -> engine.program.delegations.check(roots, deadlineNs, owner.trace, promise), promise);
        return promise;
    }

    /** D4: a program that has been idle, and writes without reading, has had no reply to tell it of a recall. Any shard can. */
    void guard(ChangeSet changes) {
        for (Access write : changes.writes()) {
            if (!write.isOnFields()) continue;
            for (Delegation root : roots) {
                long since = engine.program.delegations.promisedThrough(root);
                if (since != RootDelegations.NONE)
                    changes.reads().add(new Access.ExpectDelegated(write.object(), root.key, since));
            }
            return;
        }
    }

    /** After a write. It has run, so this is never refused: it is unknown until the roots' shard answers. */
    <T extends @Nullable Object> CallFuture<T> confirm(@Nullable T value, long deadlineNs) {
        CallFuture<T> promise = new CallFuture<>();
        if (arePromised()) {
            promise.complete(value);
            return promise;
        }
        Runnable ifLate = () -> {
            if (engine.deadline(RETRY_NS) - deadlineNs >= 0)
                promise.overdue("a write has been made, but it is not yet known whether " + Delegation.describe(roots)
                        + " was still there");
        };
        askUntilAnswered(deadlineNs, ifLate, failure -> settle(promise, value, failure));
        return promise;
    }

    /** The same, once a write whose outcome is unknown turns out to have run. */
    OutcomeUnknownException confirmLater(OutcomeUnknownException unknown) {
        return unknown.withOutcome(written -> written.thenCompose(value -> {
            CallFuture<Object> late = new CallFuture<>();
            askUntilAnswered(engine.deadline(PERIOD_NS), () -> {}, failure -> settle(late, value, failure));
            return late;
        }));
    }

    private void askUntilAnswered(long deadlineNs, Runnable onRefusal, Consumer<@Nullable Throwable> then) {
        check(deadlineNs).whenDone((none, failure) -> {
            if (!(failure instanceof RefusedException)) {
                then.accept(failure);
                return;
            }
            onRefusal.run();
            long nextNs = engine.deadline(RETRY_NS) - deadlineNs < 0 ? deadlineNs : engine.deadline(PERIOD_NS);
            later(RETRY_NS, () -> askUntilAnswered(nextNs, onRefusal, then));
        });
    }

    private <T extends @Nullable Object> void settle(
            CallFuture<T> promise, @Nullable T value, @Nullable Throwable failure) {
        if (failure == null) {
            promise.done(value);
            return;
        }
        String why = "a write was made, perhaps too late: " + failure.getMessage();
        promise.fail(
                failure instanceof ExpiredException ? new ExpiredException(why, true) : new ClosedException(why, true));
    }

    /** Ends a wait for a change if a root goes, which no shard can watch. */
    void endIfGone(CallFuture<Void> wait) {
        if (wait.isDone()) return;
        later(PERIOD_NS, () -> {
            if (wait.isDone()) return;
            check(engine.deadline(PERIOD_NS)).whenDone((none, failure) -> {
                if (failure == null || failure instanceof RefusedException) endIfGone(wait);
                else wait.done(null);
            });
        });
    }

    /** If the program ends first, the work runs at once, and its check says so. */
    private void later(long delayNs, Runnable work) {
        engine.afterUnrefused(delayNs).whenDone((none, ended) -> work.run());
    }
}
