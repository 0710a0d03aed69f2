package io.driftwood.client.collections;

import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.NamedRoot;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What an open collection holds in the heap. That is void once its program has expired (T3), so a collection that has a
 * name is opened again by the first call after the client has rejoined.
 */
final class Reopening<T> {
    final Name name;
    private final Schema schema;
    private final Driftwood heap;
    private final BiFunction<TypedScope, Ref, T> open;
    private final Consumer<T> close;
    private volatile Held<T> held;
    private @Nullable CompletableFuture<T> apart;
    private boolean closed;

    private record Held<T>(int rejoins, T parts) {}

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
            held = new Held<>(heap.rejoins(), open.apply(scope, header));
        }
    }

    /** @param caller whose deadline applies, or null for the client's */
    T get(@Nullable Context caller) {
        Held<T> now = held;
        NamedRoot root = name.root();
        return root == null || now.rejoins == heap.rejoins() ? now.parts : reopen(root, caller);
    }

    /** For a call that gives a future. To open it again blocks, so if the caller is the client's loop, a thread is started for that. */
    <R extends @Nullable Object> CompletableFuture<R> with(Context caller, Function<T, CompletableFuture<R>> call) {
        if (held.rejoins == heap.rejoins() || name.root() == null) return call.apply(held.parts);
        return heap.mayBlock() ? call.apply(get(caller)) : reopenApart().thenCompose(call);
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
            if (!closed && held.rejoins < rejoins) {
                // The old parts hold nothing now. Were they closed, a stream that still has them would be told that,
                // and not "expired".
                held = new Held<>(rejoins, fresh);
                return fresh;
            }
        }
        close.accept(fresh);
        return held.parts;
    }

    synchronized void close() {
        closed = true;
        close.accept(held.parts);
    }
}
