package io.driftwood.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Place;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.Codec;
import io.driftwood.client.typed.Codecs;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Retired;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What records can hold beyond numbers, strings and handles, and how they can change from one program to the next. */
class OrdinaryTypesTest extends SmallCluster {
    enum Status {
        BOOKED,
        SAILED
    }

    sealed interface Payment {}

    record Cash() implements Payment {}

    record Invoice(BigDecimal amount, LocalDate due) implements Payment {}

    record Tree(String name, List<Tree> children) {}

    static final class UriCodec implements Codec<URI> {
        @Override
        public byte[] encode(URI value) {
            return value.toString().getBytes(UTF_8);
        }

        @Override
        public URI decode(byte[] bytes) {
            return URI.create(new String(bytes, UTF_8));
        }
    }

    @Codecs(UriCodec.class)
    record Booking(
            @Nullable Status status,
            @Nullable Integer pallets,
            @Nullable String note,
            Optional<Instant> sailed,
            Map<UUID, List<Duration>> delays,
            Set<Payment> payments,
            @Nullable Tree packing,
            List<@Nullable URI> documents,
            @Nullable ZonedDateTime local,
            @Nullable LocalDateTime wall,
            @Nullable BigInteger serial,
            char grade,
            short decks,
            byte flags,
            float draught) {
        static final Field<Booking, Status> STATUS = Field.of(Booking::status);
        static final Field<Booking, String> NOTE = Field.of(Booking::note);
        static final Field<Booking, Set<Payment>> PAYMENTS = Field.of(Booking::payments);
        static final Field<Booking, Tree> PACKING = Field.of(Booking::packing);

        static final Booking EMPTY = new Booking(
                null,
                null,
                null,
                Optional.empty(),
                Map.of(),
                Set.of(),
                null,
                List.of(),
                null,
                null,
                null,
                'a',
                (short) 0,
                (byte) 0,
                0);
        static final Booking FULL = new Booking(
                Status.BOOKED,
                Integer.MIN_VALUE,
                "\uFFFD",
                Optional.of(Instant.MIN),
                Map.of(new UUID(-1, 7), List.of(Duration.ofNanos(-1), Duration.ofDays(9))),
                Set.of(new Cash(), new Invoice(new BigDecimal("-1.50E+40"), LocalDate.MAX)),
                new Tree("box", List.of(new Tree("", List.of()))),
                Arrays.asList(URI.create("urn:bill:1"), null),
                ZonedDateTime.parse("2027-10-31T01:30+01:00[Europe/London]"),
                LocalDateTime.MIN,
                BigInteger.TEN.pow(30),
                '\uFFFF',
                Short.MIN_VALUE,
                Byte.MAX_VALUE,
                0.1f);
    }

    @Test
    void everyTypeComesBackInAnotherProgram() {
        for (Booking booking : List.of(Booking.EMPTY, Booking.FULL)) {
            try (TypedScope writer = Schema.declare(heap, Booking.class).scope();
                    TypedScope reader = Schema.declare(other, Booking.class).scope()) {
                assertEquals(
                        booking,
                        reader.get(share(writer, writer.allocate(Booking.class, booking), reader, Booking.class)));
            }
        }
    }

    @Test
    void aValueCanBeSetAndComparedIfItHasOneForm() {
        try (TypedScope scope = Schema.declare(heap, Booking.class).scope()) {
            Handle<Booking> booking = scope.allocate(Booking.class, Booking.EMPTY);
            assertTrue(scope.compareAndSet(booking, Booking.STATUS, null, Status.BOOKED));
            assertFalse(scope.compareAndSet(booking, Booking.STATUS, Status.SAILED, null));
            assertFalse(scope.compareAndSet(booking, Booking.NOTE, "", "empty is not null"));
            scope.set(booking, Booking.PAYMENTS, Set.of(new Cash()));
            Booking read = scope.get(booking);
            assertEquals(
                    Arrays.asList(Status.BOOKED, null, Set.of(new Cash())),
                    Arrays.asList(read.status(), read.note(), read.payments()));
            assertSays(
                    DeclarationException.class,
                    "Booking.payments",
                    () -> scope.compareAndSet(booking, Booking.PAYMENTS, Set.of(), Set.of()));
        }
    }

    record Quay(String name) {}

    record Stop(Handle<Quay> at, Duration stay) {}

    record Voyage(List<Stop> stops, Map<String, Handle<Quay>> refuges, Optional<Handle<Quay>> home) {
        static final Field<Voyage, List<Stop>> STOPS = Field.of(Voyage::stops);
    }

    @Test
    void handlesInsideValuesKeepTheirObjectsAlive() throws InterruptedException {
        Schema schema = Schema.declare(heap, Voyage.class);
        try (TypedScope scope = schema.scope()) {
            scope.update(tx -> {
                Handle<Voyage> voyage = tx.create(new Voyage(
                        List.of(),
                        Map.of("north", tx.create(new Quay("Leith"), Place.anywhere())),
                        Optional.of(tx.create(new Quay("Hull")))));
                tx.set(voyage, Voyage.STOPS, List.of(new Stop(tx.create(new Quay("Dover")), Duration.ZERO)));
                assertEquals(
                        "Dover", tx.get(tx.get(voyage).stops().getFirst().at()).name());
                tx.setRoot("voyage", voyage);
            });
        }
        cycles(4);
        try (TypedScope scope = schema.scope()) {
            Voyage voyage = scope.get(requireNonNull(scope.getRoot("voyage", Voyage.class)));
            assertEquals(
                    List.of(new Quay("Dover"), new Quay("Leith"), new Quay("Hull")),
                    List.of(
                            scope.get(voyage.stops().getFirst().at()),
                            scope.get(requireNonNull(voyage.refuges().get("north"))),
                            scope.get(voyage.home().orElseThrow())));
        }
    }

    @HeapName("Mode")
    enum OldMode {
        SEA,
        LORRY
    }

    @HeapName("Mode")
    enum NewMode {
        AIR,
        @HeapName("LORRY")
        ROAD,
        SEA
    }

    @HeapName("Size")
    record OldSize(int length, String unit, int width) {}

    @HeapName("Size")
    @Retired(position = 2, field = "String unit")
    record NewSize(long length, int width, @Nullable Handle<Quay> measuredAt) {}

    @HeapName("Crate")
    record OldCrate(
            int weight, long barcode, String label, OldMode mode, OldSize size, List<Integer> seals, long owner) {}

    @HeapName("Crate")
    @Retired(position = 2, field = "long barcode")
    record NewCrate(
            long weight,
            @HeapName("label") String title,
            NewMode mode,
            NewSize size,
            List<Long> seals,
            long owner,
            Set<String> tags) {
        static final Field<NewCrate, Long> WEIGHT = Field.of(NewCrate::weight);
        static final Field<NewCrate, NewMode> MODE = Field.of(NewCrate::mode);
        static final Field<NewCrate, Set<String>> TAGS = Field.of(NewCrate::tags);
    }

    @Test
    void fieldsCanBeRenamedWidenedAndRetiredWhileOldProgramsRun() {
        try (TypedScope old = Schema.declare(heap, OldCrate.class).scope();
                TypedScope later = Schema.declare(other, NewCrate.class).scope()) {
            Schema.declare(heap, OldCrate.class);
            var first = old.allocate(
                    OldCrate.class, new OldCrate(5, 77, "tea", OldMode.LORRY, new OldSize(1, "m", 2), List.of(3), 8));
            Handle<NewCrate> same = share(old, first, later, NewCrate.class);
            later.set(same, NewCrate.TAGS, Set.of("dry"));
            NewCrate crate = later.get(same);
            assertEquals(
                    new NewCrate(5, "tea", NewMode.ROAD, new NewSize(1, 2, null), List.of(3L), 8, Set.of("dry")),
                    crate);

            var size = new NewSize(1, 2, later.allocate(Quay.class, new Quay("Hull")));
            var second = later.allocate(
                    NewCrate.class, new NewCrate(5, "tea", NewMode.ROAD, size, List.of(3L), 8, Set.of()));
            OldCrate seen = old.get(share(later, second, old, OldCrate.class));
            assertEquals(
                    Arrays.asList(0L, null, 2, 8L),
                    Arrays.asList(
                            seen.barcode(), seen.size().unit(), seen.size().width(), seen.owner()));

            later.set(same, NewCrate.MODE, NewMode.AIR);
            assertSays(WrongTypeException.class, "OldCrate.mode cannot be read: it holds AIR", () -> old.get(first));
            later.set(same, NewCrate.WEIGHT, 1L << 40);
            assertSays(WrongTypeException.class, "OldCrate.weight cannot be read", () -> old.get(first));
        }
    }

    @HeapName("Manifest")
    record OldManifest(long number) {}

    @HeapName("Manifest")
    record NewManifest(long number, List<String> notes) {
        static final Field<NewManifest, List<String>> NOTES = Field.of(NewManifest::notes);
    }

    @Test
    void anObjectThatIsOlderThanItsListCanBeComparedWithWhatItReadsAs() {
        try (TypedScope old = Schema.declare(heap, OldManifest.class).scope();
                TypedScope later = Schema.declare(other, NewManifest.class).scope()) {
            var manifest = share(old, old.allocate(OldManifest.class, new OldManifest(1)), later, NewManifest.class);
            assertTrue(later.compareAndSet(
                    manifest, NewManifest.NOTES, later.get(manifest).notes(), List.of("wet")));
            assertTrue(later.compareAndSet(manifest, NewManifest.NOTES, List.of("wet"), List.of()));
            assertEquals(List.of(), later.get(manifest).notes());
        }
    }

    @Test
    void aChangeThatWouldDoHarmSaysWhatToWrite() {
        @HeapName("Crane")
        record First(long reach, int lift, String name) {}
        @HeapName("Crane")
        record Narrowed(int reach, int lift, String name) {}
        @HeapName("Crane")
        record NarrowedAndLonger(int reach, int lift, String name, long age) {}
        @HeapName("Hook")
        enum Hook {
            SINGLE
        }
        @HeapName("Hook")
        enum LaterHook {
            SINGLE,
            DOUBLE
        }
        @HeapName("Crane")
        record Renamed(long radius, int lift, String name) {}
        @HeapName("Crane")
        record Dropped(long reach, String name) {}
        Schema.declare(heap, First.class, Hook.class);
        Class<DeclarationException> refusal = DeclarationException.class;
        assertSays(
                refusal,
                "'long reach' in the heap, but 'int reach' here",
                () -> Schema.declare(heap, Narrowed.class, LaterHook.class));
        assertSays(
                refusal,
                "'long reach' in the heap, but 'int reach' here",
                () -> Schema.declare(heap, NarrowedAndLonger.class));
        assertSays(refusal, "@HeapName(\"reach\")", () -> Schema.declare(heap, Renamed.class));
        assertSays(refusal, "@Retired(position = 2, field = \"int lift\")", () -> Schema.declare(heap, Dropped.class));
    }

    @Test
    void aValueThatCannotBeStoredIsNamedAndChangesNothing() {
        try (TypedScope scope = Schema.declare(heap, Booking.class).scope()) {
            Handle<Booking> booking = scope.allocate(Booking.class, Booking.FULL);
            Class<BadArgumentException> refusal = BadArgumentException.class;
            assertSays(refusal, "Booking.payments cannot be stored", () -> scope.set(booking, Booking.PAYMENTS, null));
            Tree broken = new Tree("\uD800", List.of());
            assertSays(
                    refusal,
                    "Booking.packing cannot be stored: Tree.name",
                    () -> scope.set(booking, Booking.PACKING, broken));
            assertSays(refusal, "levels", () -> scope.set(booking, Booking.PACKING, nested(33)));
            assertEquals(Booking.FULL, scope.get(booking));
            scope.set(booking, Booking.PACKING, nested(32));
            assertEquals(nested(32), scope.get(booking).packing());
        }
    }

    private static Tree nested(int depth) {
        return new Tree("level", depth == 1 ? List.of() : List.of(nested(depth - 1)));
    }

    private static <T> Handle<T> share(TypedScope from, Handle<?> object, TypedScope to, Class<T> type) {
        String name = UUID.randomUUID().toString();
        from.setRoot(name, object);
        return requireNonNull(to.getRoot(name, type));
    }

    private static void assertSays(Class<? extends Exception> type, String words, Runnable mistake) {
        String message = String.valueOf(assertThrows(type, mistake::run).getMessage());
        assertTrue(message.contains(words), message);
    }
}
