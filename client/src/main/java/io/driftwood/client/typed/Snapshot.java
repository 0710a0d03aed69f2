package io.driftwood.client.typed;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.Followed;
import io.driftwood.client.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An object as it was read, with those that a {@link Fetch} read along with it. Nothing here asks the cluster. */
public final class Snapshot<T> {
    private final Decoder decoder;
    private final Handle<T> handle;
    private final View view;
    private final T value;

    interface Decoder {
        <V> V decode(View view, Class<V> expected);
    }

    Snapshot(Decoder decoder, Handle<T> handle, View view) {
        this.decoder = decoder;
        this.handle = handle;
        this.view = view;
        this.value = decoder.decode(view, handle.type());
    }

    public T value() {
        return value;
    }

    public Handle<T> handle() {
        return handle;
    }

    /** The shard that it was read on, which is not its home if it has migrated. An immutable object that was reached by an edge may give its home even so. */
    public int shard() {
        return view.shard();
    }

    /** What a fetched field points to, or null if it is null. */
    public <U> @Nullable Snapshot<U> follow(Field<T, Handle<U>> field) {
        View next = view.follow(field.slot.refField());
        Handle<U> target = field.accessor.get(value);
        return next == null || target == null ? null : new Snapshot<>(decoder, target, next);
    }

    /** The elements of a fetched list. */
    public <U> Followed<Snapshot<U>> followEach(Field<T, List<Handle<U>>> field) {
        View list = view.follow(field.slot.refField());
        if (list == null) return Followed.none();
        return list.followEach().map(element -> of((Class<U>) field.slot.target(), requireNonNull(element)));
    }

    /** The objects of a fetched chain that come after this one. */
    public Followed<Snapshot<T>> followChain(Field<T, Handle<T>> link) {
        return view.followChain(link.slot.refField()).map(next -> of(handle.type(), next));
    }

    private <U> Snapshot<U> of(Class<U> type, View found) {
        return new Snapshot<>(decoder, Handle.of(type, found.ref()), found);
    }

    @Override
    public String toString() {
        return handle.ref() + " = " + value;
    }
}
