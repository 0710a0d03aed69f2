package io.driftwood.client.typed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Draft;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of an object that has been read, or of one that is about to be made. One that it lacks is null, zero or empty.
 *
 * @param listsAtHand gives null for a list of handles that has yet to be read
 */
record StoredFields(
        int type,
        boolean isImmutable,
        IntFunction<@Nullable Ref> refs,
        IntToLongFunction longs,
        IntFunction<byte[]> bytes,
        IntFunction<@Nullable List<Ref>> listsAtHand) {

    static StoredFields of(View view) {
        return new StoredFields(
                view.type(),
                view.isImmutable(),
                field -> field < view.refCount() ? view.getRef(field) : null,
                field -> field < view.longCount() ? view.getLong(field) : 0,
                field -> field < view.bytesCount() ? view.getBytes(field) : new byte[0],
                field -> {
                    View list = view.hasFollowed(field) ? view.follow(field) : null;
                    return list == null ? null : elementsOf(list);
                });
    }

    static StoredFields of(Draft.Rows rows) {
        return new StoredFields(
                rows.type(),
                rows.isImmutable(),
                field -> field < rows.refs().length ? rows.refs()[field] : null,
                field -> field < rows.longs().length ? rows.longs()[field] : 0,
                field -> field < rows.bytes().length ? rows.bytes()[field].clone() : new byte[0],
                field -> {
                    Draft list = rows.parts().get(field);
                    return list == null
                            ? null
                            : Arrays.stream(list.rows().refs())
                                    .map(ref -> requireNonNull(ref))
                                    .toList();
                });
    }

    private static List<Ref> elementsOf(View list) {
        return IntStream.range(0, list.refCount())
                .mapToObj(index -> Lists.element(list, index))
                .toList();
    }

    private CompletableFuture<List<Ref>> list(int field, BiFunction<Ref, ReadPath, CompletableFuture<View>> read) {
        List<Ref> atHand = listsAtHand.apply(field);
        if (atHand != null) return completedFuture(atHand);
        Ref list = refs.apply(field);
        return list == null
                ? completedFuture(List.of())
                : read.apply(list, Lists.ALONE).thenApply(StoredFields::elementsOf);
    }

    /** The {@link PlainValues} that the record would be if it were nested. Each is decoded when it is asked for. */
    CompletableFuture<List<?>> asPlain(
            List<Component> components, BiFunction<Ref, ReadPath, CompletableFuture<View>> read) {
        Map<Integer, CompletableFuture<List<Ref>>> lists = new HashMap<>();
        for (Component each : components)
            if (each.refField() != Component.NONE && Kind.of(each.type()).takesList())
                lists.put(each.refField(), list(each.refField(), read));
        return CompletableFuture.allOf(lists.values().toArray(CompletableFuture[]::new))
                .thenApply(all -> withLists(components, lists));
    }

    private List<?> withLists(List<Component> components, Map<Integer, CompletableFuture<List<Ref>>> lists) {
        return new AbstractList<@Nullable Object>() {
            @Override
            public @Nullable Object get(int position) {
                Component component = components.get(position);
                CompletableFuture<List<Ref>> list = lists.get(component.refField());
                return plain(component, list == null ? List.of() : list.join());
            }

            @Override
            public int size() {
                return components.size();
            }
        };
    }

    private @Nullable Object plain(Component component, List<Ref> list) {
        return switch (Kind.of(component.type())) {
            case REFERENCE -> refs.apply(component.refField());
            case HANDLE_LIST -> list;
            case NUMBER -> {
                Object number = component.valueOf(longs.applyAsLong(component.longField()));
                yield number instanceof Character letter ? Long.valueOf(letter.charValue()) : number;
            }
            case STRING, BYTES -> component.valueOf(bytes.apply(component.bytesField()));
            case VALUE, VALUE_WITH_HANDLES -> PlainValues.decode(bytes.apply(component.bytesField()), list::get);
        };
    }
}
