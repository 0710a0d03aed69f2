package io.driftwood.client.collections;

import io.driftwood.client.Driftwood;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What an open collection holds in the heap. That is void once its program has expired (T3), so a collection that has a
 * name is opened again by the first call after the client has rejoined.
 */
final class Reopening<T> {
    private final Driftwood heap;
    private final @Nullable String name;
    private final long id;
    private final Function<Ref, T> open;
    private final Consumer<T> close;
    private volatile Held<T> held;
    private boolean closed;

    private record Held<T>(int program, T parts) {}

    /** @param open keeps handles of its own on the collection that has this header */
    Reopening(Driftwood heap, @Nullable String name, Ref header, Function<Ref, T> open, Consumer<T> close) {
        this.heap = heap;
        this.name = name;
        this.id = header.id();
        this.open = open;
        this.close = close;
        held = new Held<>(heap.programId(), open.apply(header));
    }

    T get() {
        Held<T> now = held;
        return name == null || now.program == heap.programId() ? now.parts : reopen(name);
    }

    /** Callers open it side by side, so that each waits only for its own deadline. The first to finish is kept. */
    private T reopen(String root) {
        int program = heap.programId();
        T fresh;
        try (Scope scope = heap.scope()) {
            Ref header = scope.getRoot(root);
            if (header == null || header.id() != id)
                throw new ExpiredException(
                        "the program expired, and '" + root + "' is no longer the collection that it had open", false);
            fresh = open.apply(header);
        }
        T spare = fresh;
        synchronized (this) {
            if (!closed && held.program < program) {
                spare = held.parts;
                held = new Held<>(program, fresh);
            }
        }
        close.accept(spare);
        return held.parts;
    }

    synchronized void close() {
        closed = true;
        close.accept(held.parts);
    }
}
