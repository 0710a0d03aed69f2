package io.driftwood.client.collections;

import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.NamedRoot;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What an open collection holds in the heap. That is void once its program has expired (T3), so a collection that has a
 * name is opened again by the first call after the client has rejoined.
 *
 * <p>It is let go of in the same way once a call, or a check in the background (D5), has found the collection deleted, or it would keep all of that alive. First it is set
 * aside, then the root is read again, and only then is it closed. So a call that fails for that was under way while the root was gone.
 */
final class Reopening<T> {
    /** For a program that removes the root, and only then takes the reference to store it elsewhere. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    final Name name;
    private final Schema schema;
    private final Driftwood heap;
    private final BiFunction<TypedScope, Ref, T> open;
    private final Consumer<T> close;
    private volatile Held<T> held;
    private @Nullable CompletableFuture<T> apart;
    private boolean closed;

    private boolean isInDoubt;

    /** Whether the program has the header's handle, which is to last. */
    private boolean isPinned;

    private volatile int timesSetAside;

    private enum State {
        IN_USE,
        SET_ASIDE,
        LET_GO
    }

    private record Held<T>(int rejoins, T parts, State state) {}

    /** @param open reads with the scope, and keeps handles of its own on the collection that has this header */
    Reopening(
            Schema schema, @Nullable String name, Ref header, BiFunction<TypedScope, Ref, T> open, Consumer<T> close) {
        this.schema = schema;
        this.heap = schema.heap();
        this.name = name == null ? Name.NONE : new Name(new NamedRoot(name, header.id()));
        this.open = open;
        this.close = close;
        try (TypedScope scope = schema.scope()) {
            if (this.name.root() != null) scope.raw().relyOn(this.name.root());
            held = new Held<>(heap.rejoins(), open.apply(scope, header), State.IN_USE);
        }
        NamedRoot root = this.name.root();
        if (root == null) return;
        root.whenInDoubt(() -> doubt(root));
        heap.keepChecking(root);
    }

    /** It changes whenever {@link #get} may have to block. */
    int generation() {
        return heap.rejoins() + timesSetAside;
    }

    private boolean isCurrent(Held<T> now) {
        return now.state == State.IN_USE && now.rejoins == heap.rejoins();
    }

    /** As {@link #get}, and they are then kept until they are closed, even if the collection is deleted. */
    T pin() {
        synchronized (this) {
            isPinned = true;
            stopChecking();
            if (held.state == State.SET_ASIDE) held = new Held<>(held.rejoins, held.parts, State.IN_USE);
        }
        return get(null);
    }

    private void doubt(NamedRoot root) {
        synchronized (this) {
            if (isInDoubt || isPinned || held.state != State.IN_USE) return;
            isInDoubt = true;
        }
        var unused = heap.after(GRACE)
                .thenCompose(later -> letGoIfDeleted(root))
                .whenComplete((done, failure) -> {
                    synchronized (this) {
                        isInDoubt = false;
                    }
                });
    }

    private CompletableFuture<?> letGoIfDeleted(NamedRoot root) {
        Held<T> aside;
        Scope scope;
        synchronized (this) {
            if (closed || isPinned || !isCurrent(held)) return Pace.DONE;
            scope = heap.scope();
            aside = new Held<>(held.rejoins, held.parts, State.SET_ASIDE);
            timesSetAside++;
            held = aside;
        }
        return scope.async().getRoot(root.name()).whenComplete((target, failure) -> {
            boolean isDeleted = failure == null && (target == null || target.id() != root.id());
            scope.close();
            synchronized (this) {
                if (held != aside) return;
                held = new Held<>(aside.rejoins, aside.parts, isDeleted ? State.LET_GO : State.IN_USE);
                if (isDeleted) stopChecking();
            }
            if (isDeleted) close.accept(aside.parts);
        });
    }

    /** @param caller whose deadline applies, or null for the client's */
    T get(@Nullable Context caller) {
        Held<T> now = held;
        NamedRoot root = name.root();
        return root == null || isCurrent(now) ? now.parts : reopen(root, caller);
    }

    /** For a call that gives a future. To open it again blocks, so if the caller is the client's loop, a thread is started for that. */
    <R extends @Nullable Object> CompletableFuture<R> with(Context caller, Function<T, CompletableFuture<R>> call) {
        return with(caller, false, call);
    }

    /** The same for one that changes the collection. */
    <R extends @Nullable Object> CompletableFuture<R> change(Context caller, Function<T, CompletableFuture<R>> call) {
        return with(caller, true, call);
    }

    private <R extends @Nullable Object> CompletableFuture<R> with(
            Context caller, boolean writes, Function<T, CompletableFuture<R>> call) {
        Held<T> now = held;
        if (isCurrent(now) || name.root() == null) return call.apply(now.parts);
        if (heap.mayBlock()) return call.apply(get(caller));
        CompletableFuture<R> late =
                LateCalls.inTime(heap, caller, reopenApart()).thenCompose(call);
        if (writes && caller instanceof TypedTransaction tx) LateCalls.of(tx).addWrite(late);
        return late;
    }

    private synchronized CompletableFuture<T> reopenApart() {
        if (apart == null || apart.isDone())
            apart = CompletableFuture.supplyAsync(
                    () -> get(null), task -> new Thread(task, "driftwood-reopen").start());
        return apart;
    }

    /** Callers open it side by side, so that each waits only for its own deadline. The first to finish is kept. */
    private T reopen(NamedRoot root, @Nullable Context caller) {
        int rejoins = heap.rejoins();
        T fresh;
        try (TypedScope scope = schema.in(Parts.scopeFor(heap, caller))) {
            Ref header = scope.raw().getRoot(root.name());
            if (header == null || header.id() != root.id())
                throw new ClosedException(
                        "the collection '" + root.name() + "' has been deleted: its root no longer points to it",
                        false);
            fresh = open.apply(scope, header);
        }
        synchronized (this) {
            if (held.state == State.SET_ASIDE) held = new Held<>(held.rejoins, held.parts, State.IN_USE);
            if (!closed && (held.rejoins < rejoins || held.state == State.LET_GO)) {
                // The old parts hold nothing now. Were they closed, a stream that still has them would be told that,
                // and not "expired".
                held = new Held<>(rejoins, fresh, State.IN_USE);
                if (!isPinned) heap.keepChecking(root);
                return fresh;
            }
        }
        close.accept(fresh);
        return held.parts;
    }

    synchronized void close() {
        closed = true;
        stopChecking();
        close.accept(held.parts);
    }

    private void stopChecking() {
        NamedRoot root = name.root();
        if (root != null) root.stopChecking();
    }
}
