package io.driftwood.client.collections;

import io.driftwood.client.Deferred;
import io.driftwood.client.Lookup;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.collections.IndexSearch.Hit;
import io.driftwood.client.typed.TypedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds in the map the values for the keys that a search has met in a key-only index.
 *
 * <ul>
 *   <li>B13. A value that keeps its key leaves such an index alone, so an entry counts only if the map's value has its key. A transaction
 *       validates the map's entry too. It peeks at a leaf's worth of them, and depends only on those that the body takes.
 * </ul>
 */
final class KeyOnlyHits {
    private final OpenedMap<?> map;
    private final BTree index;
    private final IndexKeys keys;
    private final Source source;
    private final ReadPath valuePath;

    /** As they were when the search began, like those to the index. */
    private final NavigableMap<byte[], Scan.OwnChange> ownChanges;

    /** Fails the attempt once its body has returned. That counts only if its reads validate (X8), and as a rule they will not. */
    private record OutOfStep(RuntimeException failure) implements Deferred {
        @Override
        public CompletableFuture<?> flush() {
            return CompletableFuture.failedFuture(failure);
        }
    }

    KeyOnlyHits(OpenedMap<?> map, Indexes.Kept index, Source source, ReadPath valuePath) {
        this.map = map;
        this.index = index.merger().tree;
        this.keys = index.keys();
        this.source = source;
        this.valuePath = valuePath;
        ownChanges = TreeChanges.madeSoFar(map.merger(), source.context(), Scan.Bounds.ALL);
    }

    List<Hit> ask(List<Scan.Asked> leaf) {
        Source reader = source.context() instanceof TypedTransaction tx
                ? new Source(index.schema.in(tx.raw().peekToAssume()))
                : source;
        List<Hit> hits = new ArrayList<>(leaf.size());
        for (Scan.Asked asked : leaf) hits.add(ask(reader, asked.key()));
        return hits;
    }

    private Hit ask(Source reader, byte[] key) {
        byte[] inMap = Index.keyInMap(key);
        Scan.OwnChange own = ownChanges.get(inMap);
        if (own != null) {
            Ref value = own.value();
            if (value == null) return () -> checked(key, null);
            CompletableFuture<View> read = source.read(value, valuePath);
            return () -> checked(key, map.tree().await(read));
        }
        CompletableFuture<Lookup> lookUp = source.confirmed(map.tree().lookUp(reader, inMap, valuePath));
        return () -> {
            Lookup found = map.tree().await(lookUp);
            if (source.context() instanceof TypedTransaction tx)
                TreeChanges.of(map.merger(), tx).dependOn(inMap, found);
            return checked(key, found.view());
        };
    }

    private Scan.@Nullable Item checked(byte[] key, @Nullable View value) {
        if (hasKey(source, value, key)) return new Scan.Item(source, key, value);
        if (source.context() instanceof TypedTransaction tx)
            tx.raw().deferred(null, OutOfStep.class, () -> new OutOfStep(keys.outOfStep(index)));
        else if (index.schema.heap().hasHadLoss())
            Damage.ruleOutInIndex(index, source, key, (tx, marker) -> isInMap(new Source(tx), key));
        return null;
    }

    private boolean isInMap(Source reader, byte[] key) {
        return hasKey(
                reader,
                index.await(map.tree().lookUp(reader, Index.keyInMap(key), valuePath))
                        .view(),
                key);
    }

    private boolean hasKey(Source reader, @Nullable View value, byte[] key) {
        return value != null && value.isImmutable() && map.indexes().hasKey(reader, keys, value, key);
    }
}
