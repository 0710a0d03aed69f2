package io.driftwood.client.collections;

import io.driftwood.client.Driftwood;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What an open collection holds in the heap. That is void once its program has expired (T3), so a collection that has a
 * name is opened again by the first call after the client has rejoined.
 */
final class Reopening<T> {
    private final Schema schema;
    private final Driftwood heap;
    private final @Nullable String name;
    private final long id;
    private final @Nullable RootCheck rootCheck;
    private final BiFunction<TypedScope, Ref, T> open;
    private final Consumer<T> close;
    private volatile Held<T> held;
    private boolean closed;

    private record Held<T>(int program, T parts) {}

    /** @param open reads with the scope, and keeps handles of its own on the collection that has this header */
    Reopening(
            Schema schema, @Nullable String name, Ref header, BiFunction<TypedScope, Ref, T> open, Consumer<T> close) {
        this.schema = schema;
        this.heap = schema.heap();
        this.name = name;
        this.id = header.id();
        this.open = open;
        this.close = close;
        rootCheck = name == null ? null : new RootCheck(heap, name, id);
        try (TypedScope scope = schema.scope()) {
            held = new Held<>(heap.programId(), open.apply(scope, header));
        }
    }

    /** How a call that may block begins. */
    T enter(Context caller) {
        T parts = get(caller);
        if (rootCheck != null) rootCheck.checkWithin(new Source(caller));
        return parts;
    }

    T enterWithoutWaiting(Context caller) {
        T parts = get(caller);
        if (rootCheck != null) rootCheck.check();
        return parts;
    }

    /** @param caller whose deadline applies, or null for the client's */
    T get(@Nullable Context caller) {
        Held<T> now = held;
        return name == null || now.program == heap.programId() ? now.parts : reopen(name, caller);
    }

    /** Callers open it side by side, so that each waits only for its own deadline. The first to finish is kept. */
    private T reopen(String root, @Nullable Context caller) {
        int program = heap.programId();
        T fresh;
        try (TypedScope scope = schema.in(Parts.scopeFor(heap, caller))) {
            Ref header = scope.raw().getRoot(root);
            if (header == null || header.id() != id)
                throw new ExpiredException(
                        "the program expired, and '" + root + "' is no longer the collection that it had open", false);
            fresh = open.apply(scope, header);
        }
        synchronized (this) {
            if (!closed && held.program < program) {
                // The old parts hold nothing now. Were they closed, a stream that still has them would be told that,
                // and not "expired".
                held = new Held<>(program, fresh);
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
