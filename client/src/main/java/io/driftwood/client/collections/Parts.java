package io.driftwood.client.collections;

import io.driftwood.client.Batch;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Node;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The types of the objects that collections are made of, and where those go. */
final class Parts {
    static final int LIST = 0xF000;
    static final int LIST_BRANCH = 0xF001;
    static final int LIST_PAGE = 0xF002;
    static final int MAP = 0xF003;
    static final int MAP_BRANCH = 0xF004;
    static final int MAP_BUCKET = 0xF005;

    private Parts() {}

    /** An untyped program can give any object the same type's number, so the shape is checked as well. */
    static View expect(View view, int type, int refs, int longs, String what) {
        if (view.type() != type || view.refCount() != refs || view.longCount() != longs)
            throw new WrongTypeException(view + " is not " + what);
        return view;
    }

    /** Makes a part on the shard whose turn it is, or on another if that is short of room. */
    static CompletableFuture<Ref> allocate(Driftwood heap, Scope scope, long turn, Draft part) {
        return scope.async().allocate(spread(heap, turn), part);
    }

    /**
     * Runs a step that changes a collection's shape and none of its elements. Whatever becomes of such a write, the
     * caller's own has not been sent, so "unknown" would be the wrong answer (R6).
     */
    static void reshape(Runnable step) {
        try {
            step.run();
        } catch (OutcomeUnknownException e) {
            throw new RefusedException("the collection could not make room: " + e.getMessage());
        }
    }

    /** Makes a part of a new collection. If that is not answered, nobody will ever know of it. */
    static Ref make(Scope scope, Draft part) {
        try {
            return scope.allocate(part);
        } catch (OutcomeUnknownException e) {
            throw new RefusedException("the collection could not be made: " + e.getMessage());
        }
    }

    /** Commits the batch that decides a call. Should it lose its race after the caller has been told "unknown", the call is refused. */
    static void decide(Batch batch, @Nullable Object result) {
        try {
            batch.commit();
        } catch (OutcomeUnknownException e) {
            CompletableFuture<?> outcome = e.outcome()
                    .thenApply(done -> result)
                    .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                            failure.getCause() instanceof ConflictException ? lostRace() : failure));
            throw new OutcomeUnknownException(String.valueOf(e.getMessage()), outcome);
        }
    }

    /** When a call that begins now must stop trying again. */
    static long deadlineNs(Scope scope) {
        return System.nanoTime() + scope.deadline().toNanos();
    }

    static void mayTryAgain(long deadlineNs) {
        if (System.nanoTime() - deadlineNs >= 0) throw lostRace();
    }

    private static RefusedException lostRace() {
        return new RefusedException("other writers to this part of the collection came first until the deadline");
    }

    /** Successive turns go round the nodes, and round the shards of each. */
    private static Place spread(Driftwood heap, long turn) {
        List<Node> serving = new ArrayList<>(heap.nodes());
        serving.removeIf(node -> node.shards().isEmpty());
        if (serving.isEmpty()) return Place.anywhere();
        List<Integer> shards = serving.get(Math.floorMod(turn, serving.size())).shards();
        return Place.preferShard(shards.get(Math.floorMod(turn / serving.size(), shards.size())));
    }
}
