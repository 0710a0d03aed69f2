package io.driftwood.freight;

import io.driftwood.client.typed.Handle;

/** Gets one plan's six objects into the heap, on the shards of its {@link ShardPicker.Layout}. */
interface PlanBuilder {
    /** A handle on one of the objects, for the others to point to. */
    <T extends Record> Handle<T> declare(Class<T> type, PlanPart part);

    <T extends Record> void define(Handle<T> object, T value);
}
