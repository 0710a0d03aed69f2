package io.driftwood.freight;

import io.driftwood.client.typed.Graph;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedBatch;
import io.driftwood.client.typed.TypedScope;
import java.util.concurrent.CompletableFuture;

/** Allocates on every shard, and then links across them: two rounds before a plan can be published. */
record InSteps(TypedScope scope, Graph graph, Sites.Layout layout) implements Builder {
    @Override
    public CompletableFuture<?> ready() {
        return CompletableFuture.completedFuture(this);
    }

    @Override
    public <T extends Record> Handle<T> declare(Class<T> type, Part part) {
        return graph.declare(type, layout.shard(part));
    }

    @Override
    public <T extends Record> void define(Handle<T> object, T value) {
        graph.define(object, value);
    }

    @Override
    public CompletableFuture<Void> commit() {
        return graph.commitAsync();
    }

    @Override
    public CompletableFuture<TypedBatch> commitAlmost() {
        return commit().thenApply(_ -> scope.batch());
    }
}
