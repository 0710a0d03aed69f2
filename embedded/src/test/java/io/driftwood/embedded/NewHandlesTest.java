package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A handle's hash never changes, even at its commit, and equal handles have equal hashes. */
@WithDriftwood
class NewHandlesTest {
    record Leg(long number) {
        static final Field<Leg, Long> NUMBER = Field.of(Leg::number);
    }

    record Route(Set<Handle<Leg>> legs, Map<Handle<Leg>, Long> numbers) {}

    @Test
    void aTableOfNewHandlesIsSearchedByAnyLaterHandleOnTheirObjects(EmbeddedCluster cluster, Driftwood heap) {
        try (TypedScope scope = Schema.declare(heap, Route.class).scope();
                Driftwood other = cluster.connect();
                TypedScope theirs = Schema.declare(other, Route.class).scope()) {
            Handle<Leg> contended = scope.allocate(Leg.class, new Leg(0));
            AtomicInteger attempts = new AtomicInteger();
            Route made = scope.transact(tx -> {
                // The first attempt fails, and its ids go to the second.
                tx.get(contended);
                if (attempts.incrementAndGet() == 1) scope.set(contended, Leg.NUMBER, 1L);
                Map<Handle<Leg>, Long> numbers = new HashMap<>();
                for (long number = 0; number < 30; number++) numbers.put(tx.create(new Leg(number)), number);
                return new Route(Set.copyOf(numbers.keySet()), numbers);
            });
            assertEquals(2, attempts.get());
            scope.setRoot("route", scope.allocate(Route.class, made));
            System.gc();
            for (TypedScope reader : new TypedScope[] {scope, theirs}) {
                Route read = reader.get(requireNonNull(reader.getRoot("route", Route.class)));
                assertEquals(made, read);
                for (Handle<Leg> leg : read.legs) assertEquals(reader.get(leg).number, made.numbers.get(leg));
            }
        }
    }

    @Test
    void aSetOfNewHandlesIsStoredAndReadInItsOwnTransaction(Driftwood heap) {
        try (TypedScope scope = Schema.declare(heap, Route.class).scope()) {
            Route route = scope.get(scope.transact(tx -> {
                var legs = Set.of(tx.create(new Leg(1)), tx.create(new Leg(2)), tx.create(new Leg(3)));
                Handle<Route> made = tx.create(new Route(legs, Map.of()));
                assertEquals(legs, tx.get(made).legs);
                return made;
            }));
            assertEquals(
                    6,
                    route.legs.stream().mapToLong(leg -> scope.get(leg).number).sum());
        }
    }

    @Test
    void aBatchsHandleHasNoHashUntilItsCommit(Driftwood heap) {
        try (Scope scope = heap.scope()) {
            Ref made = scope.batch().allocate(Draft.of());
            assertThrows(BadArgumentException.class, made::hashCode);
        }
    }
}
