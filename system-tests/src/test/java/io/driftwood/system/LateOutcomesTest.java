package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.PartlyDoneException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.platform.ForwardingLink;
import io.driftwood.platform.Link;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.message.RelayMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** After "unknown", the outcome is that of the call that was made, and not of some batch inside it (R6). */
class LateOutcomesTest extends SmallCluster {
    record Item(long value) {
        static final Field<Item, Long> VALUE = Field.of(Item::value);
    }

    private final Set<Integer> deafShards = ConcurrentHashMap.newKeySet();
    private final EventLoop loop = EventLoop.forClient("late", Link.Role.PROGRAM, Credentials.NONE);
    private Driftwood late;
    private TypedScope scope;

    /** Loses the writes to some shards. Reads get through, so no write is refused. */
    private final class Lossy implements ForwardingLink {
        private final Link link;

        Lossy(Link link) {
            this.link = link;
        }

        @Override
        public boolean send(byte[] frame, int at, int length) {
            return isLost(new Reader().wrap(frame, at, length)) || link.send(frame, at, length);
        }

        /** In an envelope too, since a node that stalls for a moment is reached through a relay. */
        private boolean isLost(Reader frame) {
            MessageType type = MessageType.read(frame);
            int shard = frame.u16();
            if (type == MessageType.RELAY)
                return isLost(RelayMessage.read(frame).inner());
            return type == MessageType.WRITE && deafShards.contains(shard);
        }

        @Override
        public Link next() {
            return link;
        }
    }

    @BeforeAll
    void embed() {
        Map<String, Link> links = new HashMap<>();
        var embedded = Driftwood.embed(
                Options.seeds(cluster.seeds()).deadline(Duration.ofSeconds(4)),
                loop,
                address -> links.computeIfAbsent(address, _ -> new Lossy(loop.link(address))),
                loop::wake);
        loop.start(embedded::actor);
        late = embedded.connected().join();
        scope = Schema.declare(late, Item.class).scope();
    }

    @AfterAll
    void leave() {
        late.closeAsync().join();
        loop.close();
    }

    /** Makes the calls at once, while no write gets through. */
    private List<CompletableFuture<?>> outcomesOf(Executable... calls) {
        deafShards.addAll(List.of(1, 2, 3));
        List<CompletableFuture<OutcomeUnknownException>> thrown = new ArrayList<>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Executable call : calls)
                thrown.add(CompletableFuture.supplyAsync(
                        () -> assertThrows(OutcomeUnknownException.class, call), threads));
        }
        return thrown.stream()
                .<CompletableFuture<?>>map(each -> each.join().outcome())
                .toList();
    }

    private Handle<Item> item(long value) {
        return scope.allocate(Item.class, new Item(value));
    }

    private HeapMap<String, Item> mapWith(Handle<Item> value) {
        HeapMap<String, Item> map = HeapMap.create(Schema.declare(late, Item.class), String.class, Item.class);
        map.put(scope, "key", value);
        return map;
    }

    private static void assertRefused(CompletableFuture<?> outcome) {
        assertInstanceOf(
                RefusedException.class,
                assertThrows(CompletionException.class, outcome::join).getCause());
    }

    @Test
    void collectionsGiveTheirOwnResultsOrARefusal() {
        Handle<Item> old = item(1);
        Handle<Item> next = item(2);
        List<HeapMap<String, Item>> maps = List.of(mapWith(old), mapWith(old), mapWith(old), mapWith(old));
        HeapList<Item> list = HeapList.create(Schema.declare(late, Item.class), Item.class, 3, 2);
        list.setAll(scope, 0, List.of(old, old, old));
        List<CompletableFuture<?>> outcomes = outcomesOf(
                () -> maps.get(0).put(scope, "key", next),
                () -> maps.get(1).compareAndSet(scope, "key", old, next),
                () -> list.add(scope, next),
                () -> list.setAll(scope, 0, List.of(next, next, next)),
                () -> maps.get(2).compareAndSet(scope, "key", old, null),
                () -> maps.get(2).compareAndSet(scope, "key", old, null),
                () -> maps.get(3).remove(scope, "key"),
                () -> maps.get(3).remove(scope, "key"));
        deafShards.clear();
        assertEquals(old, outcomes.get(0).join());
        assertEquals(true, outcomes.get(1).join());
        assertEquals(3L, outcomes.get(2).join());
        assertInstanceOf(
                PartlyDoneException.class,
                assertThrows(CompletionException.class, outcomes.get(3)::join).getCause());
        assertEquals(
                List.of(next, next, old), List.of(list.handle(scope, 0), list.handle(scope, 1), list.handle(scope, 2)));
        int loser = outcomes.get(4).handle((_, failure) -> failure != null).join() ? 4 : 5;
        assertRefused(outcomes.get(loser));
        assertEquals(true, outcomes.get(9 - loser).join());
        // A removal expects nothing, so it has no race to lose.
        int second = outcomes.get(6).join() == null ? 6 : 7;
        assertNull(outcomes.get(second).join());
        assertEquals(old, outcomes.get(13 - second).join());
    }

    @Test
    void typedCallsGiveTypedResults() throws InterruptedException {
        Handle<Item> counter = item(5);
        Handle<Item> flag = item(0);
        Ref channel = scope.raw().openChannel(Place.anywhere(), 4);
        scope.send(channel, new Item(9));
        List<CompletableFuture<?>> outcomes = outcomesOf(
                () -> scope.getAndAdd(counter, Item.VALUE, 1),
                () -> scope.compareAndSet(flag, Item.VALUE, 1L, 2L),
                () -> item(7));
        // A receive is never unknown, since its message stays in the channel.
        assertThrows(RefusedException.class, () -> scope.receive(channel, Item.class, Duration.ZERO));
        deafShards.clear();
        assertEquals(5L, outcomes.get(0).join());
        assertEquals(false, outcomes.get(1).join());
        assertEquals(new Item(7), scope.get((Handle<?>) outcomes.get(2).join()));
        assertEquals(Optional.of(new Item(9)), scope.receive(channel, Item.class, PATIENCE));
    }

    /** Until its deciding write has gone, a transaction can give up. After that its outcome is that of the whole. */
    @Test
    void aTransactionIsRefusedBeforeItsDecidingWriteAndUnknownAfter() {
        // This leaves the program some blanks of shard 2. The other object is too large to be delivered, so it takes a
        // first round.
        scope.transact(tx -> tx.create(new Item(0), Place.onShard(2)));
        Draft large = Draft.of().bytes(new byte[1000]);
        List<CompletableFuture<?>> outcomes = outcomesOf(() -> {
            CompletableFuture<?> spread = scope.transactAsync(tx -> CompletableFuture.completedFuture(
                    List.of(tx.create(new Item(1), Place.onShard(2)), tx.raw().create(Place.onShard(3), large))));
            CompletableFuture<?> single = scope.transactAsync(
                    tx -> CompletableFuture.completedFuture(tx.create(new Item(3), Place.onShard(2))));
            assertRefused(spread);
            late.await(single);
        });
        deafShards.remove(1);
        late.scope(PATIENCE).allocate(Place.onShard(1), Draft.of());
        assertFalse(outcomes.getFirst().isDone());
        deafShards.clear();
        assertEquals(new Item(3), scope.get((Handle<?>) outcomes.getFirst().join()));
    }
}
