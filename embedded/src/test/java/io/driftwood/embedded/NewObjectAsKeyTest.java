package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapView;
import io.driftwood.client.HeapViews;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** X19: an index may have the handle of an object for a key in the very transaction that makes it. */
class NewObjectAsKeyTest extends IndexCase {
    record Customer(String name) {
        static final Field<Customer, String> NAME = Field.of(Customer::name);
    }

    @Immutable
    record Purchase(Handle<Customer> customer, String port, List<Handle<Customer>> agents) {
        Purchase(Handle<Customer> customer) {
            this(customer, "Hull", List.of());
        }
    }

    record Call(String port, Handle<Customer> customer) {}

    private static final Index<Purchase, Handle> BY_CUSTOMER = Index.of("customer", Handle.class, Purchase::customer);
    private static final Index<Purchase, Handle> BY_AGENT = Index.on("agent", Handle.class, "agents[]");
    private static final Index<Purchase, Call> BY_CALL =
            Index.<Purchase, Call>on("call", Call.class, "(port, customer)").covering();

    private final EmbeddedCluster cluster;

    NewObjectAsKeyTest(Driftwood heap, EmbeddedCluster cluster) {
        super(heap);
        this.cluster = cluster;
    }

    @Test
    void anObjectIsAKeyInTheTransactionThatMakesIt() {
        Program<Purchase> program = open(Purchase.class, BY_CUSTOMER);
        Handle<Customer> made = assertDoesNotThrow(() -> program.scope().transact(tx -> {
            Handle<Customer> customer = tx.create(new Customer("Acme"));
            program.map().put(tx, "first", new Purchase(customer));
            return customer;
        }));
        assertEquals(List.of("first"), program.find(BY_CUSTOMER, made));
    }

    private static <I> List<String> find(
            Program<Purchase> program, TypedTransaction tx, Index<Purchase, I> index, Range<I> range) {
        return program.map().find(tx, index, range).map(HeapEntry::key).sorted().toList();
    }

    @Test
    void theBodyFindsItInEveryIndexAndMayChangeItsMind() {
        Program<Purchase> program = open(Purchase.class, BY_CUSTOMER, BY_AGENT, BY_CALL);
        Handle<Customer> old = program.scope().allocate(Customer.class, new Customer("Old"));
        List<Handle<Customer>> made = program.scope().transact(tx -> {
            Handle<Customer> ann = tx.create(new Customer("Ann"));
            Handle<Customer> bob = tx.create(new Customer("Bob"));
            program.map().put(tx, "a", new Purchase(bob));
            program.map().put(tx, "a", new Purchase(ann, "Oslo", List.of(old, bob, ann)));
            program.map().put(tx, "b", new Purchase(bob));
            program.map().put(tx, "gone", new Purchase(ann));
            program.map().remove(tx, "gone");
            assertEquals(List.of("a"), find(program, tx, BY_CUSTOMER, Range.only(ann)));
            assertEquals(List.of("a"), find(program, tx, BY_AGENT, Range.only(bob)));
            assertEquals(List.of("b"), find(program, tx, BY_CALL, Range.only(new Call("Hull", bob))));
            assertEquals(List.of("a"), find(program, tx, BY_CALL, Range.withFirst(Call.class, "Oslo")));
            return List.of(ann, bob);
        });
        assertEquals(List.of("a"), program.find(BY_CUSTOMER, made.get(0)));
        assertEquals(List.of("b"), program.find(BY_CALL, new Call("Hull", made.get(1))));
        for (Handle<Customer> agent : List.of(old, made.get(0), made.get(1)))
            assertEquals(List.of("a"), program.find(BY_AGENT, agent));
        List.of("a", "b").forEach(program::remove);
        for (Index<Purchase, ?> index : List.of(BY_CUSTOMER, BY_AGENT, BY_CALL))
            assertEquals(List.of(), program.within(index, Range.all()));
    }

    @Test
    void itMayBeDefinedLaterAndGrowAndIsMadeWhereItWasAskedFor() {
        open(Purchase.class, BY_CUSTOMER);
        Program<Purchase> unaware = open(Purchase.class);
        Program<Purchase> program = open(Purchase.class, BY_CUSTOMER);
        for (var node : heap.nodes()) {
            Customer grown = new Customer("x".repeat(node.id() * 20_000));
            Handle<Customer> made = unaware.scope().transact(tx -> {
                Handle<Customer> customer = tx.declare(Customer.class, Place.onNode(node.id()));
                unaware.map().put(tx, "k", new Purchase(customer));
                tx.define(customer, new Customer(""));
                tx.set(customer, Customer.NAME, grown.name);
                return customer;
            });
            assertEquals(node.id(), made.ref().homeNode());
            assertEquals(grown, program.scope().get(made));
            assertEquals(List.of("k"), program.find(BY_CUSTOMER, made));
        }
        assertThrows(
                BadArgumentException.class,
                () -> program.scope()
                        .update(tx -> program.map().put(tx, "never", new Purchase(tx.declare(Customer.class)))));
    }

    @Test
    void manyAreKeysOfOneTransactionThatSendsOnAnyLoop() {
        Ref root = open(Purchase.class, BY_CUSTOMER).map().ref();
        heap.automatic().replaceRoot("purchases", root);
        try (Driftwood loops = Driftwood.connect(cluster.options().loops(2, 2).deadline(Duration.ofMinutes(1)))) {
            Schema schema = Schema.declare(loops, Purchase.class);
            var map = HeapMap.open(schema, "purchases", String.class, Purchase.class, BY_CUSTOMER);
            for (int round = 0; round < 4; round++) {
                try (TypedScope scope = schema.scope()) {
                    Ref channel = scope.raw().openChannel(Place.anywhere(), 1);
                    Map<String, Purchase> all = new HashMap<>();
                    scope.update(tx -> {
                        for (int key = 0; key < 300; key++)
                            all.put("k" + key, new Purchase(tx.create(new Customer("k" + key))));
                        map.putAll(tx, all);
                        tx.send(channel, new Customer("done"));
                    });
                    assertEquals(300, map.find(scope, BY_CUSTOMER, Range.all()).count());
                    for (String key : List.of("k0", "k150", "k299")) {
                        Handle<Customer> customer = requireNonNull(all.get(key)).customer;
                        assertEquals(new Customer(key), scope.get(customer));
                        assertEquals(
                                List.of(key),
                                map.find(scope, BY_CUSTOMER, customer)
                                        .map(HeapEntry::key)
                                        .toList());
                    }
                }
            }
        }
    }

    @Test
    void aRangeThatWasMadeBeforeTheCommitIsRefusedAfterIt() {
        Program<Purchase> program = open(Purchase.class, BY_CUSTOMER);
        List<Range<Handle>> ranges = new ArrayList<>();
        program.scope().update(tx -> {
            Handle<Customer> customer = tx.create(new Customer("Acme"));
            program.map().put(tx, "first", new Purchase(customer));
            ranges.add(Range.only(customer));
            assertThrows(BadArgumentException.class, () -> customer.ref().id());
        });
        Range<Handle> early = ranges.getLast();
        assertThrows(BadArgumentException.class, () -> program.within(BY_CUSTOMER, early));
        assertThrows(BadArgumentException.class, () -> program.map().find(program.scope(), BY_CUSTOMER, early));
    }

    @Test
    void aRestoreCopiesTheObjectThatIsItsKey() {
        @Immutable
        record Plan(String name) {}
        @Immutable
        record Booking(Handle<Plan> plan) {}

        Index<Booking, Handle> byPlan = Index.of("plan", Handle.class, Booking::plan);
        Program<Booking> program = open(Booking.class, byPlan);
        heap.automatic().replaceRoot("bookings", program.map().ref());
        program.put("k", new Booking(program.scope().allocate(Plan.class, new Plan("north"))));
        Options server = Options.seeds(cluster.viewServer().address()).deadline(Duration.ofMinutes(1));
        try (HeapView view = HeapViews.at(server).take();
                var named = HeapMap.open(program.scope().schema(), "bookings", String.class, Booking.class, byPlan)) {
            program.remove("k");
            program.scope().update(tx -> named.restore(tx, view, "k"));
        }
        Handle<Plan> copy = requireNonNull(program.map().get(program.scope(), "k")).plan;
        assertEquals(new Plan("north"), program.scope().get(copy));
        assertEquals(List.of("k"), program.find(byPlan, copy));
    }
}
