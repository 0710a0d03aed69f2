package io.driftwood.client.collections;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.View;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.DeclarationException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One search of an index. If that is replaced meanwhile, it goes on in the new one from the key that it had reached. */
final class IndexSearch<V, I> {
    private final OpenedMap<V> map;
    private final Name name;
    private final Context context;
    private final Index<V, I> index;
    private final BiFunction<Merger, Scan.Bounds, Scan> scanner;

    private Indexes.Kept searched;
    private Scan scan;

    /** @param isSuspect see {@link Damage#isSuspect}. It is asked for all of a leaf at once */
    private record Hit(Scan.Asked asked, CompletableFuture<Boolean> isSuspect) {}

    IndexSearch(
            OpenedMap<V> map,
            Name name,
            Context context,
            Index<V, I> index,
            Range<I> range,
            BiFunction<Merger, Scan.Bounds, Scan> scanner) {
        this.map = map;
        this.name = name;
        this.context = context;
        this.index = index;
        this.scanner = scanner;
        searched = ready();
        scan = begin(searched, range);
        // Another program may have built it again, which this one finds out only by meeting the old one.
        if (scan.beginsAtDroppedLeaf()) {
            searched = ready();
            scan = begin(searched, range);
        }
    }

    private Scan begin(Indexes.Kept in, Range<I> range) {
        return scanner.apply(in.merger(), new Widths(index.codec, in.keys().heaps()).boundsOf(range));
    }

    private Indexes.Kept ready() {
        try {
            return map.indexes().ready(context, index);
        } catch (DeclarationException notThere) {
            // B9. That may be true only of a map that has been deleted.
            return name.read(context, () -> {
                throw notThere;
            });
        }
    }

    <E> Stream<E> stream(Function<Scan.Item, E> decode) {
        return Batches.stream(this::nextHits, hit -> {
            Scan.Item item = scan.await(hit.asked);
            return item != null && isEntry(item, scan.tree.await(hit.isSuspect)) ? decode.apply(item) : null;
        });
    }

    private @Nullable List<Hit> nextHits() {
        List<Scan.Asked> leaf = nextLeaf();
        if (leaf == null) return null;
        List<Hit> hits = new ArrayList<>(leaf.size());
        for (Scan.Asked asked : leaf)
            hits.add(new Hit(
                    asked,
                    requireNonNull(asked.value())
                            .thenCompose(value -> Damage.isSuspect(map.tree(), asked.source(), asked.key(), value))));
        return hits;
    }

    private @Nullable List<Scan.Asked> nextLeaf() {
        try {
            return scan.nextLeaf();
        } catch (DeclarationException dropped) {
            Indexes.Kept successor = ready();
            if (successor.merger() == searched.merger()
                    || !successor.keys().shape().equals(searched.keys().shape())) throw dropped;
            scan.close();
            searched = successor;
            scan = scanner.apply(successor.merger(), scan.rest());
            return nextLeaf();
        }
    }

    private boolean isEntry(Scan.Item item, boolean isSuspect) {
        View value = requireNonNull(item.value());
        // B8: a tombstone. A value that the transaction has put has no id yet.
        if (value.type() == Parts.INDEX_NODE) return false;
        if (isSuspect) Damage.ruleOutInIndex(map.tree(), scan.tree, item.source(), item.key());
        // It has every record that the path fits, but the map may have been opened as one of them.
        if (map.indexes().isOfAnotherRecord(context, value)) return false;
        // A function may have given other keys, and a mutable value that an earlier release let in may have changed.
        if (searched.keys().heaps().isLegacy() || !value.isImmutable())
            map.indexes().checkHasKey(item.source(), searched.keys(), value, item.key());
        return true;
    }
}
