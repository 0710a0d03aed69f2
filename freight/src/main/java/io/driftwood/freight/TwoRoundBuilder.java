package io.driftwood.freight;

import io.driftwood.client.typed.Graph;
import io.driftwood.client.typed.Handle;

/** Adds a plan to a graph, which allocates and then links. That is a round more, which the loader's many plans share. */
record TwoRoundBuilder(Graph graph, ShardPicker.Layout layout) implements PlanBuilder {
    @Override
    public <T extends Record> Handle<T> declare(Class<T> type, PlanPart part) {
        return graph.declare(type, layout.shard(part));
    }

    @Override
    public <T extends Record> void define(Handle<T> object, T value) {
        graph.define(object, value);
    }
}
