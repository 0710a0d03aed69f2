package io.driftwood.client.collections;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.ReadPath;
import io.driftwood.client.View;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.TypedTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One search of an index. If that is replaced meanwhile, it goes on in the new one from the key that it had reached. */
final class IndexSearch<V, I> {
    private final OpenedMap<V> map;
    private final Name name;
    private final Context context;
    private final Index<V, I> index;
    private final ReadPath valuePath;

    private Indexes.Kept searched;
    private Pass pass;

    /** A key of the index whose value has been asked for. It waits for that, and gives null if the key is no entry after all. */
    interface Hit extends Supplier<Scan.@Nullable Item> {}

    /** @param keyOnly null in a covering index */
    private record Pass(Scan scan, @Nullable KeyOnlyHits keyOnly) {}

    IndexSearch(OpenedMap<V> map, Name name, Context context, Index<V, I> index, Range<I> range, ReadPath valuePath) {
        this.map = map;
        this.name = name;
        this.context = context;
        this.index = index;
        this.valuePath = valuePath;
        searched = ready();
        pass = begin(searched, boundsIn(searched, range));
        // Another program may have built it again, which this one finds out only by meeting the old one.
        if (pass.scan.beginsAtDroppedLeaf()) {
            searched = ready();
            pass = begin(searched, boundsIn(searched, range));
        }
    }

    private Scan.Bounds boundsIn(Indexes.Kept in, Range<I> range) {
        return new Widths(index.codec, in.keys().heaps()).boundsOf(range);
    }

    private Pass begin(Indexes.Kept in, Scan.Bounds bounds) {
        return Parts.exclusively(context, () -> {
            Source source = Source.forStream(context, name);
            // First, so that the map's entries lead the commit, and its new objects go beside those.
            if (context instanceof TypedTransaction tx) TreeChanges.of(map.merger(), tx);
            var own = context instanceof TypedTransaction tx
                    ? map.indexes().changes(in, tx).madeSoFar(bounds)
                    : Scan.NO_CHANGES;
            boolean isKeyOnly = in.keys().heaps().isKeyOnly();
            return new Pass(
                    new Scan(in.merger(), () -> source, bounds, isKeyOnly ? null : valuePath, own),
                    isKeyOnly ? new KeyOnlyHits(map, in, source, valuePath) : null);
        });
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
            Scan.Item item = hit.get();
            // It has every record that the path fits, but the map may have been opened as one of them.
            if (item == null || map.indexes().isOfAnotherRecord(context, requireNonNull(item.value()))) return null;
            return decode.apply(item);
        });
    }

    private @Nullable List<Hit> nextHits() {
        List<Scan.Asked> leaf = nextLeaf();
        if (leaf == null) return null;
        return pass.keyOnly != null
                ? pass.keyOnly.ask(leaf)
                : leaf.stream().map(this::covered).toList();
    }

    private @Nullable List<Scan.Asked> nextLeaf() {
        try {
            return pass.scan.nextLeaf();
        } catch (DeclarationException dropped) {
            Indexes.Kept successor = ready();
            if (successor.merger() == searched.merger()
                    || !successor.keys().shape().equals(searched.keys().shape())) throw dropped;
            pass.scan.close();
            searched = successor;
            pass = begin(successor, pass.scan.rest());
            return nextLeaf();
        }
    }

    private Hit covered(Scan.Asked asked) {
        BTree tree = pass.scan.tree;
        CompletableFuture<Boolean> isSuspect = requireNonNull(asked.value())
                .thenCompose(value -> Damage.isSuspect(map.tree(), asked.source(), asked.key(), value));
        return () -> {
            Scan.Item item = pass.scan.await(asked);
            if (item == null) return null;
            if (tree.await(isSuspect)) Damage.ruleOutInIndex(map.tree(), tree, item.source(), item.key());
            View value = requireNonNull(item.value());
            // A function may have given other keys, and a mutable value that an earlier release let in may have
            // changed.
            boolean isDoubtful = searched.keys().heaps().isLegacy() || !value.isImmutable();
            if (isDoubtful
                    && !map.indexes().isOfAnotherRecord(context, value)
                    && !map.indexes().hasKey(item.source(), searched.keys(), value, item.key()))
                throw searched.keys().mismatch();
            return item;
        };
    }
}
