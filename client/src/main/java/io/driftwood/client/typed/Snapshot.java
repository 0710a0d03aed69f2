package io.driftwood.client.typed;

import io.driftwood.client.View;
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

    /** The shard that it was read on, which is not its home if it has migrated. */
    public int shard() {
        return view.shard();
    }

    /** What a fetched field points to, or null if it is null. */
    public <U> @Nullable Snapshot<U> follow(Field<T, Handle<U>> field) {
        View next = view.follow(field.slot.number());
        Handle<U> target = field.accessor.get(value);
        return next == null || target == null ? null : new Snapshot<>(decoder, target, next);
    }

    @Override
    public String toString() {
        return handle.ref() + " = " + value;
    }
}
