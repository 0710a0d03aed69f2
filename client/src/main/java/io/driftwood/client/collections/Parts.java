package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ClosedException;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.Node;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.PartlyDoneException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The types of the objects that collections are made of, and the steps that all collections take alike. */
final class Parts {
    static final int LIST = 0xF000;
    static final int LIST_BRANCH = 0xF001;
    static final int LIST_PAGE = 0xF002;
    static final int MAP = 0xF003;
    static final int MAP_NODE = 0xF004;
    static final int INDEX_NODE = 0xF005;

    private Parts() {}

    /** An untyped program can give any object the same type's number, so callers check its shape as well. */
    static void expect(View view, boolean isRight, String what) {
        if (!isRight) throw new WrongTypeException(view + " is not " + what);
    }

    /** What a named root points to, which is a new object if there was none. */
    static Ref openRoot(TypedScope scope, String name, Draft empty) {
        Ref found = scope.raw().getRoot(name);
        if (found == null && scope.schema().heap().isSnapshot())
            throw new BadArgumentException("this view or backup has no collection '" + name + "'");
        while (found == null) {
            Ref made = make(scope, empty);
            boolean isFirst = reshape(() -> scope.raw().compareAndSetRoot(name, null, made));
            found = isFirst ? made : scope.raw().getRoot(name);
        }
        return found;
    }

    static Ref make(TypedScope scope, Draft empty) {
        return reshape(() -> scope.raw().allocate(empty));
    }

    /**
     * Runs a step that changes a collection's shape and none of its elements, and can be taken again. Whatever becomes of
     * such a write, the caller's own has not been sent, so "unknown" would be the wrong answer (R6).
     */
    static <T> T reshape(Supplier<T> step) {
        try {
            return step.get();
        } catch (OutcomeUnknownException e) {
            throw unanswered(e);
        }
    }

    static <T> CompletableFuture<T> reshapeAsync(CompletableFuture<T> step) {
        return step.exceptionallyCompose(failure -> cause(failure) instanceof OutcomeUnknownException unknown
                ? CompletableFuture.failedFuture(unanswered(unknown))
                : step);
    }

    private static RefusedException unanswered(OutcomeUnknownException step) {
        return new RefusedException("a change to the collection's shape was not answered: " + step.getMessage());
    }

    /** Runs writes that each can be seen, and can be made again. So no failure on the way may say that nothing happened. */
    static <T> T inSteps(String what, Supplier<T> steps) {
        try {
            return steps.get();
        } catch (RuntimeException e) {
            throw afterSteps(what, e);
        }
    }

    /** As {@link #afterSomeEffect}, for a call whose outcome is not that of its last write. */
    static RuntimeException afterSteps(String what, RuntimeException failure) {
        return failure instanceof OutcomeUnknownException unknown
                ? partlyDone(what, unknown)
                : afterSomeEffect(what, failure);
    }

    /** What a failure means to a caller for whom earlier writes have been made. */
    static RuntimeException afterSomeEffect(String what, RuntimeException failure) {
        if (failure instanceof RefusedException refusal) return partlyDone(what, refusal);
        if (failure instanceof ExpiredException)
            return new ExpiredException(String.valueOf(failure.getMessage()), true);
        if (failure instanceof ClosedException) return new ClosedException(String.valueOf(failure.getMessage()), true);
        if (failure instanceof DriftwoodException error && error.mayHaveTakenEffect()) return failure;
        return new PartlyDoneException(
                what + " may be partly done, and can't be finished as it is: " + failure, failure);
    }

    private static PartlyDoneException partlyDone(String what, DriftwoodException cause) {
        return new PartlyDoneException(what + " may be partly done, so call it again: " + cause.getMessage(), cause);
    }

    /** Commits the batch that decides a call. Should it lose its race after the caller has been told "unknown", the call is refused. */
    static <T extends @Nullable Object> T decide(Runnable commit, Supplier<T> result) {
        try {
            commit.run();
            return result.get();
        } catch (OutcomeUnknownException e) {
            throw decideLate(e, result);
        }
    }

    static <T extends @Nullable Object> OutcomeUnknownException decideLate(
            OutcomeUnknownException unknown, Supplier<T> result) {
        return unknown.withOutcome(late -> late.thenApply(done -> result.get())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        cause(failure) instanceof ConflictException ? lostRace() : failure)));
    }

    /** Promise 6: the requests of a call have one deadline between them, as those of a transaction have. */
    static Context forOneCall(Context caller) {
        return caller instanceof TypedScope scope ? scope.forOneCall() : caller;
    }

    /** Makes a call that blocks. A transaction is one already. */
    static <T extends @Nullable Object> T blockFor(Context context, Supplier<T> steps) {
        return context instanceof TypedScope scope ? scope.raw().<T>blockFor(steps) : steps.get();
    }

    /** For a scope that is for one call. A request that began now could still be answered, and so could the next. */
    static boolean isOutOfTime(Context context) {
        return context instanceof TypedScope scope && scope.raw().deadline().toMillis() == 0;
    }

    /** For reads on a call's behalf that are no part of its context. They have its deadline, or for null the client's. */
    static Scope scopeFor(Driftwood heap, @Nullable Context caller) {
        return caller == null
                ? heap.scope()
                : heap.scope(new Source(caller).deadline()).forOneCall();
    }

    static RefusedException outOfTime(int done, int all) {
        return new RefusedException("the deadline passed after " + done + " of " + all
                + " items. Give the scope a longer one, or the call fewer items");
    }

    static RefusedException lostRace() {
        return new RefusedException("other writers to this part of the collection came first until the deadline");
    }

    /** As a part of the context's transaction, or as one of its own. */
    static <T extends @Nullable Object> T transact(Context context, Function<TypedTransaction, T> body) {
        return context instanceof TypedScope scope
                ? scope.transact(body)
                : exclusively(context, () -> body.apply((TypedTransaction) context));
    }

    /** A call that takes several steps. In a transaction, no other thread's comes between them. */
    static <T extends @Nullable Object> T exclusively(Context context, Supplier<T> call) {
        return context instanceof TypedTransaction tx ? tx.raw().exclusively(call) : call.get();
    }

    static Throwable cause(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    static <T extends @Nullable Object> CompletableFuture<List<T>> all(Stream<CompletableFuture<T>> futures) {
        List<CompletableFuture<T>> started = futures.toList();
        return CompletableFuture.allOf(started.toArray(CompletableFuture[]::new))
                .thenApply(done -> started.stream().map(CompletableFuture::join).toList());
    }

    /** Successive turns go round the nodes, and round the shards of each. */
    static Place inTurn(Driftwood heap, long turn) {
        List<Node> serving = new ArrayList<>(heap.nodes());
        serving.removeIf(node -> node.shards().isEmpty());
        if (serving.isEmpty()) return Place.anywhere();
        List<Integer> shards = serving.get(Math.floorMod(turn, serving.size())).shards();
        return Place.preferShard(shards.get(Math.floorMod(turn / serving.size(), shards.size())));
    }
}
