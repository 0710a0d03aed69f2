package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.FreedException;
import io.driftwood.client.Operator;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Declaration;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.Refs;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The roots' shard is forced on from a member that was behind. What programs do afterwards must be right. */
@Timeout(180)
class AfterALossTest extends LostRootsCase {
    record Booking(long id, long kilos) {}

    record Refund(long account, long cents) {}

    record Load(List<Handle<Booking>> bookings) {}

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

    @Test
    void aMoveThatWasUndoneLeavesOneObject() {
        Scope scope = running.scope();
        Ref object = scope.allocate(Place.onShard(roots.id()), Draft.of().longs(1));
        scope.setRoot("moved", object);
        int shard = healthyShard();
        lose(() -> scope.migrate(object, Place.onShard(shard)));

        assertThrows(DriftwoodException.class, () -> scope.setLong(object, 0, 100));
        assertThrows(ExpiredException.class, () -> scope.getLong(object, 0));
        assertOneObject(running);
    }

    @Test
    void aListThatWasLongerInTheLostTimeTakesNoWriteBeyondItsEnd() {
        Schema schema = Schema.declare(running, Booking.class);
        TypedScope before = schema.scope();
        HeapList<Booking> list = Stream.iterate(0, number -> number + 1)
                .map(number -> HeapList.open(schema, "list-" + number, Booking.class))
                .filter(each -> Refs.shard(each.pageNear(each.add(before, new Booking(0, 0)))
                                .id())
                        == roots.id())
                .findFirst()
                .orElseThrow();

        lose(() -> LongStream.range(1, 5).forEach(id -> list.add(before, new Booking(id, 0))));
        forceAll();

        TypedScope after = schema.scope();
        assertThrows(IndexOutOfBoundsException.class, () -> list.set(after, 3, list.handle(after, 0)));
        assertEquals(1, list.size(after));
    }

    /** Its header survives, and says that the first page is full. */
    @Test
    void aListWhoseFirstPageWentBackTakesWritesThere() {
        Schema schema = Schema.declare(running, Booking.class);
        TypedScope before = schema.scope();
        Handle<Booking> booking = before.allocate(Place.onShard(healthyShard()), Booking.class, new Booking(1, 1));
        before.setRoot("booking", booking);
        HeapList<Booking> made = Stream.generate(() -> HeapList.create(schema, Booking.class, 0, 8))
                .filter(each -> isHealthy(each.ref().homeShard()))
                .filter(each -> each.pageNear(each.add(before, booking)).homeShard() == roots.id())
                .findFirst()
                .orElseThrow();
        before.raw().setRoot("list", made.ref());

        // An append that is called off still makes the second page, which so outlasts the loss.
        assertThrows(
                CancellationException.class,
                () -> before.update(tx -> {
                    LongStream.range(1, 9).forEach(index -> made.add(tx, booking));
                    throw new CancellationException();
                }));

        lose(() -> {
            LongStream.range(1, 9).forEach(index -> made.add(before, booking));
            await(() -> before.raw().getLong(made.ref(), 2) == 1);
        });
        forceAll();

        TypedScope after = schema.scope();
        HeapList<Booking> list =
                HeapList.open(schema, requireNonNull(after.raw().getRoot("list")), Booking.class);
        assertNull(list.handle(after, 6));
        list.set(after, 6, list.handle(after, 0));
        assertEquals(new Booking(1, 1), list.get(after, 6));
    }

    private void assertOneObject(Driftwood mover) {
        Scope scope = mover.scope();
        assertEquals(1, scope.getLong(requireNonNull(scope.getRoot("moved")), 0));
        scope.setLong(requireNonNull(scope.getRoot("moved")), 0, 100);
        Scope other = cluster.connect().scope();
        assertEquals(100, other.getLong(requireNonNull(other.getRoot("moved")), 0));
    }

    /** Its write leaves before it can have asked for the new map. */
    @Test
    void theSameForAProgramThatWasPausedMeanwhile() {
        Driftwood paused =
                Driftwood.connect(cluster.options().lease(Duration.ofMinutes(5)).deadline(Duration.ofMinutes(1)));
        Scope scope = paused.scope();
        Ref object = scope.allocate(Place.onShard(roots.id()), Draft.of().longs(1));
        scope.setRoot("moved", object);
        int shard = healthyShard();
        var resumed = new CompletableFuture<Void>();
        try {
            lose(() -> {
                scope.migrate(object, Place.onShard(shard));
                var _ = paused.after(Duration.ofMillis(100)).thenRun(resumed::join);
            });
            await(() -> paused.silence().toMillis() > 3000);
            CompletableFuture<?> write = scope.async().setLong(object, 0, 100);
            resumed.complete(null);
            Throwable failure =
                    assertThrows(CompletionException.class, write::join).getCause();
            assertInstanceOf(ExpiredException.class, failure);
            assertThrows(ExpiredException.class, () -> scope.getLong(object, 0));

            assertOneObject(paused);
        } finally {
            resumed.complete(null);
            paused.close();
        }
    }

    @Test
    void anObjectWhoseCopyWasLostIsReportedFreed() {
        Scope before = running.scope();
        Ref object = before.allocate(Place.onShard(healthyShard()), Draft.of().longs(1));
        before.setRoot("moved", object);
        lose(() -> before.migrate(object, Place.onShard(roots.id())));

        Scope scope = cluster.connect().scope();
        Ref lost = requireNonNull(scope.getRoot("moved"));
        assertThrows(FreedException.class, () -> scope.getLong(lost, 0));
        assertThrows(FreedException.class, () -> scope.setLong(lost, 0, 100));
        assertThrows(FreedException.class, () -> scope.migrate(lost, Place.onShard(roots.id())));
        assertThrows(
                FreedException.class,
                () -> scope.transact(tx -> {
                    tx.setLong(lost, 0, 100);
                    return null;
                }));
    }

    /** The tree's root goes back to being its only leaf. The leaves that it had got live on, on other shards. */
    @Test
    void noPutGoesToALeafThatIsNotInTheTree() {
        Schema schema = Schema.declare(running, Booking.class);
        String name = Stream.iterate(0, i -> i + 1)
                .map(i -> "bookings-" + i)
                .filter(each -> bookings(schema, each).ref().homeShard() == roots.id())
                .findFirst()
                .orElseThrow();
        HeapMap<Long, Booking> map = bookings(schema, name);
        lose(() -> LongStream.range(0, 300).forEach(id -> map.put(schema.scope(), id, new Booking(id, 1))));
        forceAll();

        Set<Long> confirmed = new TreeSet<>();
        for (long id = 1000; id < 1050; id++) {
            if (isConfirmed(schema, map, id)) confirmed.add(id);
        }
        Schema later = Schema.declare(cluster.connect(), Booking.class);
        assertEquals(confirmed, bookings(later, name).keys(later.scope()).collect(toCollection(TreeSet::new)));
        assertEquals(50, confirmed.size());
    }

    private static boolean isConfirmed(Schema schema, HeapMap<Long, Booking> map, long id) {
        try (TypedScope scope = schema.scope()) {
            map.put(scope, id, new Booking(id, 2));
            return true;
        } catch (DriftwoodException e) {
            return false;
        }
    }

    private static HeapMap<Long, Booking> bookings(Schema schema, String name) {
        return HeapMap.open(schema, name, Long.class, Booking.class);
    }

    @Test
    void programsAgreeOnATypeThatWasLostAndDeclaredAgain() {
        Place healthy = Place.onShard(healthyShard());
        Schema[] earlier = new Schema[1];
        byte[][] ticket = new byte[1][];
        lose(() -> {
            earlier[0] = Schema.declare(running, Booking.class);
            TypedScope scope = earlier[0].scope();
            Handle<Booking> booking = scope.transact(tx -> tx.create(new Booking(1, 10), healthy));
            ticket[0] = scope.raw().issueTicket(booking.ref(), Duration.ofMinutes(5));
        });
        forceAll();
        Schema schema = Schema.declare(cluster.connect(), Booking.class);
        TypedScope fresh = schema.scope();
        TypedScope old = earlier[0].scope();

        old.setRoot("old", old.transact(tx -> tx.create(new Booking(2, 20), healthy)));
        fresh.setRoot("fresh", fresh.transact(tx -> tx.create(new Booking(3, 30), healthy)));
        assertEquals(new Booking(2, 20), fresh.get(requireNonNull(fresh.getRoot("old", Booking.class))));
        assertEquals(new Booking(3, 30), old.get(requireNonNull(old.getRoot("fresh", Booking.class))));

        Handle<Booking> first = Handle.of(Booking.class, fresh.raw().redeem(ticket[0]));
        Field<Booking, Long> kilos = Field.of(Booking::kilos);
        assertEquals(10, fresh.getAndAdd(first, kilos, 1));
        assertTrue(fresh.compareAndSetAsync(first, kilos, 11L, 12L).join());
        fresh.update(tx -> tx.set(first, kilos, 13L));
        assertEquals(new Booking(1, 13), fresh.get(first));
        HeapMap<Long, Booking> map = bookings(schema, "bookings");
        map.put(fresh, 1L, first);
        assertTrue(map.set(fresh, 1L, kilos, 14L));
        assertEquals(new Booking(1, 14), fresh.get(first));

        Handle<Booking> impostor = Handle.of(
                Booking.class, fresh.raw().allocate(healthy, Draft.of().longs(1, 2)));
        assertThrows(WrongTypeException.class, () -> fresh.set(impostor, kilos, 3L));
        assertThrows(WrongTypeException.class, () -> fresh.update(tx -> tx.set(impostor, kilos, 3L)));
    }

    /** Neither program could read what the other writes, as they would have been told had nothing been lost. */
    @Test
    void aConstantThatWasLostIsCheckedAgain() {
        Schema.declare(running, Mode.class);
        Schema[] earlier = new Schema[1];
        lose(() -> earlier[0] = Schema.declare(running, ModeWithRail.class, Booking.class));
        earlier[0].scope().close();

        assertThrows(DeclarationException.class, () -> Schema.declare(cluster.connect(), ModeWithAir.class));
    }

    @Test
    void aTypeThatWasLostKeepsItsNumber() {
        int shard = healthyShard();
        Schema[] schema = new Schema[1];
        lose(() -> schema[0] = Schema.declare(running, Booking.class));
        TypedScope refunds = Schema.declare(cluster.connect(), Refund.class).scope();
        Schema.declare(cluster.connect(), Booking.class); // Before the lost line is back, so it takes another.

        TypedScope scope = schema[0].scope();
        scope.setRoot("booking", scope.transact(tx -> tx.create(new Booking(77, 24_000), Place.onShard(shard))));
        assertThrows(
                WrongTypeException.class, () -> refunds.get(requireNonNull(refunds.getRoot("booking", Refund.class))));

        await(() -> Declaration.inHeap(schema[0].scope().raw()).size() == 3);
        TypedScope later = Schema.declare(cluster.connect(), Booking.class).scope();
        assertEquals(new Booking(77, 24_000), later.get(requireNonNull(later.getRoot("booking", Booking.class))));
    }

    @Test
    void aFieldThatWasLostIsNotTakenForAnother() {
        Driftwood writer = cluster.connect();
        Schema.declare(writer, Parcel.class);
        Place healthy = Place.onShard(healthyShard());
        byte[][] ticket = new byte[1][];
        lose(() -> {
            TypedScope scope = Schema.declare(writer, WeighedParcel.class).scope();
            Handle<WeighedParcel> parcel = scope.transact(tx -> tx.create(new WeighedParcel(7, 24), healthy));
            ticket[0] = scope.raw().issueTicket(parcel.ref(), Duration.ofMinutes(5));
        });

        Driftwood later = cluster.connect();
        Schema.declare(later, Parcel.class, Refund.class);
        assertThrows(DeclarationException.class, () -> Schema.declare(later, PricedParcel.class));
        assertThrows(DeclarationException.class, () -> Schema.declareAfterRecovery(later, 2, PricedParcel.class));

        Schema.declareAfterRecovery(later, 1, WeighedParcel.class);
        TypedScope scope = Schema.declare(later, WholeParcel.class).scope();
        assertEquals(
                new WholeParcel(7, 24, 0),
                scope.get(Handle.of(WholeParcel.class, scope.raw().redeem(ticket[0]))));
    }

    /** The program that added the field has gone, and one that never knew of it puts the line back. */
    @Test
    void aLineThatWasPutBackIsNotReadByFieldsThatItLacks() {
        Place healthy = Place.onShard(healthyShard());
        Driftwood writer = cluster.connect();
        Schema[] earlier = new Schema[1];
        byte[][] ticket = new byte[1][];
        lose(() -> {
            earlier[0] = Schema.declare(running, Parcel.class);
            ticket[0] = make(Schema.declare(writer, WeighedParcel.class), new WeighedParcel(2, 70), healthy);
        });
        forceAll();
        Driftwood later = cluster.connect();
        Schema.declare(later, Parcel.class);
        TypedScope priced = Schema.declare(later, PricedParcel.class).scope();
        earlier[0].scope().close();

        Ref object = priced.raw().redeem(ticket[0]);
        Handle<PricedParcel> parcel = Handle.of(PricedParcel.class, object);
        Field<PricedParcel, Long> cents = Field.of(PricedParcel::cents);
        assertThrows(DeclarationException.class, () -> priced.get(parcel));
        assertThrows(DeclarationException.class, () -> priced.set(parcel, cents, 5L));
        assertThrows(DeclarationException.class, () -> priced.update(tx -> tx.set(parcel, cents, 5L)));

        TypedScope weighed =
                Schema.declareAfterRecovery(later, 1, WeighedParcel.class).scope();
        assertEquals(new WeighedParcel(2, 70), weighed.get(Handle.of(WeighedParcel.class, object)));
        assertThrows(WrongTypeException.class, () -> priced.get(parcel));
    }

    @Test
    void versionsThatNeverConflictedReadEachOthersObjects() {
        Place healthy = Place.onShard(healthyShard());
        Schema[] earlier = new Schema[2];
        byte[][] ticket = new byte[1][];
        lose(() -> {
            earlier[0] = Schema.declare(running, Parcel.class);
            earlier[1] = Schema.declare(running, WeighedParcel.class);
            ticket[0] = make(earlier[1], new WeighedParcel(1, 70), healthy);
        });
        forceAll();
        TypedScope fresh =
                Schema.declare(cluster.connect(), WeighedParcel.class).scope();
        earlier[1].scope().close();
        assertEquals(new WeighedParcel(1, 70), fresh.get(redeem(fresh, WeighedParcel.class, ticket[0])));

        Handle<WeighedParcel> light = redeem(fresh, WeighedParcel.class, make(earlier[0], new Parcel(4), healthy));
        fresh.set(light, Field.of(WeighedParcel::kilos), 3L);
        assertEquals(new WeighedParcel(4, 3), fresh.get(light));

        TypedScope oldest = earlier[0].scope();
        Handle<WeighedParcel> made = fresh.allocate(healthy, WeighedParcel.class, new WeighedParcel(5, 9));
        Handle<Parcel> seen = redeem(oldest, Parcel.class, fresh.raw().issueTicket(made.ref(), Duration.ofMinutes(5)));
        oldest.set(seen, Field.of(Parcel::id), 6L);
        assertEquals(new Parcel(6), oldest.get(seen));
    }

    /** Each call is the first of its schema to meet the number, and meets it on the client's loop. */
    @Test
    void aCallWaitsToLearnOfALineThatWasPutBack() throws InterruptedException {
        Place healthy = Place.onShard(healthyShard());
        Schema[] earlier = new Schema[1];
        byte[][] tickets = new byte[2][];
        lose(() -> {
            earlier[0] = Schema.declare(running, Booking.class, Load.class);
            TypedScope scope = earlier[0].scope();
            Handle<Booking> made = scope.allocate(healthy, Booking.class, new Booking(1, 10));
            tickets[0] = scope.raw().issueTicket(made.ref(), Duration.ofMinutes(5));
            Ref channel = scope.raw().openChannel(healthy, 4);
            scope.send(channel, new Load(List.of(made)));
            tickets[1] = scope.raw().issueTicket(channel, Duration.ofMinutes(5));
        });
        forceAll();
        Driftwood later = cluster.connect();
        Scope raw = later.scope();
        List<TypedScope> each = Stream.generate(
                        () -> Schema.declare(later, Booking.class, Load.class).in(raw))
                .limit(4)
                .toList();
        earlier[0].scope().close();

        Handle<Booking> booking = Handle.of(Booking.class, raw.redeem(tickets[0]));
        Field<Booking, Long> kilos = Field.of(Booking::kilos);
        each.get(0).update(tx -> tx.set(booking, kilos, 11L));
        assertTrue(each.get(1).compareAndSetAsync(booking, kilos, 11L, 12L).join());
        assertEquals(
                new Booking(1, 12),
                each.get(2).readAsync(booking, Fetch.alone()).join().value());
        Load load = each.get(3)
                .receive(raw.redeem(tickets[1]), Load.class, Duration.ofSeconds(30))
                .orElseThrow();
        assertEquals(new Booking(1, 12), each.get(3).get(load.bookings().get(0)));
    }

    /** Returns a ticket for it. */
    private static byte[] make(Schema schema, Record value, Place place) {
        Scope scope = schema.scope().raw();
        return scope.issueTicket(scope.allocate(place, schema.encode(value)), Duration.ofMinutes(5));
    }

    private static <T> Handle<T> redeem(TypedScope scope, Class<T> type, byte[] ticket) {
        return Handle.of(type, scope.raw().redeem(ticket));
    }

    /** Nodes that the directory has not heard from may have forced the same shard, and given the next number to another type. */
    @Test
    void noTypeIsNewUntilEveryNodeHasBeenStarted() {
        Schema.declare(running, Booking.class);
        cluster.awaitCollection();
        int[] directory = cluster.status().directory().nodes();
        List<Integer> lost = IntStream.concat(Arrays.stream(roots.nodes(), 0, 2), Arrays.stream(directory))
                .filter(node -> node != roots.nodes()[2])
                .distinct()
                .limit(4)
                .boxed()
                .toList();
        lost.forEach(node -> cluster.node(node).kill());
        try (Operator operator = Operator.connect(cluster.options())) {
            await(() -> force(operator, 0));
            await(() -> cluster.status().coordinator() != 0);
            lost.subList(2, 4).forEach(node -> cluster.node(node).start());
            await(() -> force(operator, roots.id()));
        }
        await(() -> running.rootEpoch() == 1 && group(roots.id()).leader() != 0);

        Driftwood later = cluster.connect();
        Schema.declare(later, Booking.class);
        assertThrows(RefusedException.class, () -> Schema.declare(later, Refund.class));
        sayAllStarted(later);
        Schema.declare(later, Refund.class);
    }

    /** They stand for the objects of another past, which the same registry was forced into. They take every place that a skip can end at. */
    @Test
    void noTypeGetsTheNumberOfAnObjectThatIsLeft() {
        int first = numberOf(Schema.declare(running, Booking.class), new Booking(0, 0));
        Place healthy = Place.onShard(healthyShard());
        for (int type = first + 500; type < first + 800; type++) running.scope().allocate(healthy, Draft.of(type));
        lose(() -> {});
        Driftwood later = cluster.connect();
        assertEquals(first + 800, numberOf(Schema.declare(later, Refund.class), new Refund(0, 0)));
        // So may one that turns up later, on a node that was down.
        later.scope().allocate(healthy, Draft.of(first + 802).longs(111));
        Schema schema = Schema.declare(later, Parcel.class, Load.class);
        assertTrue(numberOf(schema, new Parcel(0)) != first + 802);
        assertTrue(numberOf(schema, new Load(List.of())) != first + 802);
    }

    private static int numberOf(Schema schema, Record value) {
        Scope scope = schema.heap().scope();
        Place place = Place.onShard(schema.heap().rootShard());
        return scope.read(scope.allocate(place, schema.encode(value))).type();
    }
}
