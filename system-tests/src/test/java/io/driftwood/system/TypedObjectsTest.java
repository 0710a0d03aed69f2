package io.driftwood.system;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.ConflictException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import java.util.Date;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class TypedObjectsTest extends SmallCluster {
    record Everything(
            @Nullable Handle<Everything> next,
            long big,
            String text,
            int small,
            @Nullable Ref raw,
            boolean flag,
            byte[] bytes,
            double real) {
        static final Field<Everything, Handle<Everything>> NEXT = Field.of(Everything::next);
        static final Field<Everything, Long> BIG = Field.of(Everything::big);
        static final Field<Everything, String> TEXT = Field.of(Everything::text);
        static final Field<Everything, Double> REAL = Field.of(Everything::real);

        static Everything of(@Nullable Handle<Everything> next, long big) {
            return new Everything(next, big, "Größe", -3, null, true, new byte[] {1, 2}, 0.25);
        }
    }

    @HeapName("Port")
    record FirstPort(String name, long berths) {}

    @HeapName("Port")
    record LaterPort(String name, long berths, long cranes, String country) {
        static final Field<LaterPort, Long> CRANES = Field.of(LaterPort::cranes);
    }

    @HeapName("Port")
    record RivalPort(String name, long berths, double depth) {}

    @HeapName("Port")
    record ShortPort(String name) {}

    @HeapName("Port")
    record PortWithoutBerths(String name, long cranes) {}

    sealed interface Signal {}

    record Go(Handle<Everything> with) implements Signal {}

    record Halt() implements Signal {}

    @Test
    void everyKindOfFieldComesBackInAnotherProgram() {
        try (TypedScope scope = Schema.declare(heap, Everything.class).scope()) {
            Handle<Everything> object = scope.allocate(Everything.class, Everything.of(null, Long.MIN_VALUE));
            scope.set(object, Everything.NEXT, object);
            assertFalse(scope.compareAndSet(object, Everything.TEXT, "other", "wrong"));
            assertTrue(scope.compareAndSet(object, Everything.REAL, 0.25, 0.5));
            assertEquals(Long.MIN_VALUE, scope.getAndAdd(object, Everything.BIG, 1));
            Executable stale = () -> scope.transactOnce(tx -> {
                long big = tx.get(object).big();
                scope.getAndAdd(object, Everything.BIG, 1);
                tx.set(object, Everything.TEXT, "wrong");
                return big;
            });
            assertThrows(ConflictException.class, stale);
            scope.getAndAdd(object, Everything.BIG, -1);
            scope.setRoot("everything", object);
        }
        try (TypedScope scope = Schema.declare(other, Everything.class).scope()) {
            Handle<Everything> object = requireNonNull(scope.getRoot("everything", Everything.class));
            Everything read = scope.get(object);
            assertEquals(
                    List.of(object, Long.MIN_VALUE + 1, "Größe", -3, true, 0.5),
                    List.of(
                            requireNonNull(read.next()),
                            read.big(),
                            read.text(),
                            read.small(),
                            read.flag(),
                            read.real()));
            assertArrayEquals(new byte[] {1, 2}, read.bytes());
            assertNull(read.raw());
        }
    }

    @Test
    void aLaterVersionCanAddAFieldButNotReplaceOrDropOne() {
        try (TypedScope first = Schema.declare(heap, FirstPort.class).scope();
                TypedScope later = Schema.declare(other, LaterPort.class).scope()) {
            Handle<FirstPort> old = first.allocate(FirstPort.class, new FirstPort("Hull", 4));
            first.setRoot("port", old);
            Handle<LaterPort> same = requireNonNull(later.getRoot("port", LaterPort.class));
            assertEquals(new LaterPort("Hull", 4, 0, ""), later.get(same));
            assertTrue(later.compareAndSet(same, LaterPort.CRANES, 0L, 9L));
            assertEquals(new LaterPort("Hull", 4, 9, ""), later.get(same));
            assertEquals(new FirstPort("Hull", 4), first.get(old));
        }
        Schema.declare(other, FirstPort.class);
        assertSays(
                "field 3 is 'long cranes' in the heap, but 'double depth' here",
                () -> Schema.declare(heap, RivalPort.class));
        assertSays("'long berths' is missing", () -> Schema.declare(heap, PortWithoutBerths.class));

        @HeapName("Pilot")
        record Pilot(String name) {}
        @HeapName("Pilot")
        record LaterPilot(String name, long age) {}
        Schema.declare(heap, Pilot.class);
        assertSays("'long berths' is missing", () -> Schema.declare(heap, ShortPort.class, LaterPilot.class));
    }

    @Test
    void mistakesAreExplained() {
        record Dated(Date value) {}
        record Boxed(Long value) {}
        record Undeclared() {}
        assertSays("Dated.value has the type java.util.Date", () -> Schema.declare(heap, Dated.class));
        assertSays("neither a record nor", () -> Schema.declare(heap, String.class));
        assertSays("reference to its accessor", () -> Field.of((Boxed boxed) -> boxed.value() + 1));
        try (TypedScope scope = Schema.declare(heap, Signal.class).scope()) {
            assertSays("not declared", () -> scope.allocate(Undeclared.class, new Undeclared()));
            Handle<Go> mistaken = scope.allocate(Halt.class, new Halt()).as(Go.class);
            assertThrows(WrongTypeException.class, () -> scope.get(mistaken));
        }
    }

    @Test
    void programsThatDeclareAtOnceAgree() throws Exception {
        record A(long a) {}
        record B(long b) {}
        inParallel(8, i -> {
            try (TypedScope scope = Schema.declare(i < 4 ? heap : other, i % 2 == 0 ? A.class : B.class)
                    .scope()) {
                scope.setRoot(
                        "racer-" + i,
                        i % 2 == 0 ? scope.allocate(A.class, new A(i)) : scope.allocate(B.class, new B(i)));
            }
        });
        try (TypedScope scope = Schema.declare(heap, A.class, B.class).scope()) {
            for (int i = 0; i < 8; i++) {
                assertEquals(
                        i % 2 == 0 ? new A(i) : new B(i),
                        scope.get(requireNonNull(scope.getRoot("racer-" + i, Object.class))));
            }
        }
    }

    @Test
    void aRingAcrossNodesIsBuiltFetchedAndSent() throws InterruptedException {
        try (TypedScope scope = Schema.declare(heap, Signal.class).scope()) {
            List<Integer> shards =
                    heap.nodes().stream().map(node -> node.shards().getFirst()).toList();
            List<Handle<Everything>> ring = scope.transact(tx -> {
                var made = shards.stream()
                        .map(shard -> tx.declare(Everything.class, Place.onShard(shard)))
                        .toList();
                for (int i = 0; i < 3; i++) tx.define(made.get(i), Everything.of(made.get((i + 1) % 3), i));
                return made;
            });
            scope.raw().migrate(ring.get(2).ref(), Place.onShard(shards.getFirst()));

            Snapshot<Everything> first =
                    scope.read(ring.getFirst(), Fetch.of(Everything.NEXT, Fetch.of(Everything.NEXT)));
            Snapshot<Everything> second = requireNonNull(first.follow(Everything.NEXT));
            Snapshot<Everything> third = requireNonNull(second.follow(Everything.NEXT));
            assertEquals(ring.getFirst(), third.value().next());
            assertEquals(List.of(shards.get(1), shards.getFirst()), List.of(second.shard(), third.shard()));

            Ref channel = scope.raw().openChannel(Place.anywhere(), 4);
            scope.send(channel, new Go(ring.get(1)));
            scope.send(channel, new Halt());
            assertEquals(
                    new Go(ring.get(1)),
                    scope.receive(channel, Signal.class, PATIENCE).orElseThrow());
            assertEquals(
                    new Halt(), scope.receive(channel, Signal.class, PATIENCE).orElseThrow());
        }
    }

    private static void assertSays(String words, Runnable mistake) {
        String message = String.valueOf(
                assertThrows(DeclarationException.class, mistake::run).getMessage());
        assertTrue(message.contains(words), message);
    }
}
