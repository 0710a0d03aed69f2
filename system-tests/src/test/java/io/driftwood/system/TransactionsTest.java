package io.driftwood.system;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.ClosedException;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TransactionsTest extends SmallCluster {
    record Account(long cents, @Nullable Handle<Link> ring, byte[] notes) {
        static final Field<Account, Long> CENTS = Field.of(Account::cents);
        static final Field<Account, Handle<Link>> RING = Field.of(Account::ring);
        static final Field<Account, byte[]> NOTES = Field.of(Account::notes);
    }

    @Immutable
    record Link(Handle<Link> next, Handle<Account> owner, byte[] cargo) {
        static final Field<Link, Handle<Link>> NEXT = Field.of(Link::next);
    }

    private TypedScope scope() {
        return Schema.declare(heap, Account.class).scope();
    }

    private static Place node(int index) {
        return Place.onNode(1 + index % 3);
    }

    private static List<Handle<Account>> accounts(TypedScope scope, int count) {
        return scope.transact(tx -> IntStream.range(0, count)
                .mapToObj(i -> tx.create(new Account(100, null, new byte[0]), node(i)))
                .toList());
    }

    /** Small objects are delivered by the home shard, and large ones written first. */
    @Test
    void aRingOverThreeNodesIsWholeAsSoonAsItIsPublished() {
        Fetch<Account> ring = Fetch.of(Account.RING, Fetch.of(Link.NEXT, Fetch.of(Link.NEXT, Fetch.of(Link.NEXT))));
        try (TypedScope scope = scope()) {
            Handle<Account> owner = accounts(scope, 1).getFirst();
            for (int round = 0; round < 100; round++) {
                byte[] cargo = new byte[round * 10];
                List<Handle<Link>> links = scope.transact(tx -> {
                    var made = IntStream.range(0, 3)
                            .mapToObj(i -> tx.declare(Link.class, node(i + 1)))
                            .toList();
                    for (int i = 0; i < 3; i++) tx.define(made.get(i), new Link(made.get((i + 1) % 3), owner, cargo));
                    tx.set(owner, Account.RING, made.getFirst());
                    return made;
                });
                var link = requireNonNull(scope.read(owner, ring).follow(Account.RING));
                for (int i = 0; i < 3; i++) {
                    assertEquals(links.get(i), link.handle());
                    assertEquals(1 + (i + 1) % 3, link.handle().ref().homeNode());
                    assertEquals(cargo.length, scope.get(link.handle()).cargo().length);
                    link = requireNonNull(link.follow(Link.NEXT));
                }
            }
        }
    }

    @Test
    void transfersKeepTheirSumWhileAccountsMigrate() throws Exception {
        try (TypedScope scope = scope()) {
            List<Handle<Account>> all = accounts(scope, 9);
            inParallel(10, thread -> {
                SplittableRandom random = new SplittableRandom(thread);
                for (int i = 0; i < 40; i++) {
                    int from = random.nextInt(9);
                    var pair = List.of(all.get(from), all.get((from + random.nextInt(1, 9)) % 9));
                    if (thread == 0) scope.raw().migrate(pair.getFirst().ref(), node(i));
                    else if (thread == 1 && i % 4 == 0) assertEquals(900, sum(scope, all));
                    else transfer(scope, pair);
                }
            });
            assertEquals(900, sum(scope, all));
        }
    }

    private static void transfer(TypedScope scope, List<Handle<Account>> pair) {
        scope.update(tx -> {
            List<Account> both = tx.getAll(pair);
            tx.set(pair.get(0), Account.CENTS, both.get(0).cents() - 7);
            tx.set(pair.get(1), Account.CENTS, both.get(1).cents() + 7);
        });
    }

    private static long sum(TypedScope scope, List<Handle<Account>> all) {
        return scope.transact(
                tx -> tx.getAll(all).stream().mapToLong(Account::cents).sum());
    }

    @Test
    void aTransactionSeesItsOwnChangesAndNobodyElseDoes() {
        try (TypedScope scope = scope()) {
            Handle<Account> account = accounts(scope, 1).getFirst();
            scope.update(tx -> {
                Handle<Account> second = tx.create(new Account(1, null, new byte[0]), node(1));
                Handle<Link> link = tx.declare(Link.class, Place.near(second.ref()));
                tx.define(link, new Link(link, second, new byte[0]));
                tx.set(second, Account.NOTES, new byte[3]);
                tx.set(account, Account.RING, link);
                tx.setRoot("second", second);
                var ring =
                        requireNonNull(tx.read(account, Fetch.of(Account.RING)).follow(Account.RING));
                assertEquals(3, tx.get(ring.value().owner()).notes().length);
                assertEquals(second, tx.getRoot("second", Account.class));
                assertNull(scope.get(account).ring());
            });
            Handle<Link> link = requireNonNull(scope.get(account).ring());
            assertEquals(2, link.ref().homeNode());
            assertEquals(scope.getRoot("second", Account.class), scope.get(link).owner());
        }
    }

    @Test
    void aConflictRunsTheBodyAgainUnlessOneAttemptIsAskedFor() throws Exception {
        try (TypedScope scope = scope()) {
            List<Handle<Account>> all = accounts(scope, 3);
            Ref tray = scope.raw().openChannel(node(2), 8);
            AtomicReference<Handle<Account>> lost = new AtomicReference<>();
            assertThrows(
                    ConflictException.class,
                    () -> scope.transactOnce(tx -> {
                        tx.set(all.get(0), Account.CENTS, tx.get(all.get(1)).cents() + 1);
                        lost.set(tx.create(new Account(0, null, new byte[0])));
                        tx.send(tray, new Account(-1, null, new byte[0]));
                        return scope.getAndAdd(all.get(1), Account.CENTS, 10);
                    }));
            assertEquals(100, scope.get(all.get(0)).cents());
            var closed = assertThrows(ClosedException.class, () -> scope.get(requireNonNull(lost.get())));
            assertTrue(String.valueOf(closed.getMessage()).contains("had failed"));

            AtomicInteger attempts = new AtomicInteger();
            scope.update(tx -> {
                Account source = tx.get(all.get(1));
                if (attempts.incrementAndGet() == 1) scope.getAndAdd(all.get(1), Account.CENTS, 10);
                tx.set(all.get(0), Account.CENTS, source.cents());
                tx.send(tray, source);
            });
            assertEquals(120, scope.get(all.get(0)).cents());
            assertEquals(
                    120,
                    scope.receive(tray, Account.class, Duration.ZERO)
                            .orElseThrow()
                            .cents());
            assertTrue(scope.receive(tray, Account.class, Duration.ZERO).isEmpty());
        }
    }

    /** X8. */
    @Test
    void anExceptionCountsOnlyIfTheBodySawOneInstant() {
        try (TypedScope scope = scope()) {
            List<Handle<Account>> pair = accounts(scope, 2);
            AtomicInteger attempts = new AtomicInteger();
            var thrown = assertThrows(
                    IllegalStateException.class,
                    () -> scope.update(tx -> {
                        long first = tx.get(pair.get(0)).cents();
                        if (attempts.incrementAndGet() == 1) transfer(scope, pair);
                        tx.set(pair.get(0), Account.CENTS, 0L);
                        throw new IllegalStateException(
                                "sum " + (first + tx.get(pair.get(1)).cents()));
                    }));
            assertEquals("sum 200", thrown.getMessage());
            assertEquals(200, sum(scope, pair));
        }
    }

    @Test
    void aMistakeIsNamedAndChangesNothing() {
        try (TypedScope scope = scope()) {
            List<Handle<Account>> all = accounts(scope, 6);
            Ref fixed = scope.raw().allocate(node(1), Draft.of().longs(1).immutable());
            assertRefused("immutable", () -> scope.raw().setLong(fixed, 0, 2));
            assertRefused(
                    "immutable",
                    () -> scope.update(tx -> {
                        for (var account : all) tx.set(account, Account.CENTS, 0L);
                        tx.raw().setLong(fixed, 0, 2);
                    }));
            assertRefused(
                    "bytes in a request",
                    () -> scope.update(tx -> {
                        for (var account : all) tx.set(account, Account.NOTES, new byte[2_000_000]);
                        tx.set(all.getFirst(), Account.CENTS, 0L);
                    }));
            assertRefused(
                    "never defined",
                    () -> scope.update(tx -> tx.set(all.getFirst(), Account.RING, tx.declare(Link.class))));
            Ref tray = scope.raw().openChannel(node(0), 1);
            assertRefused(
                    "not a channel",
                    () -> scope.update(tx ->
                            List.of(tray, fixed).forEach(to -> tx.raw().send(to, Draft.of()))));
            assertEquals(0, scope.raw().getLong(tray, 0));
            assertEquals(600, sum(scope, all));
            scope.raw().migrate(fixed, node(2));
            assertRefused("immutable", () -> scope.raw().setLong(fixed, 0, 2));
        }
    }

    private static void assertRefused(String why, Runnable mistake) {
        String message = String.valueOf(
                assertThrows(BadArgumentException.class, mistake::run).getMessage());
        assertTrue(message.contains(why), message);
    }
}
