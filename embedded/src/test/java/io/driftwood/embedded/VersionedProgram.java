package io.driftwood.embedded;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.embedded.TwoVersions.New;
import io.driftwood.embedded.TwoVersions.Old;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One of {@link TwoVersions}, with a map and a list open for each of its types. */
final class VersionedProgram implements AutoCloseable {
    private static final Index<Object, String> BY_PART = Index.on("part", String.class, "part.name");

    private static final List<Search<?>> OLD_SEARCHES = List.of(
            search(
                    BY_PART,
                    (Old.Crate crate) ->
                            crate.part() == null ? null : crate.part().name()),
            search("name", String.class, Old.Crate::name),
            search("count", Integer.class, Old.Crate::count),
            search("weight", Float.class, Old.Crate::weight),
            search("mode", Old.Mode.class, Old.Crate::mode),
            search("berths", Long.class, Old.Crate::berths),
            search("lane", Old.Lane.class, Old.Crate::lane));

    private static final List<Search<?>> NEW_SEARCHES = List.of(
            search(BY_PART, (New.Crate crate) -> switch (crate.part()) {
                case null -> null;
                case New.Piece piece -> piece.label();
                case New.Bulk bulk -> bulk.name();
            }),
            search("name", String.class, New.Crate::owner),
            search("count", Long.class, New.Crate::count),
            search("weight", Double.class, New.Crate::weight),
            search("mode", New.Way.class, New.Crate::mode),
            search("note", String.class, New.Crate::note),
            new Search<>(
                    search("gate", New.Gate.class, New.Crate::gate).index(),
                    crate -> hasHalfAKey(crate) ? null : ((New.Crate) crate).gate()));

    final List<Class<?>> types;
    final List<Field<?, ?>> fields;
    final List<Search<?>> searches;
    final TypedScope scope;
    final List<HeapMap<Integer, Object>> maps = new ArrayList<>();
    final List<HeapList<Object>> lists = new ArrayList<>();

    /** An index of the immutable type's map. */
    record Search<I>(Index<Object, I> index, Function<Object, @Nullable I> key) {}

    private static <V, I> Search<I> search(String name, Class<I> keyType, Index.Key<V, @Nullable I> key) {
        return search((Index<Object, I>) Index.of(name, keyType, key), key);
    }

    private static <V, I> Search<I> search(Index<Object, I> index, Function<V, @Nullable I> key) {
        return new Search<>(index, value -> key.apply((V) value));
    }

    private static boolean hasHalfAKey(Object value) {
        return value instanceof New.Crate crate
                && crate.gate() != null
                && crate.gate().way() == null;
    }

    VersionedProgram(Driftwood heap, Scope raw, String name, boolean isNewer) {
        types = isNewer ? New.TYPES : Old.TYPES;
        fields = isNewer ? New.FIELDS : Old.FIELDS;
        searches = isNewer ? NEW_SEARCHES : OLD_SEARCHES;
        Schema schema = Schema.declare(heap, types.toArray(Class<?>[]::new));
        scope = schema.in(raw);
        for (int kind = 0; kind < types.size(); kind++) {
            List<Search<?>> own = isIndexed(kind) ? searches : List.of();
            Index<Object, ?>[] indexes =
                    (Index<Object, ?>[]) own.stream().map(Search::index).toArray(Index<?, ?>[]::new);
            maps.add(HeapMap.open(schema, name + "/map/" + kind, Integer.class, type(kind), indexes));
            lists.add(HeapList.open(schema, name + "/list/" + kind, type(kind)));
        }
    }

    Class<Object> type(int kind) {
        return (Class<Object>) types.get(kind);
    }

    boolean isIndexed(int kind) {
        return type(kind).isAnnotationPresent(Immutable.class);
    }

    @Override
    public void close() {
        maps.forEach(HeapMap::close);
        lists.forEach(HeapList::close);
    }
}
