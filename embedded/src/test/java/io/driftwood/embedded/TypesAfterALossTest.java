package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Roots;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** H8. The roots' shard loses declarations, while another shard keeps objects of those types. */
@Timeout(180)
class TypesAfterALossTest {
    record Apples(long count) {}

    record Pears(long count) {}

    record Plums(long count) {}

    record Quinces(long count) {}

    @HeapName("Parcel")
    record Parcel(long id) {}

    @HeapName("Parcel")
    record WeighedParcel(long id, long kilos) {}

    @HeapName("Parcel")
    record PricedParcel(long id, long cents) {}

    @HeapName("Parcel")
    record WholeParcel(long id, long kilos, long cents) {}

    @HeapName("Mode")
    enum Mode {
        SEA
    }

    @HeapName("Mode")
    enum ModeWithRail {
        SEA,
        RAIL
    }

    @HeapName("Mode")
    enum ModeWithAir {
        SEA,
        AIR
    }

    @HeapName("Leg")
    record Leg(Mode mode) {}

    @HeapName("Leg")
    record LegWithRail(ModeWithRail mode) {}

    @HeapName("Leg")
    record LegWithAir(ModeWithAir mode) {}

    @HeapName("Charge")
    sealed interface Charge {
        @HeapName("Free")
        record Free() implements Charge {}
    }

    @HeapName("Charge")
    sealed interface ChargeByWeight {
        @HeapName("Free")
        record Free() implements ChargeByWeight {}

        @HeapName("Fee")
        record Fee(long kilos) implements ChargeByWeight {}
    }

    @HeapName("Charge")
    sealed interface ChargeInCents {
        @HeapName("Free")
        record Free() implements ChargeInCents {}

        @HeapName("Fee")
        record Fee(long cents) implements ChargeInCents {}
    }

    @HeapName("Bill")
    record Bill(Charge charge) {}

    @HeapName("Bill")
    record BillByWeight(ChargeByWeight charge) {}

    @HeapName("Bill")
    record BillInCents(ChargeInCents charge) {}

    private static final Duration LIFE = Duration.ofMinutes(10);

    private final LossyCluster cluster = new LossyCluster();
    private final Place healthy = Place.onShard(cluster.otherShard);
    private final List<byte[]> tickets = new ArrayList<>();

    @AfterEach
    void close() {
        cluster.close();
    }

    private void declareAndMake(Record value) {
        Schema schema = Schema.declare(cluster.connect(), value.getClass());
        Scope scope = schema.scope().raw();
        tickets.add(scope.issueTicket(scope.allocate(healthy, schema.encode(value)), LIFE));
    }

    /** Both losses take the registry back to the same state. */
    @Test
    void noTypeGetsTheNumberOfAnObjectOfAnyLostTime() {
        declareAndMake(new Plums(1));
        cluster.lose(cluster.rootShard, () -> declareAndMake(new Apples(111)));
        cluster.lose(cluster.rootShard, () -> declareAndMake(new Pears(222)));
        declareAndMake(new Quinces(333));

        TypedScope scope = Schema.declare(cluster.connect(), Plums.class, Apples.class, Pears.class, Quinces.class)
                .scope();
        List<Ref> objects = tickets.stream().map(scope.raw()::redeem).toList();
        assertEquals(
                4,
                Set.copyOf(objects.stream()
                                .map(ref -> scope.raw().read(ref).type())
                                .toList())
                        .size());
        assertEquals(new Plums(1), scope.get(Handle.of(Plums.class, objects.getFirst())));
        assertEquals(new Quinces(333), scope.get(Handle.of(Quinces.class, objects.getLast())));
        for (Ref undeclared : objects.subList(1, 3)) {
            for (Class<?> type : List.of(Plums.class, Apples.class, Pears.class, Quinces.class)) {
                var wrong = assertThrows(WrongTypeException.class, () -> scope.get(Handle.of(type, undeclared)));
                assertTrue(String.valueOf(wrong.getMessage()).contains("whose declaration was lost"));
            }
            assertThrows(
                    WrongTypeException.class,
                    () -> scope.set(Handle.of(Pears.class, undeclared), Field.of(Pears::count), 0L));
        }
        assertEquals(111, scope.raw().getLong(objects.get(1), 0));
    }

    @Test
    void norOfAMessageThatIsWaitingWhenTheWholeRegistryIsLost() throws InterruptedException {
        Driftwood before = cluster.connect();
        Schema.declare(before, Plums.class, Quinces.class);
        TypedScope sender = Schema.declare(before, Apples.class).scope();
        Ref channel = sender.raw().openChannel(healthy, 4);
        sender.send(channel, new Apples(111));
        byte[] ticket = sender.raw().issueTicket(channel, LIFE);
        cluster.loseAllOf(cluster.rootShard);

        Schema schema = Schema.declare(cluster.connect(), Pears.class);
        Scope scope = schema.scope().raw();
        int apples =
                scope.receive(scope.redeem(ticket), LIFE).orElseThrow().view().type();
        int pears = scope.read(scope.allocate(schema.encode(new Pears(0)))).type();
        assertTrue(pears > apples, pears + " after " + apples);
    }

    @Test
    void aFieldThatWasLostIsNotTakenForAnother() {
        Schema.declare(cluster.connect(), Parcel.class);
        cluster.lose(cluster.rootShard, () -> declareAndMake(new WeighedParcel(7, 24)));

        Driftwood later = cluster.connect();
        Schema.declare(later, Parcel.class, Pears.class);
        assertThrows(DeclarationException.class, () -> Schema.declare(later, PricedParcel.class));
        assertThrows(DeclarationException.class, () -> Schema.declareAfterRecovery(later, 2, PricedParcel.class));
        Schema.declareAfterRecovery(later, 1, WeighedParcel.class);
        TypedScope scope = Schema.declare(later, WholeParcel.class).scope();
        assertEquals(
                new WholeParcel(7, 24, 0),
                scope.get(Handle.of(WholeParcel.class, scope.raw().redeem(tickets.getFirst()))));
    }

    /** A cluster of the release could come to have such a registry, and keeps it when it is converted. */
    @Test
    void aNewObjectCanBeSetInItsTransactionThoughItsTypeHasTwoNumbers() {
        Driftwood heap = cluster.connect();
        Schema.declare(heap, Plums.class);
        Scope raw = heap.scope();
        View types = raw.read(requireNonNull(raw.getRoot(Roots.TYPES)));
        Draft twice = Draft.of(types.type()).bytes(types.getBytes(0), types.getBytes(0));
        assertTrue(raw.compareAndSetTypes(types.ref(), raw.allocate(Place.onShard(cluster.rootShard), twice)));

        TypedScope scope = Schema.declare(heap, Plums.class).scope();
        Handle<Plums> made = scope.transact(tx -> {
            Handle<Plums> plums = tx.create(new Plums(1));
            tx.set(plums, Field.of(Plums::count), 2L);
            return plums;
        });
        assertEquals(new Plums(2), scope.get(made));
    }

    @Test
    void norIsAConstant() {
        Schema.declare(cluster.connect(), Leg.class);
        cluster.lose(cluster.rootShard, () -> declareAndMake(new LegWithRail(ModeWithRail.RAIL)));

        TypedScope scope = Schema.declare(cluster.connect(), LegWithAir.class).scope();
        Ref leg = scope.raw().redeem(tickets.getFirst());
        assertThrows(WrongTypeException.class, () -> scope.get(Handle.of(LegWithAir.class, leg)));
    }

    /** It is stored inside an object whose own declaration is whole, and has no type number to skip. */
    @Test
    void norIsARecordOfASealedInterface() {
        var bill = new BillByWeight(new ChargeByWeight.Fee(24));
        Schema.declare(cluster.connect(), Bill.class);
        cluster.lose(cluster.rootShard, () -> declareAndMake(bill));

        Driftwood later = cluster.connect();
        Schema.declare(later, Bill.class);
        assertThrows(DeclarationException.class, () -> Schema.declare(later, BillInCents.class));
        TypedScope scope =
                Schema.declareAfterRecovery(later, 1, BillByWeight.class).scope();
        assertEquals(bill, scope.get(Handle.of(BillByWeight.class, scope.raw().redeem(tickets.getFirst()))));
        assertThrows(DeclarationException.class, () -> Schema.declare(later, BillInCents.class));
    }

    @Test
    void aLossOnAnotherShardLeavesTheTypesAlone() {
        Schema.declare(cluster.connect(), Parcel.class);
        cluster.loseAllOf(cluster.otherShard);

        TypedScope scope =
                Schema.declare(cluster.connect(), WeighedParcel.class).scope();
        var parcel = new WeighedParcel(7, 24);
        assertEquals(parcel, scope.get(scope.allocate(WeighedParcel.class, parcel)));
    }
}
