package io.driftwood.client.collections;

import io.driftwood.client.Draft;
import io.driftwood.client.ReadPath;
import io.driftwood.client.View;
import io.driftwood.client.typed.Classless;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a {@link HeapMap} that go through many of its entries.
 *
 * @param keyAt where a tree's key has the user's
 */
record MapStreams<K, V>(
        Schema schema,
        Reopening<OpenedMap<V>> opened,
        KeyCodec<K> codec,
        int keyAt,
        Class<V> type,
        ReadPath valuePath) {
    long size(Context context) {
        Source source = new Source(context);
        Supplier<Source> sources =
                context instanceof TypedScope ? () -> scopeForPage(source.deadline(), Name.NONE) : () -> source;
        Merger of = opened.get(context).merger();
        // The pages' own scopes would not notice that the caller's is of a view, or of another client.
        var unused = source.keep(of.tree.root);
        try (SideBySide scan = Parts.exclusively(
                context,
                () -> new SideBySide(
                        of.tree,
                        bounds -> new Scan(of, sources, bounds, null, TreeChanges.madeSoFar(of, context, bounds))))) {
            return opened.name.read(context, () -> scan.stream(item -> item).count());
        }
    }

    Stream<HeapEntry<K, V>> entries(Context context) {
        return scanAll(context, valuePath).stream(item -> entry(item, 0));
    }

    Stream<HeapEntry<K, V>> entries(Context context, Scan.Bounds bounds) {
        return scan(opened.get(context).merger(), context, bounds, valuePath).stream(item -> entry(item, 0));
    }

    Stream<K> keys(Context context) {
        return scanAll(context, null).stream(item -> codec.read(item.key(), keyAt));
    }

    <I> Stream<HeapEntry<K, V>> find(Context context, Index<V, I> index, Range<I> range) {
        HandleKeys.of(index.codec.name()).checkKnown(context, range);
        if (schema.heap().isSnapshot() && !opened.get(context).indexes().isSound(index))
            return findByScan(context, index, range);
        return new IndexSearch<>(opened.get(context), opened.name, context, index, range, valuePath)
                .stream(item -> entry(item, Index.inMapAt(item.key())));
    }

    /** What the index would give if it were built now. Nothing can be rewritten in a view, so a derived key is as the value reads. */
    private <I> Stream<HeapEntry<K, V>> findByScan(Context context, Index<V, I> index, Range<I> range) {
        Indexes indexes = opened.get(context).indexes();
        // A tool has its index from the heap, and no class to check it against.
        if (type != Classless.class) indexes.checkTypes(context, index);
        IndexKeys keys = Objects.requireNonNull(IndexKeys.of(IndexDeclaration.of(index), index));
        boolean isComputed = index.isDerived && type != Classless.class;
        Scan.Bounds bounds = new Widths(index.codec, keys.heaps()).boundsOf(range);
        NavigableMap<byte[], Scan.Item> hits = new TreeMap<>(Keys.ORDER);
        scanAll(context, valuePath).stream(item -> item).forEach(item -> {
            View value = Objects.requireNonNull(item.value());
            if (indexes.isOfAnotherRecord(context, value)) return;
            Draft asRead = isComputed ? schema.encode(entry(item, 0).value()) : null;
            for (byte[] key : indexes.keysOf(item.source(), keys, isComputed ? null : value, asRead, item.key()))
                if (bounds.contains(key)) hits.put(key, item);
        });
        return (bounds.isDescending() ? hits.descendingMap() : hits)
                .values().stream().map(item -> entry(item, 0));
    }

    void forEach(Consumer<HeapEntry<K, V>> action) {
        try (TypedScope scope = schema.scope()) {
            Merger of = opened.get(scope).merger();
            try (SideBySide scan =
                    new SideBySide(of.tree, bounds -> visit(of, scope.raw().deadline(), bounds))) {
                scan.stream(item -> entry(item, 0)).forEach(action);
            }
        }
    }

    void forEach(Slice slice, Consumer<HeapEntry<K, V>> action) {
        try (TypedScope scope = schema.scope()) {
            Merger of = opened.get(scope).merger();
            try (Scan scan = visit(of, scope.raw().deadline(), slice.boundsIn(of.tree))) {
                scan.stream(item -> entry(item, 0)).forEach(action);
            }
        }
    }

    private SideBySide scanAll(Context context, @Nullable ReadPath path) {
        Merger of = opened.get(context).merger();
        return Parts.exclusively(context, () -> new SideBySide(of.tree, bounds -> scan(of, context, bounds, path)));
    }

    private Scan visit(Merger of, Duration deadline, Scan.Bounds bounds) {
        return new Scan(of, () -> scopeForPage(deadline, opened.name), bounds, valuePath, Scan.NO_CHANGES);
    }

    private Scan scan(Merger of, Context context, Scan.Bounds bounds, @Nullable ReadPath path) {
        return Parts.exclusively(context, () -> {
            Source source = Source.forStream(context, opened.name);
            return new Scan(of, () -> source, bounds, path, TreeChanges.madeSoFar(of, context, bounds));
        });
    }

    private Source scopeForPage(Duration deadline, Name name) {
        return Source.forOnePage(schema.in(schema.heap().scope(deadline)), name);
    }

    private HeapEntry<K, V> entry(Scan.Item item, int treeKeyAt) {
        View value = Objects.requireNonNull(item.value());
        return item.source().entry(codec.read(item.key(), treeKeyAt + keyAt), value, type);
    }
}
