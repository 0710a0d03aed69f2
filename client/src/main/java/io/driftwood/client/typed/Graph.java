package io.driftwood.client.typed;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * New objects on several shards that point to each other, cycles and all. Declare each, define each, and commit.
 *
 * <p>It takes two rounds, of one batch for each shard: the first allocates, and the second fills in the links between
 * shards. That is not atomic, and need not be, since nobody else can reach the objects until you publish one. If it
 * fails, whatever was made is garbage, so it is refused rather than left unknown.
 */
public final class Graph {
    private final Schema schema;
    private final TypedScope scope;
    private final Map<Integer, TypedBatch> allocations = new HashMap<>();
    private final IdentityHashMap<Ref, TypedBatch> batchOf = new IdentityHashMap<>();
    private final List<Link> links = new ArrayList<>();
    private int undefined;

    private record Link(Ref from, int field, Ref to) {}

    Graph(Schema schema, TypedScope scope) {
        this.schema = schema;
        this.scope = scope;
    }

    /** A handle on an object that will be on this shard. Until the commit, only this graph's records can use it. */
    public <T extends Record> Handle<T> declare(Class<T> type, int shard) {
        TypedBatch batch = allocations.computeIfAbsent(shard, id -> scope.batch(Place.onShard(id)));
        Handle<T> handle = batch.declare(type);
        batchOf.put(handle.ref(), batch);
        undefined++;
        return handle;
    }

    public <T extends Record> void define(Handle<T> declared, T value) {
        TypedBatch batch = batchOf.get(declared.ref());
        if (batch == null) throw new BadArgumentException(declared + " was not declared in this graph");
        RecordLayout layout = RecordLayout.of(value.getClass());
        if (layout.isImmutable || layout.listFields.length > 0)
            throw new BadArgumentException(declared + " is immutable or has a list, so make it in a transaction");
        RecordLayout.Rows rows = layout.encode(value);
        for (int field = 0; field < rows.refs().length; field++) {
            Ref to = rows.refs()[field];
            if (to == null || batchOf.getOrDefault(to, batch) == batch) continue;
            links.add(new Link(declared.ref(), field, to));
            rows.refs()[field] = null;
        }
        batch.raw().allocate(declared.ref(), rows.draft(schema.number(layout)));
        undefined--;
    }

    /** Makes the objects. Afterwards their handles are ordinary ones. */
    public void commit() {
        schema.heap().await(commitAsync());
    }

    public CompletableFuture<Void> commitAsync() {
        if (undefined > 0) throw new BadArgumentException(undefined + " objects were declared and never defined");
        return TypedBatch.commitAll(List.copyOf(allocations.values()))
                .thenCompose(allocated -> link())
                .exceptionallyCompose(Graph::giveUp);
    }

    /** The outcome of one round is not the graph's: its links might never be made. */
    private static CompletableFuture<Void> giveUp(Throwable failure) {
        if (!(failure.getCause() instanceof OutcomeUnknownException unknown))
            return CompletableFuture.failedFuture(failure);
        return CompletableFuture.failedFuture(
                new RefusedException("the graph was not finished: " + unknown.getMessage()));
    }

    private CompletableFuture<Void> link() {
        Map<Integer, TypedBatch> linking = new HashMap<>();
        for (Link link : links) {
            linking.computeIfAbsent(link.from.homeShard(), shard -> scope.batch())
                    .raw()
                    .setRef(link.from, link.field, link.to);
        }
        return TypedBatch.commitAll(List.copyOf(linking.values()));
    }
}
