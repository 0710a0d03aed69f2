package io.driftwood.client.typed;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * A record's list of handles, or the handles inside one of its other values, is an immutable object of its own, made beside the record's, with a reference field for each element.
 * An empty list is null. A {@link Fetch} normally reads it along with its holder.
 *
 * <p>An instance has the lists that a read missed, because it could not know its objects' types. Since a list never
 * changes, reading it afterwards gives the same answer.
 */
final class Lists {
    static final int TYPE = 0xF006;
    static final ReadPath ALONE = ReadPath.NONE.immutable();
    static final Lists NONE = new Lists(Map.of());

    /** Not the list's id, since one that a transaction is making has none yet. */
    private record HeldBy(View holder, int field) {}

    private final Map<HeldBy, CompletableFuture<View>> reads;

    private Lists(Map<HeldBy, CompletableFuture<View>> reads) {
        this.reads = reads;
    }

    static Draft draft(List<Ref> elements) {
        return Draft.of(TYPE).refs(elements.toArray(new Ref[0])).immutable();
    }

    /** Reads, all at once, the lists that are missing from a view and from what its path found. */
    static CompletableFuture<Lists> missingFrom(
            View tree, Function<View, int[]> listFields, BiFunction<Ref, ReadPath, CompletableFuture<View>> read) {
        Map<HeldBy, CompletableFuture<View>> reads = new HashMap<>();
        tree.forEach(view -> {
            for (int field : listFields.apply(view)) {
                Ref list = view.hasFollowed(field) || field >= view.refCount() ? null : view.getRef(field);
                if (list != null) reads.computeIfAbsent(new HeldBy(view, field), held -> read.apply(list, ALONE));
            }
        });
        return CompletableFuture.allOf(reads.values().toArray(CompletableFuture[]::new))
                .thenApply(all -> new Lists(reads));
    }

    List<Handle<?>> decode(View holder, int field, Class<?> target) {
        if (field >= holder.refCount() || holder.isNull(field)) return List.of();
        View list = find(holder, field);

        Handle<?>[] handles = new Handle<?>[list.refCount()];
        for (int i = 0; i < handles.length; i++) handles[i] = Handle.of(target, element(list, i));
        return List.of(handles);
    }

    Ref element(View holder, int field, int index) {
        return element(find(holder, field), index);
    }

    static Ref element(View list, int index) {
        if (list.type() != TYPE) throw new WrongTypeException("expected a list, but found " + list);
        Ref element = list.getRef(index);
        if (element == null) throw new WrongTypeException(list + " holds null, which no list does");
        return element;
    }

    private View find(View holder, int field) {
        View followed = holder.hasFollowed(field) ? holder.follow(field) : null;
        if (followed != null) return followed;
        CompletableFuture<View> read = reads.get(new HeldBy(holder, field));
        if (read != null) return read.join();
        throw new BadArgumentException(holder + " was read without its lists; TypedScope.snapshot reads them");
    }
}
