package io.driftwood.system;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Batch;
import io.driftwood.client.ChannelFullException;
import io.driftwood.client.ClosedException;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.Message;
import io.driftwood.client.NoTicketException;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Result;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.AdminCommand;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The whole public API, against three real nodes. */
class ClientTest extends SmallCluster {
    @Test
    void fieldsAndRoots() {
        try (Scope scope = heap.scope()) {
            Ref other = scope.allocate(node(0), Draft.of());
            Ref object = scope.allocate(
                    node(1), Draft.of(9).refs(other, null).longs(1).bytes(new byte[] {2}));
            assertEquals(other, scope.swapRef(object, 0, null));
            assertFalse(scope.compareAndSetRef(object, 1, other, object));
            assertNull(scope.compareAndExchangeRef(object, 1, null, object));
            assertEquals(1, scope.getAndAdd(object, 0, 4));
            assertTrue(scope.compareAndSetLong(object, 0, 5, 6));
            assertTrue(scope.compareAndSetBytes(object, 0, new byte[] {2}, new byte[] {'h', 'i'}));
            scope.grow(object, 0, 2, 0);
            View view = scope.read(object);
            assertEquals(
                    List.of(9, 6L, 0L, "hi"),
                    List.of(view.type(), view.getLong(0), view.getLong(1), view.getString(0)));
            assertEquals(object, view.getRef(1));
            assertThrows(BadArgumentException.class, () -> scope.getLong(object, 2));
            assertThrows(BadArgumentException.class, () -> scope.allocate(Place.onNode(99), Draft.of()));

            assertTrue(scope.compareAndSetRoot("fields", null, object));
            assertEquals(object, scope.getRoot("fields"));
            assertTrue(scope.listRoots("", 100).contains("fields"));
            scope.removeRoot("fields");
            assertNull(scope.getRoot("fields"));
        }
    }

    @Test
    void aBatchIsAllOrNothingAndOnOneShard() {
        try (Scope scope = heap.scope()) {
            Ref anchor = scope.allocate(node(0), Draft.of(0, 1, 1, 0));
            assertThrows(
                    ConflictException.class, scope.batch().setLong(anchor, 0, 1).expectLong(anchor, 0, 0)::commit);
            Batch batch = scope.batch().expectLong(anchor, 0, 0);
            Ref second = batch.declare();
            Ref first = batch.allocate(Draft.of().refs(second));
            batch.allocate(second, Draft.of().refs(first));
            Result<Boolean> linked = batch.compareAndSetRef(anchor, 0, null, first);
            batch.commit();
            assertTrue(linked.get());
            assertEquals(
                    first.id(),
                    walk(scope.read(anchor, ReadPath.along(0, 0, 0)), 3).id());
            Ref far = scope.allocate(node(1), Draft.of().longs(0));
            assertThrows(
                    BadArgumentException.class,
                    scope.batch().setLong(anchor, 0, 1).setLong(far, 0, 1)::commit);
        }
    }

    @Test
    void aRingAcrossNodesLivesWhileHeldAndGoesAfterwards() throws InterruptedException {
        long id;
        try (Scope outer = heap.scope()) {
            Ref start;
            try (Scope scope = heap.scope()) {
                List<Ref> ring = scope.transact(tx -> {
                    List<Ref> made = List.of(tx.declare(node(0)), tx.declare(node(1)), tx.declare(node(2)));
                    for (int i = 0; i < 3; i++)
                        tx.define(
                                made.get(i),
                                Draft.of().refs(made.get((i + 1) % 3)).longs(i));
                    return made;
                });
                start = outer.keep(ring.get(0));
                id = ring.get(2).id();
            }
            cycles(3);
            assertEquals(2, walk(outer.read(start, ReadPath.along(0, 0)), 2).getLong(0));
        }
        cycles(3);
        assertFalse(heap.automatic().exists(id));
    }

    @Test
    void anAutomaticHandleGoesWhenTheJvmDropsIt() throws InterruptedException {
        Scope automatic = heap.automatic();
        Ref holder =
                automatic.allocate(Draft.of().refs(automatic.allocate(Draft.of().longs(7))));
        long holderId = holder.id();
        Ref inner = requireNonNull(automatic.read(holder).getRef(0));
        holder = null;
        while (automatic.exists(holderId)) {
            System.gc();
            cycles(1);
        }
        cycles(3);
        assertEquals(7, automatic.getLong(inner, 0));
    }

    @Test
    void additionsSurviveRepeatedMigration() {
        try (Scope scope = heap.scope();
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Ref counter = scope.allocate(node(0), Draft.of().longs(0));
            var adders = Stream.generate(() -> CompletableFuture.runAsync(
                            () -> {
                                for (int i = 0; i < 100; i++) scope.getAndAdd(counter, 0, 1);
                            },
                            threads))
                    .limit(20)
                    .toList();
            for (int move = 1; move <= 10; move++) {
                scope.migrate(counter, node(move % 3));
                assertEquals(
                        heap.nodes().get(move % 3).id(), scope.locate(counter).node());
            }
            adders.forEach(CompletableFuture::join);
            assertEquals(2000, scope.getLong(counter, 0));
            assertEquals(
                    scope.locate(counter).shard(),
                    scope.allocate(Place.near(counter), Draft.of()).homeShard());
        }
    }

    @Test
    void pipelinedMessagesArriveOnceAndInOrder() throws InterruptedException {
        try (Scope here = heap.scope();
                Scope there = other.scope()) {
            Ref channel = here.openChannel(node(2), 10_000);
            byte[] ticket = here.issueTicket(channel, PATIENCE);
            Ref inbox = there.redeem(ticket);
            assertThrows(NoTicketException.class, () -> there.redeem(ticket));
            assertThrows(BadArgumentException.class, () -> there.read(channel));
            assertTrue(there.receive(inbox, Duration.ofMillis(20)).isEmpty());
            try (Scope brief = heap.scope()) {
                Ref parcel = brief.allocate(node(0), Draft.of().longs(42));
                IntStream.range(0, 500)
                        .mapToObj(i -> here.async()
                                .send(channel, ByteBuffer.allocate(4).putInt(i).array(), parcel))
                        .toList()
                        .forEach(CompletableFuture::join);
            }
            cycles(3);
            for (int i = 0; i < 500; i++) {
                Message message = there.receive(inbox, PATIENCE).orElseThrow();
                assertEquals(i, ByteBuffer.wrap(message.bytes()).getInt());
                if (i == 0) assertEquals(42, there.getLong(requireNonNull(message.ref(0)), 0));
            }
            assertTrue(there.receive(inbox, Duration.ZERO).isEmpty());
        }
    }

    @Test
    void aFullChannelRefusesAndThenTakesMore() throws InterruptedException {
        try (Scope scope = heap.scope();
                Scope hasty = heap.scope(Duration.ofSeconds(3))) {
            Ref channel = scope.openChannel(Place.anywhere(), 1);
            scope.send(channel, new byte[] {1});
            assertThrows(ChannelFullException.class, () -> hasty.send(channel, new byte[] {2}));
            var waiting = scope.async().send(channel, new byte[] {3});
            assertArrayEquals(
                    new byte[] {1},
                    scope.receive(channel, PATIENCE).orElseThrow().bytes());
            assertArrayEquals(
                    new byte[] {3},
                    scope.receive(channel, PATIENCE).orElseThrow().bytes());
            waiting.join();
        }
    }

    @Test
    void manyLargeReadsAtOnceAllComeBack() {
        try (Scope scope = heap.scope()) {
            byte[] payload = new byte[1 << 20];
            new Random(1).nextBytes(payload);
            Ref large = scope.allocate(Draft.of().bytes(payload));
            IntStream.range(0, 200)
                    .mapToObj(i -> scope.async()
                            .read(large)
                            .thenApply(view -> view.getBuffer(0).equals(ByteBuffer.wrap(payload))))
                    .toList()
                    .forEach(same -> assertTrue(same.join()));
            assertThrows(
                    BadArgumentException.class, () -> scope.allocate(Draft.of().bytes(new byte[3 << 20])));
        }
    }

    @Test
    void anEvictedProgramIsToldSoAndAClosedOneIsClosed() throws InterruptedException {
        Driftwood doomed = Driftwood.connect(options().neverExpire());
        Scope scope = doomed.scope();
        Ref object = scope.allocate(Draft.of());
        try (Operator operator = Operator.connect(options())) {
            operator.ask(AdminCommand.EVICT, String.valueOf(doomed.programId()));
        }
        cycles(3);
        assertFalse(heap.automatic().exists(object.id()));
        assertThrows(ExpiredException.class, () -> scope.read(object));
        doomed.close();
        assertThrows(ClosedException.class, () -> scope.read(object));
    }

    @Test
    void aBatchThatAMigrationHasSplitIsAConflictAndNotAMistake() {
        try (Scope scope = heap.scope()) {
            Ref one = scope.allocate(Place.onNode(1), Draft.of().longs(0));
            Ref beside = scope.allocate(Place.onNode(1), Draft.of().longs(0));
            Ref far = scope.allocate(Place.onNode(2), Draft.of().longs(0));
            assertThrows(BadArgumentException.class, () -> setBoth(scope, one, far));
            setBoth(scope, one, beside);
            other.automatic().migrate(other.automatic().redeem(scope.issueTicket(beside, PATIENCE)), Place.onNode(3));
            assertThrows(ConflictException.class, () -> setBoth(scope, one, beside));
        }
    }

    private static void setBoth(Scope scope, Ref one, Ref other) {
        Batch batch = scope.batch();
        batch.setLong(one, 0, 1);
        batch.setLong(other, 0, 1);
        batch.commit();
    }

    record Visit(long count) {}

    @Test
    void anExpiredProgramJoinsAgainAndOnlyItsOldHandlesAreVoid() throws InterruptedException {
        try (Driftwood service = connect();
                Driftwood strict = Driftwood.connect(options().neverRejoin());
                Operator operator = Operator.connect(options())) {
            Schema schema = Schema.declare(service, Visit.class);
            HeapMap<String, Visit> map = HeapMap.open(schema, "rejoining/map", String.class, Visit.class);
            HeapList<Visit> list = HeapList.open(schema, "rejoining/list", Visit.class);
            Semaphore rejoins = new Semaphore(0);
            service.afterEachRejoin(() -> {
                throw new IllegalStateException("one listener's failure must not silence the next");
            });
            service.afterEachRejoin(rejoins::release);
            operator.ask(AdminCommand.EVICT, String.valueOf(strict.programId()));
            for (int round = 0; round < 2; round++) {
                int program = service.programId();
                TypedScope old = schema.scope();
                map.put(old, "round " + round, new Visit(round));
                Handle<Visit> stale = old.allocate(Visit.class, new Visit(-1));
                list.add(old, stale);
                CompletableFuture<Void> timer = service.after(Duration.ofDays(1));
                operator.ask(AdminCommand.EVICT, String.valueOf(program));
                rejoins.acquire();
                assertTrue(service.programId() > program);
                assertThrows(ExpiredException.class, () -> service.await(timer));
                assertThrows(ExpiredException.class, () -> old.get(stale));
                try (TypedScope fresh = schema.scope()) {
                    assertThrows(ExpiredException.class, () -> fresh.get(stale));
                    assertThrows(ExpiredException.class, () -> map.get(old, "round 0"));
                    assertEquals(new Visit(round), map.get(fresh, "round " + round));
                    assertEquals(round + 1, list.size(fresh));
                }
            }
            cycles(2);
            assertThrows(ExpiredException.class, () -> strict.scope().getRoot("rejoining/map"));
        }
    }

    @Test
    void connectingToNothingIsRefused() {
        Options nowhere = Options.seeds("127.0.0.1:1").connectTimeout(Duration.ofMillis(300));
        assertThrows(RefusedException.class, () -> Driftwood.connect(nowhere));
    }

    private Place node(int index) {
        return Place.onNode(heap.nodes().get(index).id());
    }

    private static View walk(View from, int steps) {
        return steps == 0 ? from : walk(requireNonNull(from.follow(0)), steps - 1);
    }
}
