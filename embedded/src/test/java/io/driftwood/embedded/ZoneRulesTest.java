package io.driftwood.embedded;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A {@code ZonedDateTime} is stored with the offset that its writer's JDK gave the zone. The reader's JDK may give another. */
@WithDriftwood
class ZoneRulesTest {
    private static final ZonedDateTime BOOKED = ZonedDateTime.parse("2020-06-10T08:30+09:00[Asia/Tokyo]");
    private static final ZonedDateTime LATER = BOOKED.plusDays(1);

    record Berth(ZonedDateTime at, List<Optional<ZonedDateTime>> tides) {
        static final Field<Berth, ZonedDateTime> AT = Field.of(Berth::at);
        static final Field<Berth, List<Optional<ZonedDateTime>>> TIDES = Field.of(Berth::tides);
    }

    @HeapName("Call")
    record Call(ZonedDateTime at) {}

    @HeapName("Call")
    record NewerCall(ZonedDateTime at, String pilot) {}

    @HeapName("Rotation")
    record Rotation(List<Call> calls) {}

    @HeapName("Rotation")
    record NewerRotation(List<NewerCall> calls) {}

    private static void replaceText(TypedScope scope, Handle<?> object, int field, String old, String text) {
        String stored = new String(scope.raw().getBytes(object.ref(), field), ISO_8859_1);
        assertTrue(stored.contains(old));
        scope.raw().setBytes(object.ref(), field, stored.replace(old, text).getBytes(ISO_8859_1));
    }

    /** The same instant, as a JDK would have written it that put the zone an hour further east. */
    private static void storeByOtherRules(TypedScope scope, Handle<?> object, int field) {
        replaceText(scope, object, field, "08:30+09:00", "09:30+10:00");
    }

    @Test
    void aCompareAndSetMatchesTheValueThatWasRead(Driftwood heap) {
        TypedScope scope = Schema.declare(heap, Berth.class).scope();
        Berth booked = new Berth(BOOKED, List.of(Optional.of(BOOKED)));
        Handle<Berth> berth = scope.allocate(Berth.class, booked);
        for (int field = 0; field < 2; field++) storeByOtherRules(scope, berth, field);

        assertEquals(booked, scope.get(berth));
        assertFalse(scope.compareAndSet(berth, Berth.AT, BOOKED.plusHours(1), LATER));
        assertFalse(scope.compareAndSet(berth, Berth.AT, BOOKED.withZoneSameInstant(ZoneId.of("Asia/Seoul")), LATER));
        assertTrue(scope.compareAndSet(berth, Berth.AT, BOOKED, LATER));
        assertTrue(scope.compareAndSetAsync(berth, Berth.TIDES, booked.tides(), List.of())
                .join());
        assertEquals(new Berth(LATER, List.of()), scope.get(berth));
    }

    @Test
    void anOlderProgramRecognisesTheElementsThatItLeavesUnchanged(Driftwood heap) {
        TypedScope older = Schema.declare(heap, Rotation.class).scope();
        TypedScope newer = Schema.declare(heap, NewerRotation.class).scope();
        Handle<NewerRotation> made =
                newer.allocate(NewerRotation.class, new NewerRotation(List.of(new NewerCall(BOOKED, "Ito"))));
        storeByOtherRules(newer, made, 0);

        older.set(
                Handle.of(Rotation.class, made.ref()),
                Field.of(Rotation::calls),
                List.of(new Call(BOOKED), new Call(LATER)));
        assertEquals(
                List.of(new NewerCall(BOOKED, "Ito"), new NewerCall(LATER, "")),
                newer.get(made).calls());
    }

    @Test
    void aZoneThatThisJdkLacksIsNamedAndNeverTakenForAnother(Driftwood heap) {
        TypedScope scope = Schema.declare(heap, Berth.class).scope();
        Handle<Berth> berth = scope.allocate(Berth.class, new Berth(BOOKED, List.of()));
        replaceText(scope, berth, 0, "Tokyo", "Tokio");

        var unreadable = assertThrows(WrongTypeException.class, () -> scope.get(berth));
        assertTrue(String.valueOf(unreadable.getMessage()).contains("Asia/Tokio"));
    }

    record Clocks(List<ZoneId> zones, List<ZonedDateTime> times) {}

    /** The instants are in a local mean time, and in both halves of an hour that London has twice. */
    @Test
    void everyZoneComesBackAsItWasStored(Driftwood heap) {
        TypedScope scope = Schema.declare(heap, Clocks.class).scope();
        List<ZoneId> zones = Stream.concat(
                        ZoneId.getAvailableZoneIds().stream(), Stream.of("Z", "UT", "GMT+01:00", "-03:30:15"))
                .map(ZoneId::of)
                .toList();
        for (String instant : List.of("1850-01-01T00:00:00Z", "2020-10-25T00:30:00Z", "2020-10-25T01:30:00Z")) {
            var clocks = new Clocks(
                    zones, zones.stream().map(Instant.parse(instant)::atZone).toList());
            assertEquals(clocks, scope.get(scope.allocate(Clocks.class, clocks)));
        }
    }
}
