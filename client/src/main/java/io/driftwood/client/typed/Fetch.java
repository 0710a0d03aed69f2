package io.driftwood.client.typed;

import io.driftwood.client.Path;

/**
 * The objects to read along with a {@code T}: a typed {@link Path}. Keep it in a constant.
 *
 * <pre>{@code
 * Fetch<Order> plan = Fetch.of(Order.SHIPMENT, Fetch.of(Shipment.HOLD).and(Shipment.ROUTE));
 * }</pre>
 */
public final class Fetch<T> {
    private final Path path;

    private Fetch(Path path) {
        this.path = path;
    }

    /** Only the object itself. */
    public static <T> Fetch<T> alone() {
        return new Fetch<>(Path.NONE);
    }

    public static <T, U> Fetch<T> of(Field<T, Handle<U>> field) {
        return of(field, alone());
    }

    public static <T, U> Fetch<T> of(Field<T, Handle<U>> field, Fetch<U> then) {
        return Fetch.<T>alone().and(field, then);
    }

    public <U> Fetch<T> and(Field<T, Handle<U>> field) {
        return and(field, alone());
    }

    public <U> Fetch<T> and(Field<T, Handle<U>> field, Fetch<U> then) {
        return new Fetch<>(path.and(field.slot.number(), then.path));
    }

    public Path path() {
        return path;
    }
}
