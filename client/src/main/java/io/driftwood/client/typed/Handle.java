package io.driftwood.client.typed;

import io.driftwood.client.Ref;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Ref} that knows what it points to, and belongs to the same scope. As a record's component, it is a
 * reference field. The type is checked whenever the object is read or written.
 *
 * @param <T> a record, a sealed interface of records, or {@code Object} for any declared type
 */
public final class Handle<T> {
    private final Class<T> type;
    private final Ref ref;

    private Handle(Class<T> type, Ref ref) {
        this.type = type;
        this.ref = ref;
    }

    public static <T> Handle<T> of(Class<T> type, Ref ref) {
        return new Handle<>(type, ref);
    }

    public static <T> @Nullable Handle<T> ofNullable(Class<T> type, @Nullable Ref ref) {
        return ref == null ? null : new Handle<>(type, ref);
    }

    public static @Nullable Ref refOf(@Nullable Handle<?> handle) {
        return handle == null ? null : handle.ref;
    }

    public Class<T> type() {
        return type;
    }

    public Ref ref() {
        return ref;
    }

    /** The same object, taken for another type. */
    public <U> Handle<U> as(Class<U> other) {
        return new Handle<>(other, ref);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Handle<?> that && ref.equals(that.ref);
    }

    @Override
    public int hashCode() {
        return ref.hashCode();
    }

    @Override
    public String toString() {
        return type.getSimpleName() + " " + ref;
    }
}
