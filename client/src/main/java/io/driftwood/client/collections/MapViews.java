package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.HeapView;
import io.driftwood.client.NamedRoot;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The calls of a {@link HeapMap} that take views. Each opens the map in a view once, and that lasts as long as the view. */
final class MapViews<K, V> {
    private final HeapMap<K, V> map;
    private final BiFunction<Schema, Ref, HeapMap<K, V>> open;

    /** @param open gives a map like this one, from another heap's schema and a header there */
    MapViews(HeapMap<K, V> map, BiFunction<Schema, Ref, HeapMap<K, V>> open) {
        this.map = map;
        this.open = open;
    }

    HeapMap<K, V> in(HeapView view) {
        NamedRoot root = map.streams.opened().name.root();
        return find(view)
                .orElseThrow(() -> new BadArgumentException(
                        view + " has no " + (root == null ? "such map" : "map '" + root.name() + "'")));
    }

    private Optional<HeapMap<K, V>> find(HeapView view) {
        if (view.heap() == map.streams.schema().heap()) return Optional.of(map);
        view.checkIsOf(map.streams.schema().heap());
        return view.counterpartOf(this, () -> {
            NamedRoot root = map.streams.opened().name.root();
            try (Scope scope = view.heap().scope()) {
                Ref header = root == null ? view.find(scope, map.ref()) : scope.getRoot(root.name());
                if (header == null) return Optional.empty();
                HeapMap<K, V> found = open.apply(map.streams.schema().asOf(view), header);
                found.lastsWithItsView = true;
                return Optional.of(found);
            }
        });
    }

    void changes(@Nullable HeapView then, HeapView now, @Nullable Slice slice, Consumer<MapChange<K, V>> action) {
        if (then != null) then.checkIsOf(now.heap());
        HeapMap<K, V> earlier = then == null ? null : find(then).orElse(null);
        MapComparison.run(earlier == null ? null : earlier.streams, in(now).streams, slice, action);
    }

    @Nullable
    Handle<V> restore(TypedTransaction tx, HeapView view, K key, Restoration how) {
        HeapMap<K, V> former = in(view);
        try (TypedScope then = former.streams.schema().scope()) {
            Handle<V> old = former.handle(then, key);
            if (old == null) {
                map.remove(tx, key);
                return null;
            }
            Handle<V> current = map.handle(tx, key);
            Ref ref = new ValueRestorer(tx, view, then, how).restore(old.ref(), Handle.refOf(current));
            Handle<V> restored = Handle.of(old.type(), ref);
            if (Objects.equals(restored, current)) return restored;
            map.write(tx, key, EntryWrite.ALWAYS, EntryWrite.Value.like(restored));
            return map.handle(tx, key);
        }
    }
}
