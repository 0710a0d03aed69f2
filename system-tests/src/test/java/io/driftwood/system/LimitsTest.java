package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Batch;
import io.driftwood.client.ChannelFullException;
import io.driftwood.client.Draft;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Operator;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Limit;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/**
 * The limits that a program can meet on a running cluster: each is allowed in full, and one more is an error that names
 * it. The client's {@code QueueLimitsTest} and tests in {@code core} have the others.
 */
class LimitsTest extends SmallCluster {
    record Item(long value) {}

    @Test
    void theDocumentHasEveryLimitWithItsValue() throws IOException {
        String document = Files.readString(java.nio.file.Path.of("../docs/reference/limits.md"));
        for (Limit limit : Limit.values())
            assertTrue(document.contains("| " + limit.toString().replaceFirst(" ", " | ") + " |"), limit.toString());
    }

    @Test
    void objects() {
        try (Scope scope = heap.scope()) {
            Ref small = scope.allocate(Draft.of(0, 0, 0, 1));
            atLimit(Limit.OBJECT_BYTES, n -> scope.allocate(Draft.of().bytes(new byte[n - 12])));
            atLimit(Limit.OBJECT_BYTES, n -> scope.setBytes(small, 0, new byte[n - 12]));
            atLimit(Limit.REF_FIELDS, n -> scope.allocate(Draft.of(0, n, 0, 0)));
            atLimit(Limit.LONG_FIELDS, n -> scope.allocate(Draft.of(0, 0, n, 0)));
            atLimit(Limit.BYTE_FIELDS, n -> scope.allocate(Draft.of(0, 0, 0, n)));
            atLimit(Limit.BYTE_FIELDS, n -> scope.grow(scope.allocate(Draft.of()), 0, 0, n));
            atLimit(Limit.TYPE_NUMBER, n -> scope.allocate(Draft.of(n)));
        }
    }

    @Test
    void requests() {
        try (Scope scope = heap.scope()) {
            Draft draft = Draft.of().bytes(new byte[1_600_000]);
            Ref large = scope.allocate(draft);
            names(Limit.REQUEST_BYTES, () -> repeat(scope, 2, batch -> batch.allocate(draft)));
            names(Limit.RESULT_BYTES, () -> repeat(scope, 2, batch -> batch.read(large)));
            Ref other = scope.allocate(Draft.of().bytes(new byte[1_600_000], new byte[0]));
            names(Limit.REWRITTEN_BYTES, () -> repeat(scope, 4, batch -> batch.setBytes(other, 1, new byte[1])));
            atLimit(Limit.NEW_OBJECTS, n -> repeat(scope, n, batch -> batch.allocate(Draft.of())));
            atLimit(Limit.PATH_EDGES, n -> {
                ReadPath path = ReadPath.NONE;
                for (int field = 0; field < n; field++) path = path.and(field);
                scope.read(large, path);
            });
            atLimit(Limit.PATH_REPEATS, n -> scope.read(large, ReadPath.chain(0, n, ReadPath.NONE)));
            Ref[] row = new Ref[256];
            Arrays.fill(row, scope.allocate(Draft.of()));
            Arrays.fill(row, scope.allocate(Draft.of().refs(row)));
            Ref table = scope.allocate(Draft.of().refs(row));
            names(Limit.PATH_OBJECTS, () -> scope.read(table, ReadPath.each(ReadPath.each(ReadPath.NONE))));
        }
    }

    @Test
    void roots() {
        try (Scope scope = heap.scope()) {
            Ref object = scope.allocate(Draft.of());
            atLimit(Limit.ROOT_NAME_BYTES, n -> scope.getRoot("x".repeat(n)));
            atLimit(Limit.LISTED_ROOTS, n -> scope.listRoots("", n));
            int room = Limit.ROOTS.max() - scope.listRoots("", 100).size();
            inFlight(room, i -> scope.async().setRoot("root " + i, object));
            names(Limit.ROOTS, () -> scope.setRoot("one more", object));
            inFlight(room, i -> scope.async().removeRoot("root " + i));
        }
    }

    @Test
    void ticketsAndChannels() {
        try (Scope scope = heap.scope();
                Scope hasty = heap.scope(Duration.ofSeconds(4))) {
            Ref object = scope.allocate(Draft.of());
            names(Limit.TICKET_LIFE_MS, () -> scope.issueTicket(object, Duration.ofDays(365)));
            inFlight(Limit.TICKETS.max(), _ -> scope.async().issueTicket(object, Duration.ofHours(1)));
            names(Limit.TICKETS, () -> settled(() -> hasty.issueTicket(object, Duration.ofHours(1))));
            Ref channel = scope.openChannel(Place.anywhere(), 3);
            inFlight(3, _ -> scope.async().send(channel, new byte[0]));
            var full = assertThrows(ChannelFullException.class, () -> settled(() -> hasty.send(channel, new byte[0])));
            assertEquals("the channel is full, at its capacity of 3", full.getMessage());
        }
    }

    @Immutable
    record Indexed(long value) {}

    /** It adds and drops them one by one, and so never has more than one. */
    private void openWithIndexes(int count) {
        Schema schema = Schema.declare(heap, Indexed.class);
        try (HeapMap<Long, Indexed> map = HeapMap.create(schema, Long.class, Indexed.class)) {
            for (int i = 0; i < count; i++) {
                Index<Indexed, Long> index = Index.of("value", Long.class, Indexed::value);
                HeapMap.open(schema, map.ref(), Long.class, Indexed.class, index)
                        .close();
                map.dropIndex("value");
            }
        }
    }

    @Immutable
    record Tagged(List<String> tags) {}

    private void putWithIndexKeys(int count, int bytesEach) {
        Schema schema = Schema.declare(heap, Tagged.class);
        Index<Tagged, String> index = Index.ofEach("many", String.class, Tagged::tags);
        List<String> tags = IntStream.range(0, count)
                .mapToObj(i -> i + "x".repeat(bytesEach))
                .toList();
        try (TypedScope scope = schema.scope();
                HeapMap<Long, Tagged> map = HeapMap.create(schema, Long.class, Tagged.class, index)) {
            map.put(scope, 1L, new Tagged(tags));
        }
    }

    @Test
    void indexKeys() {
        atLimit(Limit.INDEX_KEYS, n -> putWithIndexKeys(n, 0));
        names(Limit.INDEX_KEY_BYTES, () -> putWithIndexKeys(600, 1000));
    }

    @Test
    void typesAndCollections() {
        try (TypedScope scope = Schema.declare(heap, Item.class).scope();
                HeapMap<String, Item> map = HeapMap.create(Schema.declare(heap), String.class, Item.class);
                HeapList<Item> full = HeapList.create(Schema.declare(heap), Item.class, Limit.LIST_PAGES.max(), 1)) {
            atLimit(Limit.MAP_KEY_BYTES, n -> map.get(scope, "x".repeat(n)));
            atLimit(Limit.MAP_INDEXES, this::openWithIndexes);
            atLimit(
                    Limit.LIST_PAGE_ELEMENTS,
                    n -> HeapList.create(Schema.declare(heap), Item.class, 0, n).close());
            atLimit(
                    Limit.LIST_PAGES,
                    n -> HeapList.create(Schema.declare(heap), Item.class, n, 1).close());
            names(Limit.LIST_PAGES, () -> full.add(scope, scope.allocate(Item.class, new Item(1))));

            // No test has thousands of classes, so it writes the heap's list of types itself.
            Scope raw = scope.raw();
            int listType = raw.read(Objects.requireNonNull(raw.getRoot("driftwood/types")))
                    .type();
            atLimit(Limit.DECLARED_TYPES, n -> {
                byte[][] lines = new byte[n - 1][];
                Arrays.setAll(lines, i -> ("Type" + i + ";0").getBytes(StandardCharsets.UTF_8));
                assertTrue(raw.compareAndSetTypes(
                        raw.getRoot("driftwood/types"),
                        raw.allocate(Draft.of(listType).bytes(lines))));
                Schema.declare(heap, Item.class);
            });
        }
    }

    @Test
    void commands() {
        atLimit(Limit.COMMAND_CHARS, n -> heap.operator().ask(AdminCommand.STATUS, "x".repeat(n)));
        try (Operator operator = Operator.connect(options())) {
            names(
                    Limit.SEARCH_CHARS,
                    () -> operator.ask(AdminCommand.REFERRERS, "x".repeat(Limit.SEARCH_CHARS.max() + 1)));
        }
    }

    private static void atLimit(Limit limit, IntConsumer call) {
        call.accept(limit.max());
        names(limit, () -> call.accept(limit.max() + 1));
    }

    private static void names(Limit limit, Executable call) {
        String message =
                String.valueOf(assertThrows(DriftwoodException.class, call).getMessage());
        assertTrue(message.contains("the limit of " + limit), message);
    }

    private static void repeat(Scope scope, int times, Consumer<Batch> operation) {
        Batch batch = scope.batch();
        for (int i = 0; i < times; i++) operation.accept(batch);
        batch.commit();
    }

    private void inFlight(int count, IntFunction<CompletableFuture<?>> call) {
        heap.await(
                CompletableFuture.allOf(IntStream.range(0, count).mapToObj(call).toArray(CompletableFuture[]::new)));
    }

    /** On a busy machine the last try may be answered after the deadline. */
    private void settled(Runnable call) {
        try {
            call.run();
        } catch (OutcomeUnknownException late) {
            heap.await(late.outcome());
        }
    }
}
