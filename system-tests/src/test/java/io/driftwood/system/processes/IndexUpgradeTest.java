package io.driftwood.system.processes;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalNode;
import io.driftwood.client.Driftwood;
import io.driftwood.client.View;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.convert.ReleaseJars;
import io.driftwood.embedded.OpenBackup;
import io.driftwood.system.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A lambda, an {@code ofEach} and an accessor that was stored as a lambda go through two upgrades with no stop, and are replaced while they
 * are used. The earlier nodes and client are the releases' own.
 */
@Tag("releases")
class IndexUpgradeTest extends ClusterCase {
    private static final String NAME = "indexed";

    /** The last whose indexes could have functions. */
    private static final String RELEASE = "d0293a16";

    private static final String NEXT_RELEASE = "6d3f2db9";

    private static final Index<Order, String> BY_PORT = Index.on("port", String.class, "booking.port");
    private static final Index<Order, Integer> BY_VOYAGE = Index.ofEach("voyage", Integer.class, Order::voyages);
    private static final Index<Order, String> BY_CUSTOMER = Index.of("customer", String.class, Order::customer);
    private static final Index<Order, Integer> BY_BAY = Index.of("bay", Integer.class, Order::bay);
    private static final Index<Order, String> BY_NOTE = Index.on("note", String.class, "note");

    @HeapName("Booking")
    record Booking(String port) {}

    @Immutable
    @HeapName("Order")
    record Order(Booking booking, List<Integer> voyages, String customer, int bay, Optional<String> note) {
        Order {
            customer = customer.toLowerCase(Locale.ROOT);
        }
    }

    private final Path release = ReleaseJars.build(Path.of("..").toRealPath(), RELEASE, System.out::println);
    private final Path next = ReleaseJars.build(Path.of("..").toRealPath(), NEXT_RELEASE, System.out::println);
    private final AtomicInteger steps = new AtomicInteger();
    private final AtomicBoolean isOver = new AtomicBoolean();

    IndexUpgradeTest() throws IOException {}

    @Test
    void oldAndNewProgramsWriteAndSearchThroughoutAndNoCallFails() throws IOException {
        Deployment nodes = closing(new Deployment(directory(), lowestPort()));
        var commands = new Commands(directory(), Map.of("DRIFTWOOD_SEEDS", nodes.seeds()));
        nodes.start(List.of(release.resolve("driftwood").toString(), "node"), NAME, 1, 2, 3);
        succeed(release, "init", "--cluster", NAME, "--seeds", nodes.seeds());
        Process earlier = upgradeToTheNextRelease(nodes);
        nodes.awaitWell(3);
        commands.succeeds("get orders", "Legacy indexes: port, voyage, customer, note.");

        Schema schema = Schema.declare(closing(Driftwood.connect(nodes.options().deadline(PATIENCE))), Order.class);
        var unaware = HeapMap.open(schema, "orders", Integer.class, Order.class);
        assertTrue(unaware.size(schema.scope()) > 0);
        assertThrows(DeclarationException.class, () -> unaware.put(schema.scope(), -1, order(1, 1)));

        closing(() -> isOver.set(true));
        CompletableFuture<Void> load = CompletableFuture.runAsync(() -> writeAndSearch(schema, open(schema, "orders")));
        open(schema, "orders").close();
        awaitProgress(load);
        assertEquals(
                List.of(
                        "bay from bay by Integer",
                        "port from keys:booking.port by String",
                        "voyage from keys:voyages[] by Integer",
                        "customer from keys:customer by String",
                        "note from keys:note by String"),
                indexesOf(schema, unaware));
        assertFalse(commands.succeeds("get orders").contains("Legacy"));
        HeapMap.open(schema, "orders", Integer.class, Order.class).put(schema.scope(), -1, order(1, 1));
        checkBeforeTheUpgradeIsFinished(schema, nodes);
        for (int node = 1; node <= 3; node++) {
            nodes.stop(node);
            nodes.start(LocalNode.command(), NAME, node);
            nodes.awaitLog(node, ": leads");
            nodes.awaitWell(3);
            awaitProgress(load);
        }
        end(earlier);
        commands.succeeds("finish-upgrade");
        await("the program to hear of it", () -> schema.heap().protocol() > 11);
        awaitProgress(load);
        checkAnotherIndexOfTheSameNameIsRefused(schema);
        awaitProgress(load);
        isOver.set(true);
        load.join();
    }

    /** This build can't speak to the first release. It gives a program of the next, which is still using the legacy indexes. */
    private Process upgradeToTheNextRelease(Deployment nodes) throws IOException {
        end(startEarlierProgram(release, nodes, "mistaken"));
        Process first = startEarlierProgram(release, nodes, "orders");
        String backup = directory().resolve("backup").toString();
        succeed(release, "backup", "--seeds", nodes.seeds(), "--to", backup);
        searchTheBackupByADerivedIndex();
        Process second = startEarlierProgram(next, nodes, "orders");
        restartAll(nodes, List.of(next.resolve("driftwood").toString(), "node"));
        end(first);
        succeed(next, "finish-upgrade", "--seeds", nodes.seeds());
        return second;
    }

    private void checkBeforeTheUpgradeIsFinished(Schema schema, Deployment nodes) throws IOException {
        // The earlier program restarts on what the later one has written, and takes up a map that the later one has
        // made.
        end(startEarlierProgram(next, nodes, "orders"));
        open(schema, "made later").put(schema.scope(), -1, order(1, 1));
        end(startEarlierProgram(next, nodes, "made later"));
        checkAnotherIndexOfTheSameNameIsRefused(schema);

        // A path that is not the lambda gives no wrong entry, and leaves none behind.
        Index<Order, String> wrong = Index.of("port", String.class, Order::customer);
        var mistaken =
                HeapMap.open(schema, "mistaken", Integer.class, Order.class, wrong, BY_VOYAGE, BY_CUSTOMER, BY_NOTE);
        TypedScope scope = schema.scope();
        assertEquals(0, mistaken.find(scope, wrong, "P1").count());
        assertEquals(
                mistaken.size(scope), mistaken.find(scope, wrong, Range.all()).count());
        compare(scope, mistaken, wrong, "c1", it -> it.customer.equals("c1"));
        mistaken.keys(scope).toList().forEach(key -> mistaken.remove(scope, key));
        assertEquals(0, mistaken.find(scope, wrong, Range.all()).count());
    }

    private static void checkAnotherIndexOfTheSameNameIsRefused(Schema schema) {
        for (Index<Order, ?> refused : List.<Index<Order, ?>>of(
                Index.of("port", Integer.class, Order::bay), Index.of("port", String.class, Order::customer)))
            assertThrows(
                    DeclarationException.class,
                    () -> HeapMap.open(schema, "orders", Integer.class, Order.class, refused));
    }

    private void searchTheBackupByADerivedIndex() {
        Index<Order, Integer> derived = Index.derived("derived", Integer.class, Order::bay);
        try (OpenBackup backup = OpenBackup.open(directory().resolve("backup"))) {
            Schema schema = Schema.declare(backup.heap(), Order.class);
            var orders = HeapMap.open(schema, "orders", Integer.class, Order.class, derived);
            compare(schema.scope(), orders, derived, 1, it -> it.bay == 1);
        }
    }

    private static void restartAll(Deployment nodes, List<String> launcher) throws IOException {
        for (int node = 1; node <= 3; node++) {
            nodes.stop(node);
            nodes.start(launcher, NAME, node);
            nodes.awaitLog(node, ": leads");
        }
    }

    private void succeed(Path ofRelease, String... arguments) throws IOException {
        var command = new ProcessBuilder(ofRelease.resolve("driftwood").toString());
        command.command().addAll(List.of(arguments));
        Process process = command.redirectErrorStream(true)
                .redirectOutput(errors().toFile())
                .start();
        closing(process::destroyForcibly);
        assertEquals(0, process.onExit().join().exitValue(), Files.readString(errors()));
    }

    private static HeapMap<Integer, Order> open(Schema schema, String name) {
        return HeapMap.open(schema, name, Integer.class, Order.class, BY_PORT, BY_VOYAGE, BY_CUSTOMER, BY_BAY, BY_NOTE);
    }

    private static Order order(int key, int n) {
        return new Order(new Booking("P" + n), List.of(key % 5, n, n + 1), "C" + n, key % 5, Optional.of("N" + n));
    }

    private static List<String> indexesOf(Schema schema, HeapMap<?, ?> map) {
        View header = schema.scope().raw().read(map.ref());
        return IntStream.range(1, header.refCount())
                .filter(field -> !header.isNull(field))
                .mapToObj(header::getString)
                .toList();
    }

    private void writeAndSearch(Schema schema, HeapMap<Integer, Order> orders) {
        for (Random random = new Random(2); !isOver.get(); ) {
            try (TypedScope scope = schema.scope()) {
                int key = random.nextInt(200);
                int n = random.nextInt(5);
                if (random.nextInt(5) == 0) orders.remove(scope, key);
                else orders.put(scope, key, order(key, n));
                switch (steps.incrementAndGet() % 8) {
                    case 0 -> compare(scope, orders, BY_PORT, "P" + n, it -> it.booking.port.equals("P" + n));
                    case 2 -> compare(scope, orders, BY_VOYAGE, n, it -> it.voyages.contains(n));
                    case 4 -> compare(scope, orders, BY_CUSTOMER, "c" + n, it -> it.customer.equals("c" + n));
                    case 6 -> compare(scope, orders, BY_BAY, n, it -> it.bay == n);
                    case 7 -> compare(scope, orders, BY_NOTE, "N" + n, it -> it.note.equals(Optional.of("N" + n)));
                    default -> {}
                }
            }
        }
    }

    private static <I> void compare(
            TypedScope scope, HeapMap<Integer, Order> orders, Index<Order, I> index, I key, Predicate<Order> has) {
        List<List<Integer>> both = scope.transact(tx -> Stream.of(
                        orders.stream(tx).filter(each -> has.test(each.value())), orders.find(tx, index, key))
                .map(entries -> entries.map(HeapEntry::key).sorted().toList())
                .toList());
        assertEquals(both.getFirst(), both.getLast(), index + " = " + key);
    }

    private void awaitProgress(CompletableFuture<Void> load) {
        int wanted = steps.get() + 40;
        await("the later program to go on", () -> load.isDone() || steps.get() >= wanted);
        load.getNow(null);
    }

    private Process startEarlierProgram(Path ofRelease, Deployment nodes, String map) throws IOException {
        try (Stream<Path> builds = Files.list(ofRelease.resolve(".driftwood/builds"))) {
            Path jars = builds.filter(Files::isDirectory).findFirst().orElseThrow();
            Path java = Path.of(requireNonNull(System.getProperty("java.home")), "bin", "java");
            String source = "src/test/resources/IndexedOrders.java";
            Process program = new ProcessBuilder(
                            java.toString(), "-Xmx256m", "-cp", jars + "/*", source, nodes.seeds(), map)
                    .redirectError(ProcessBuilder.Redirect.appendTo(errors().toFile()))
                    .start();
            closing(program::destroyForcibly);
            assertSays("writing", program);
            return program;
        }
    }

    private void end(Process program) throws IOException {
        program.getOutputStream().close();
        assertSays("every search equalled a scan", program);
        assertEquals(0, program.onExit().join().exitValue());
    }

    private void assertSays(String line, Process program) throws IOException {
        assertEquals(line, program.inputReader().readLine(), Files.readString(errors()));
    }

    private Path errors() {
        return directory().resolve("errors");
    }
}
