package io.driftwood.system.processes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.embedded.OpenBackup;
import io.driftwood.system.Commands;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each transaction counts up a cell on every shard, and adds a link with that number to a chain that goes round the shards. */
class OnlineBackupTest extends ClusterCase {
    private final AtomicLong confirmed = new AtomicLong();

    private Commands driftwood() {
        return new Commands(directory());
    }

    private void count(Driftwood heap, AtomicBoolean isOver) {
        List<Integer> shards = shardsOf(heap);
        try (Scope scope = heap.scope(PATIENCE)) {
            Ref[] cells = shards.stream()
                    .map(shard -> scope.allocate(Place.onShard(shard), Draft.of(0, 1, 1, 0)))
                    .toArray(Ref[]::new);
            scope.replaceRoot(
                    "cells",
                    scope.allocate(Place.onShard(shards.getFirst()), Draft.of().refs(cells)));
            while (!isOver.get()) {
                confirmed.set(scope.transact(tx -> {
                    View first = tx.read(cells[0]);
                    long next = first.getLong(0) + 1;
                    Place place = Place.onShard(shards.get((int) (next % shards.size())));
                    tx.setRef(
                            cells[0], 0, tx.create(place, Draft.of().longs(next).refs(first.getRef(0))));
                    for (Ref cell : cells) tx.setLong(cell, 0, next);
                    return next;
                }));
            }
        }
    }

    /** Returns how many transactions the heap has, which must all be whole. */
    private static long audit(Options options) {
        try (Driftwood heap = Driftwood.connect(options.connectTimeout(PATIENCE))) {
            long before = heap.operator().status().fullCycles();
            await("cycles", () -> {
                heap.operator().collect();
                return heap.operator().status().fullCycles() >= before + 3;
            });
            return audit(heap);
        }
    }

    private static long audit(Driftwood heap) {
        try (Scope scope = heap.scope(PATIENCE)) {
            View cells = scope.read(requireNonNull(scope.getRoot("cells")));
            View first = scope.read(requireNonNull(cells.getRef(0)));
            for (int i = 1; i < cells.refCount(); i++)
                assertEquals(first.getLong(0), scope.getLong(requireNonNull(cells.getRef(i)), 0));
            Ref link = first.getRef(0);
            for (long number = first.getLong(0); number > 0; number--) {
                View view = scope.read(requireNonNull(link));
                assertEquals(number, view.getLong(0));
                link = view.getRef(0);
            }
            return first.getLong(0);
        }
    }

    @Test
    void oneThatIsTakenUnderLoadIsRestoredOnMoreNodesAndOnFewer() throws IOException {
        start(plan(4).tls(true)).awaitSettled(PATIENCE);
        var isOver = new AtomicBoolean();
        long before;
        try (Driftwood heap = Driftwood.connect(cluster().options().connectTimeout(PATIENCE))) {
            CompletableFuture<Void> load =
                    CompletableFuture.runAsync(() -> count(heap, isOver), Thread.ofPlatform()::start);
            await("transactions", () -> confirmed.get() > 100 || load.isDone());
            before = confirmed.get();
            driftwood().succeeds("backup --dir cluster --to monday", "4 shards");
            isOver.set(true);
            load.join();
        }
        for (int node = 1; node <= 4; node++) cluster().kill(node);
        driftwood().succeeds("restore --from monday", "can be restored");

        try (var nodes = new Deployment(directory(), lowestPort())) {
            String addresses =
                    IntStream.rangeClosed(1, 5).mapToObj(nodes::address).collect(Collectors.joining(","));
            driftwood().succeeds("restore --from monday --cluster five --plan plan --nodes " + addresses, "shard-4");
            for (int node = 1; node <= 5; node++)
                driftwood()
                        .succeeds("restore --from monday --plan plan --node " + nodes.address(node) + " --to "
                                + nodes.data(node));
            nodes.start("five", 1, 2, 3, 4, 5);
            nodes.awaitWell(5);
            long restored = audit(nodes.options());
            assertTrue(restored >= before && restored <= confirmed.get(), before + ", " + restored + ", " + confirmed);
            confirmed.set(restored);
            nodes.kill(1, 2, 3, 4, 5);
        }
        try (OpenBackup backup = OpenBackup.open(directory().resolve("monday"))) {
            assertEquals(confirmed.get(), audit(backup.heap()));
        }

        driftwood().succeeds("restore --from monday --cluster three --to three --local 3 --port " + lowestPort());
        closing(() -> LocalCluster.stopAll(directory().resolve("three")));
        driftwood().succeeds("cluster up --dir three --memory 1g");
        assertEquals(confirmed.get(), audit(Options.seeds("127.0.0.1:" + lowestPort())));
    }

    @Test
    void oneThatIsDamagedOrPartialIsRefusedAndLeavesNothing() throws IOException {
        start(plan(3)).awaitSettled(PATIENCE);
        driftwood().succeeds("backup --dir cluster --to monday");
        driftwood().fails("backup --dir cluster --to monday", "not empty");
        Path file = directory().resolve("monday/shard-2");
        byte[] whole = Files.readAllBytes(file);
        for (int at : new int[] {2, whole.length / 2, whole.length - 1}) {
            byte[] flipped = whole.clone();
            flipped[at] ^= 0x40;
            Files.write(file, flipped);
            assertRefused("shard-2 is damaged");
        }
        Files.write(file, Arrays.copyOf(whole, whole.length - 1));
        assertRefused("shard-2 is damaged");
        Files.delete(file);
        assertRefused("partial");
        Files.write(file, whole);
        driftwood().fails("restore --from monday --cluster new --to new --nodes a:1,b:1,a:1", "address of its own");
        driftwood().fails("restore --from monday --cluster new --to new", "--nodes");
        Files.writeString(directory().resolve("monday/manifest"), "overwritten");
        assertRefused("manifest is damaged");
        Files.delete(directory().resolve("monday/manifest"));
        assertRefused("partial");
    }

    @Test
    void anOpenOneHasNoLeasesThatCouldEndWhileItIsRead() throws InterruptedException {
        start(plan(3)).awaitSettled(PATIENCE);
        try (Scope scope = connect().scope()) {
            Ref jobs = scope.openChannel(Place.anywhere(), 10);
            scope.setRoot("jobs", jobs);
            for (int i = 0; i < 10; i++) scope.send(jobs, new byte[1]);
            assertEquals(7, scope.lease(jobs, 7, Duration.ofHours(1), PATIENCE).size());
            driftwood().succeeds("backup --dir cluster --to monday");
        }
        try (OpenBackup backup = OpenBackup.open(directory().resolve("monday"));
                Scope scope = backup.heap().scope()) {
            assertEquals(10, scope.getLong(requireNonNull(scope.getRoot("jobs")), 0));
        }
    }

    record Port(String name, long berths, List<String> cranes) {}

    record Ship(String name, Handle<Port> boundFor) {}

    @Test
    void oneIsReadWithAProgramsOwnTypesAndExported() {
        start(plan(3)).awaitSettled(PATIENCE);
        var rotterdam = new Port("Rotterdam \"Maas\"", 12, List.of("north", "süd"));
        Schema live = Schema.declare(connect(), Ship.class);
        HeapMap<String, Ship> fleet = HeapMap.open(live, "fleet", String.class, Ship.class);
        try (TypedScope scope = live.scope()) {
            Handle<Port> port = scope.transact(tx -> tx.create(rotterdam));
            scope.transact(tx -> tx.create(new Port("Unreachable", 0, List.of())));
            for (int i = 0; i < 300; i++) fleet.put(scope, "ship " + i, new Ship("Larch " + i, port));
            driftwood().succeeds("backup --dir cluster --to monday");
            fleet.remove(scope, "ship 7");
        }
        try (OpenBackup backup = OpenBackup.open(directory().resolve("monday"))) {
            Schema schema = Schema.declare(backup.heap(), Ship.class);
            HeapMap<String, Ship> then = HeapMap.open(schema, "fleet", String.class, Ship.class);
            try (TypedScope scope = schema.scope()) {
                var refusal = assertThrows(BadArgumentException.class, () -> then.remove(scope, "ship 7"));
                assertTrue(String.valueOf(refusal.getMessage()).contains("can only be read"), refusal::toString);
                assertThrows(
                        BadArgumentException.class, () -> scope.update(tx -> tx.setRoot("port", tx.create(rotterdam))));
                for (int i = 0; i < 300; i++)
                    assertEquals(
                            rotterdam,
                            scope.get(
                                    requireNonNull(then.get(scope, "ship " + i)).boundFor()));
            }
        }
        String lines = driftwood()
                .succeeds(
                        "export --from monday",
                        "{\"root\":\"fleet\",",
                        "\"type\":\"" + Port.class.getName(),
                        "\"name\":\"Rotterdam \\\"Maas\\\"\"",
                        "\"berths\":12",
                        "\"cranes\":[\"north\",\"süd\"]");
        assertEquals(
                300,
                lines.lines()
                        .filter(line -> line.contains("\"type\":\"" + Ship.class.getName()))
                        .count());
        assertFalse(lines.contains("Unreachable"));
    }

    @Test
    void aTransactionReadsAListWhoseNextPageWasNeverMade() {
        start(plan(3)).awaitSettled(PATIENCE);
        HeapList.open(Schema.declare(connect(), Port.class), "ports", Port.class)
                .close();
        driftwood().succeeds("backup --dir cluster --to monday");
        try (OpenBackup backup = OpenBackup.open(directory().resolve("monday"))) {
            Schema schema = Schema.declare(backup.heap(), Port.class);
            HeapList<Port> ports = HeapList.open(schema, "ports", Port.class);
            try (TypedScope scope = schema.scope()) {
                assertEquals(List.of(), scope.transact(tx -> ports.stream(tx).toList()));
            }
        }
    }

    private void assertRefused(String why) {
        driftwood().fails("restore --from monday", why);
        driftwood().fails("restore --from monday --cluster new --to new --local 3", why);
        driftwood().fails("export --from monday", why);
        assertFalse(Files.exists(directory().resolve("new/node-1")));
    }

    record Invoice(
            Instant sent,
            List<LocalDate> due,
            Duration term,
            BigDecimal sum,
            BigInteger count,
            Character grade,
            Optional<byte[]> seal) {}

    @Test
    void exportAndGetShowEveryValueExactly() {
        start(plan(3)).awaitSettled(PATIENCE);
        try (TypedScope scope =
                Schema.declare(connect(), Invoice.class, Port.class).scope()) {
            var invoice = new Invoice(
                    Instant.EPOCH,
                    List.of(LocalDate.of(2027, 1, 9)),
                    Duration.ofHours(2),
                    new BigDecimal("100.00"),
                    BigInteger.TEN.pow(30),
                    'x',
                    Optional.of(HexFormat.of().parseHex("cafe")));
            scope.setRoot("invoice", scope.allocate(Invoice.class, invoice));
            Ref calls = scope.raw().openChannel(Place.anywhere(), 1);
            scope.raw().setRoot("calls", calls);
            scope.send(calls, new Port("Kiel", 3, List.of()));
        }
        driftwood().succeeds("backup --dir cluster --to monday");
        assertAll(
                () -> driftwood().succeeds("get --dir cluster invoice", "0xcafe", " x"),
                () -> driftwood()
                        .succeeds(
                                "export --from monday",
                                "\"sent\":\"1970-01-01T00:00:00Z\",\"due\":[\"2027-01-09\"],\"term\":\"PT2H\"",
                                "\"sum\":100.00,\"count\":1" + "0".repeat(30) + ",\"grade\":\"x\"",
                                "\"name\":\"Kiel\""));
    }

    @Immutable
    record Order(List<Integer> voyages) {}

    @Test
    void aMapOpensWithALegacyIndexThatHadNotBeenReplaced() {
        start(plan(3)).awaitSettled(PATIENCE);
        Index<Order, Integer> byVoyage = Index.ofEach("voyage", Integer.class, Order::voyages);
        Schema live = Schema.declare(connect(), Order.class);
        try (TypedScope scope = live.in(live.heap().scope(PATIENCE));
                var orders = HeapMap.open(live, "orders", Integer.class, Order.class, byVoyage.covering())) {
            orders.put(scope, 1, new Order(List.of(7)));
            // As release 0.1.0 would have declared it.
            scope.raw().setBytes(orders.ref(), 1, "voyage from ? by Integer".getBytes(UTF_8));
        }
        driftwood().succeeds("backup --dir cluster --to monday");
        try (OpenBackup backup = OpenBackup.open(directory().resolve("monday"))) {
            Schema schema = Schema.declare(backup.heap(), Order.class);
            var orders = assertDoesNotThrow(() -> HeapMap.open(schema, "orders", Integer.class, Order.class, byVoyage));
            assertEquals(1, orders.find(schema.scope(), byVoyage, 7).count());
        }
    }
}
