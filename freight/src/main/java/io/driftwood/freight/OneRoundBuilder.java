package io.driftwood.freight;

import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedBatch;
import io.driftwood.client.typed.TypedScope;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Uses a reserved blank for each object that another shard will point to, so that every link is known from the start.
 * One round then writes the other shards, and the order's own goes in the batch that publishes the plan.
 */
final class OneRoundBuilder implements PlanBuilder {
    private final TypedScope scope;
    private final ShardPicker.Layout layout;
    private final CompletableFuture<List<Ref>> blanks;
    private int blanksUsed;

    /** One for each shard, beginning with the order's. */
    private final List<TypedBatch> batches = new ArrayList<>(3);

    // By part.
    private final TypedBatch[] batchOf = new TypedBatch[PlanPart.ALL.size()];
    private final Handle<?>[] handles = new Handle<?>[PlanPart.ALL.size()];

    /** Asks for the blanks and does not wait. They come from the client's pools while the old plan is being read. */
    OneRoundBuilder(TypedScope scope, ShardPicker.Layout layout) {
        this.scope = scope;
        this.layout = layout;
        List<Place> places = new ArrayList<>(PlanPart.NEW.size());
        for (PlanPart part : PlanPart.NEW) {
            if (layout.hasRemoteLink(part)) places.add(Place.onShard(layout.shard(part)));
        }
        blanks = scope.raw().async().reserve(places.toArray(Place[]::new));
        batchFor(PlanPart.ORDER);
    }

    /** Completes when objects can be declared. */
    CompletableFuture<?> ready() {
        return blanks;
    }

    /** Parts must be declared in their order. */
    @Override
    public <T extends Record> Handle<T> declare(Class<T> type, PlanPart part) {
        TypedBatch batch = batchFor(part);
        Handle<T> handle =
                layout.hasRemoteLink(part) ? Handle.of(type, blanks.join().get(blanksUsed++)) : batch.declare(type);
        handles[part.ordinal()] = handle;
        return handle;
    }

    @Override
    public <T extends Record> void define(Handle<T> object, T value) {
        int part = 0;
        while (handles[part] != object) part++;
        if (layout.hasRemoteLink(PlanPart.ALL.get(part))) batchOf[part].fill(object, value);
        else batchOf[part].allocate(object, value);
    }

    /** Writes them all. */
    CompletableFuture<Void> commit() {
        boolean usesOrdersShard = PlanPart.NEW.stream().anyMatch(part -> batchOf[part.ordinal()] == batches.getFirst());
        return TypedBatch.commitAll(usesOrdersShard ? batches : batches.subList(1, batches.size()));
    }

    /** Writes all but what can wait for the returned batch, which is on the order's shard. */
    CompletableFuture<TypedBatch> commitAlmost() {
        return TypedBatch.commitAll(batches.subList(1, batches.size())).thenApply(_ -> batches.getFirst());
    }

    private TypedBatch batchFor(PlanPart part) {
        int first = 0;
        while (layout.shard(PlanPart.ALL.get(first)) != layout.shard(part)) first++;
        if (first == part.ordinal()) {
            batchOf[first] = scope.batch(Place.onShard(layout.shard(part)));
            batches.add(batchOf[first]);
        }
        batchOf[part.ordinal()] = batchOf[first];
        return batchOf[first];
    }
}
