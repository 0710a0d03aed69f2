package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Driftwood;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** To encode a record runs the application's code, such as a list that is a view of another. That may use the transaction. */
@WithDriftwood
class LazyComponentsTest {
    record Port(String name) {}

    record Leg(Handle<Port> to) {}

    record Route(List<Handle<Port>> ports, List<String> names) {
        static final Field<Route, List<Handle<Port>>> PORTS = Field.of(Route::ports);
        static final Field<Route, List<String>> NAMES = Field.of(Route::names);
    }

    @Test
    void aNewRecordsListsMayReadAsTheyAreEncoded(Driftwood heap) {
        check(heap, TypedTransaction::create);
    }

    @Test
    void soMayThoseOfADeclaredOne(Driftwood heap) {
        check(heap, (tx, route) -> {
            Handle<Route> made = tx.declare(Route.class);
            tx.define(made, route);
            return made;
        });
    }

    @Test
    void soMayThoseThatAreSetAsFields(Driftwood heap) {
        check(heap, (tx, route) -> {
            Handle<Route> made = tx.create(new Route(List.of(), List.of()));
            tx.set(made, Route.PORTS, route.ports);
            tx.set(made, Route.NAMES, route.names);
            return made;
        });
    }

    private static void check(Driftwood heap, BiFunction<TypedTransaction, Route, Handle<Route>> store) {
        Schema schema = Schema.declare(heap, Port.class, Leg.class, Route.class);
        try (TypedScope scope = schema.in(heap.scope())) {
            Handle<Port> port = scope.allocate(Port.class, new Port("Oslo"));
            Handle<Leg> leg = scope.allocate(Leg.class, new Leg(port));
            Handle<Route> route = scope.transact(tx ->
                    store.apply(tx, new Route(lazily(() -> tx.get(leg).to), lazily(() -> tx.get(port).name))));
            assertEquals(new Route(List.of(port), List.of("Oslo")), scope.get(route));
        }
    }

    /** It waits for another thread, and not for ever, so that a deadlock fails the test and does not hang it. */
    private static <T> List<T> lazily(Supplier<T> only) {
        return new AbstractList<>() {
            @Override
            public T get(int index) {
                return CompletableFuture.supplyAsync(only)
                        .orTimeout(10, TimeUnit.SECONDS)
                        .join();
            }

            @Override
            public int size() {
                return 1;
            }
        };
    }
}
