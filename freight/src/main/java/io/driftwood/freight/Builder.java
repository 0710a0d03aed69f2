package io.driftwood.freight;

import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedBatch;
import java.util.concurrent.CompletableFuture;

/** Gets one plan's six objects into the heap, on the shards of its {@link Sites.Layout}. */
interface Builder {
    /** Completes when objects can be declared. */
    CompletableFuture<?> ready();

    /** A handle on one of the objects, for the others to point to. */
    <T extends Record> Handle<T> declare(Class<T> type, Part part);

    <T extends Record> void define(Handle<T> object, T value);

    /** Writes them all. */
    CompletableFuture<Void> commit();

    /** Writes all but what can wait for the returned batch, which is on the order's shard. */
    CompletableFuture<TypedBatch> commitAlmost();
}
