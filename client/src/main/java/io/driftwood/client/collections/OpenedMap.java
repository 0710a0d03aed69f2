package io.driftwood.client.collections;

import io.driftwood.client.Ref;
import io.driftwood.client.Scope;

/** All of an open map that holds handles, and so is made again after a rejoin. */
record OpenedMap<V>(
        Scope kept, Ref header, BTree tree, Merger merger, Indexes indexes, MapReader<V> reader, MapWriter<V> writer) {
    OpenedMap(Scope kept, Ref header, Merger merger, Indexes indexes, Class<V> type) {
        this(
                kept,
                header,
                merger.tree,
                merger,
                indexes,
                new MapReader<>(merger, type),
                new MapWriter<>(merger, indexes, type));
    }

    void close() {
        tree.close();
        indexes.close();
        kept.close();
    }
}
