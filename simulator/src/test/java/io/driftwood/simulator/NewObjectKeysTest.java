package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.SeededRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** X19: new objects are keys of an index, while their commits lose conflicts, and are planned again for an object that keeps moving. */
class NewObjectKeysTest extends ThreeNodeCase {
    private static final int WRITERS = 4;
    private static final int TURNS = 60;

    /** @param attempt no two are made by the same */
    record Customer(long attempt) {}

    @Immutable
    record Purchase(Handle<Customer> customer) {}

    record Cell(long value) {
        static final Field<Cell, Long> VALUE = Field.of(Cell::value);
    }

    private static final Index<Purchase, Handle> BY_CUSTOMER = Index.of("customer", Handle.class, Purchase::customer);

    private final SeededRandom luck = new SeededRandom(2);
    private final Map<Integer, Long> committed = new TreeMap<>();
    private long attempts;

    NewObjectKeysTest() {
        super(Tuning.PRODUCTION, MS / 5);
    }

    private <T> CompletableFuture<T> run(Driftwood heap, Function<TypedScope, T> body) {
        return callersOf(heap).call(luck.split(), () -> {
            try (TypedScope scope =
                    Schema.declare(heap, Purchase.class, Cell.class).scope()) {
                return body.apply(scope);
            }
        });
    }

    private static HeapMap<Integer, Purchase> purchases(TypedScope scope) {
        return HeapMap.open(scope.schema(), "purchases", Integer.class, Purchase.class, BY_CUSTOMER);
    }

    @Test
    void eachIsFoundByItsOwnIdAndIsWhatItsLastAttemptMade() {
        Driftwood writer = connectOnceOpen(Duration.ofSeconds(20));
        Driftwood mover = connectOnceOpen(Duration.ofSeconds(20));
        await(run(writer, scope -> {
            purchases(scope).close();
            scope.setRoot("cell", scope.allocate(Cell.class, new Cell(0)));
            return true;
        }));
        List<CompletableFuture<Boolean>> writing = new ArrayList<>();
        for (int first = 0; first < WRITERS * TURNS; first += TURNS) {
            int from = first;
            SeededRandom own = luck.split();
            writing.add(run(writer, scope -> write(scope, from, own)));
        }
        var moving = run(mover, typed -> {
            Scope scope = typed.raw();
            Ref cell = requireNonNull(scope.getRoot("cell"));
            for (int move = 0; !writing.stream().allMatch(CompletableFuture::isDone); move++) {
                scope.migrate(cell, Place.onShard(1 + move % 3));
                callersOf(mover).sleep(20 * MS);
            }
            return true;
        });
        writing.forEach(this::await);
        await(moving);
        assertTrue(attempts > WRITERS * TURNS, "no body ran twice");
        passCycles(3);
        await(run(mover, this::audit));
    }

    /** The cell is written unread, so only the commit finds that it has moved. */
    private boolean write(TypedScope scope, int from, SeededRandom random) {
        Handle<Cell> cell = requireNonNull(scope.getRoot("cell", Cell.class));
        try (var purchases = purchases(scope)) {
            for (int turn = 0; turn < TURNS; turn++) {
                int key = from + turn % (TURNS / 2);
                Place place = Place.onShard(random.oneOf(1, 2, 3));
                boolean isPlaced = random.chance(70);
                committed.put(key, scope.<Long>transact(tx -> {
                    Customer made = new Customer(++attempts);
                    purchases.put(tx, key, new Purchase(isPlaced ? tx.create(made, place) : tx.create(made)));
                    tx.set(cell, Cell.VALUE, made.attempt);
                    return made.attempt;
                }));
            }
        }
        return true;
    }

    private boolean audit(TypedScope scope) {
        try (var purchases = purchases(scope)) {
            assertEquals(
                    committed.size(),
                    purchases.find(scope, BY_CUSTOMER, Range.all()).count());
            committed.forEach((key, attempt) -> {
                Handle<Customer> customer = requireNonNull(purchases.get(scope, key)).customer;
                assertEquals(new Customer(attempt), scope.get(customer));
                assertEquals(
                        List.of(key),
                        purchases
                                .find(scope, BY_CUSTOMER, customer)
                                .map(HeapEntry::key)
                                .toList());
            });
        }
        return true;
    }
}
