package io.driftwood.embedded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Roots;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.typed.Codec;
import io.driftwood.client.typed.Codecs;
import io.driftwood.client.typed.Declaration;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code declare} accepts can be stored, and changed later. What could not be is refused, and leaves nothing in the heap. */
@WithDriftwood
class DeclaredTypesWorkTest {
    sealed interface Reason {}

    enum Weather implements Reason {
        FOG
    }

    record Delay(Reason reason) {}

    sealed interface Event {
        record Arrival() implements Event {}

        sealed interface Outer extends Event {}

        enum Signal implements Outer {
            STOP {}
        }
    }

    record Diary(Map<String, List<Event>> events) {}

    record Pointer(Handle<Event> event) {}

    record Forecast(List<Handle<Weather>> days) {}

    static final class HandleCodec implements Codec<Handle<Object>> {
        @Override
        public byte[] encode(Handle<Object> value) {
            return new byte[0];
        }

        @Override
        public Handle<Object> decode(byte[] bytes) {
            throw new UnsupportedOperationException();
        }
    }

    @Codecs(HandleCodec.class)
    record Hidden(Handle<Object> target) {}

    @ParameterizedTest
    @ValueSource(classes = {Reason.class, Delay.class, Diary.class, Pointer.class, Forecast.class, Hidden.class})
    void aTypeWithAValueThatCouldNotBeStoredIsRefusedAtOnce(Class<?> type, Driftwood heap) {
        var before = Declaration.inHeap(heap.scope());
        assertThrows(DeclarationException.class, () -> Schema.declare(heap, type));
        assertEquals(before, Declaration.inHeap(heap.scope()));
    }

    @HeapName("Cause")
    sealed interface Cause {
        @HeapName("Other")
        record Other(String text) implements Cause {}
    }

    @HeapName("Cause")
    sealed interface MendedCause {
        @HeapName("Other")
        record Other(String text) implements MendedCause {}

        @HeapName("ByTide")
        record ByTide(Tide tide) implements MendedCause {}
    }

    @HeapName("Cause")
    sealed interface ShrunkCause {
        @HeapName("ByStrike")
        record ByStrike() implements ShrunkCause {}
    }

    @HeapName("Tide")
    enum Tide {
        EBB
    }

    @HeapName("Wait")
    record Wait(Cause cause) {}

    @HeapName("Wait")
    record MendedWait(MendedCause cause) {}

    /** These are the lines of a release that accepted an enum there, and one whose constant has a body. */
    @Test
    void aSealedInterfaceThatWasDeclaredWithAnEnumOpensWithoutIt() {
        try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
            Driftwood heap = cluster.connect();
            Wait stored = new Wait(new Cause.Other("a strike"));
            Handle<Wait> made = Schema.declare(heap, Wait.class).scope().allocate(Wait.class, stored);
            Scope raw = heap.scope();
            View types = raw.read(requireNonNull(raw.getRoot(Roots.TYPES)));
            assertEquals("enum Cause;1;Other", types.getString(2));
            Draft old = Draft.of(types.type())
                    .bytes(
                            types.getBytes(0),
                            types.getBytes(1),
                            "enum Cause;3;Tide;Other;com.example.Signal$1".getBytes(UTF_8),
                            "enum Tide;1;EBB".getBytes(UTF_8));
            assertTrue(raw.compareAndSetTypes(types.ref(), raw.allocate(Place.onShard(heap.rootShard()), old)));

            TypedScope mended = Schema.declare(heap, MendedWait.class).scope();
            assertEquals(
                    new MendedWait(new MendedCause.Other("a strike")),
                    mended.get(Handle.of(MendedWait.class, made.ref())));
            MendedWait byTide = new MendedWait(new MendedCause.ByTide(Tide.EBB));
            assertEquals(byTide, mended.get(mended.allocate(MendedWait.class, byTide)));
            assertEquals(stored, Schema.declare(heap, Wait.class).scope().get(made));
            assertThrows(DeclarationException.class, () -> Schema.declare(heap, ShrunkCause.class));
        }
    }

    @HeapName("Gep\u00e4ck")
    record Luggage(@HeapName("gr\u00f6\u00dfe") long size) {}

    /** Otherwise a class or a component with such a name could never be renamed. */
    @Test
    void aHeapNameMayBeAnyNameThatJavaAllows(Driftwood heap) {
        TypedScope scope = Schema.declare(heap, Luggage.class).scope();
        Handle<Luggage> made = scope.allocate(Luggage.class, new Luggage(3));
        Declaration known = requireNonNull(
                Declaration.inHeap(scope.raw()).get(scope.raw().read(made.ref()).type()));
        assertEquals("Gep\u00e4ck", known.name());
        assertEquals("gr\u00f6\u00dfe", known.components().getFirst().name());
    }

    record Leg(long departs, double hours, List<String> notes) {}

    @Test
    void aFieldCanBeNamedByItsClassNameAndType(Driftwood heap) {
        TypedScope scope = Schema.declare(heap, Leg.class).scope();
        Handle<Leg> leg = scope.allocate(Leg.class, new Leg(1, 2, List.of()));
        Field<Leg, List<String>> notes = Field.of(Leg.class, "notes", List.class);
        scope.set(leg, notes, List.of("late"));
        scope.getAndAdd(leg, Field.of(Leg.class, "departs", long.class), 4);
        assertEquals(new Leg(5, 2, List.of("late")), scope.get(leg));
        assertThrows(DeclarationException.class, () -> Field.of(Leg.class, "departs", Double.class));
        assertThrows(DeclarationException.class, () -> Field.of(Leg.class, "arrives", Long.class));
    }

    /** Java infers a type that both numbers have, so these compile. */
    @Test
    void aWholeNumberIsNeverStoredAsTheBitsOfADoubleNorTheReverse(Driftwood heap) {
        TypedScope scope = Schema.declare(heap, Leg.class).scope();
        Handle<Leg> leg = scope.allocate(Leg.class, new Leg(1, 2, List.of()));
        assertThrows(BadArgumentException.class, () -> scope.set(leg, Field.of(Leg::hours), 5));
        assertThrows(BadArgumentException.class, () -> scope.update(tx -> tx.set(leg, Field.of(Leg::departs), 1.5)));
        scope.set(leg, Field.of(Leg::departs), 7);
        assertEquals(new Leg(7, 2, List.of()), scope.get(leg));
    }
}
