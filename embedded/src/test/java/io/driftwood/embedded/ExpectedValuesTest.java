package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.ExpectationException;
import io.driftwood.client.Scope;
import io.driftwood.client.typed.Codec;
import io.driftwood.client.typed.Codecs;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How {@code expect} and {@code compareAndSet} compare: what was read as a whole, and never by a record's own {@code equals}. */
@WithDriftwood
class ExpectedValuesTest {
    @HeapName("Leg")
    record OlderLeg(String to, float tonnes) {}

    @HeapName("Leg")
    record Leg(String to, double tonnes, String seal) {}

    @HeapName("Shipment")
    record OlderShipment(List<OlderLeg> legs, Set<OlderLeg> spare) {
        static final Field<OlderShipment, List<OlderLeg>> LEGS = Field.of(OlderShipment::legs);
        static final Field<OlderShipment, Set<OlderLeg>> SPARE = Field.of(OlderShipment::spare);
    }

    @HeapName("Shipment")
    record Shipment(List<Leg> legs, Set<Leg> spare) {
        static final Field<Shipment, List<Leg>> LEGS = Field.of(Shipment::legs);
        static final Field<Shipment, Set<Leg>> SPARE = Field.of(Shipment::spare);
    }

    /** It is equal by its id alone, and its constructor changes what it is given. */
    record Booking(String id, long slots, int readings) {
        Booking {
            readings++;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Booking booking && id.equals(booking.id);
        }

        @Override
        public int hashCode() {
            return id.hashCode();
        }
    }

    /** Equal sets in another order get other bytes. */
    static final class InOrder implements Codec<Set<String>> {
        @Override
        public byte[] encode(Set<String> value) {
            return String.join(",", value).getBytes(StandardCharsets.UTF_8);
        }

        @Override
        public Set<String> decode(byte[] bytes) {
            return new LinkedHashSet<>(List.of(new String(bytes, StandardCharsets.UTF_8).split(",", -1)));
        }
    }

    /** No two of its encodings are the same. */
    static final class Salted implements Codec<URI> {
        @Override
        public byte[] encode(URI value) {
            return (UUID.randomUUID() + " " + value).getBytes(StandardCharsets.UTF_8);
        }

        @Override
        public URI decode(byte[] bytes) {
            return URI.create(new String(bytes, StandardCharsets.UTF_8).split(" ", 2)[1]);
        }
    }

    @Codecs({InOrder.class, Salted.class})
    record Desk(Booking booking, Set<String> ports, URI site) {
        static final Field<Desk, URI> SITE = Field.of(Desk::site);
        static final Field<Desk, Booking> BOOKING = Field.of(Desk::booking);
        static final Field<Desk, Set<String>> PORTS = Field.of(Desk::ports);
    }

    private TypedScope older;
    private TypedScope newer;
    private Handle<Shipment> shipment;
    private Handle<OlderShipment> asOlder;
    private Handle<Desk> desk;

    @BeforeEach
    void declare(Driftwood heap) {
        Scope scope = heap.scope();
        older = Schema.declare(heap, OlderShipment.class).in(scope);
        newer = Schema.declare(heap, Shipment.class, Desk.class).in(scope);
        Leg leg = new Leg("Hull", 0.1, "first");
        shipment = newer.allocate(Shipment.class, new Shipment(List.of(leg), Set.of(leg, new Leg("Kiel", 2, ""))));
        asOlder = Handle.of(OlderShipment.class, shipment.ref());
        desk = newer.allocate(
                Desk.class,
                new Desk(new Booking("a", 5, 0), new LinkedHashSet<>(List.of("Hull", "Kiel")), URI.create("x:y")));
    }

    private static <T, V> boolean holds(TypedScope scope, Handle<T> object, Field<T, V> field, V value) {
        try {
            scope.update(tx -> tx.expect(object, field, value));
            return true;
        } catch (ExpectationException differs) {
            return false;
        }
    }

    @Test
    void whatAnOlderProgramHasReadIsComparedWithItsNewerData() {
        for (Leg changed : List.of(new Leg("Hull", 0.1, "second"), new Leg("Hull", 0.1 + 1e-12, "second"))) {
            OlderShipment seen = older.get(asOlder);
            assertTrue(holds(older, asOlder, OlderShipment.LEGS, seen.legs()));
            assertTrue(holds(older, asOlder, OlderShipment.SPARE, seen.spare()));
            newer.set(shipment, Shipment.LEGS, List.of(changed));
            newer.set(shipment, Shipment.SPARE, Set.of(changed, new Leg("Kiel", 2, "")));
            assertFalse(holds(older, asOlder, OlderShipment.LEGS, seen.legs()));
            assertFalse(holds(older, asOlder, OlderShipment.SPARE, seen.spare()));
        }
    }

    @Test
    void whatItHasConstructedIsComparedOnlyInWhatItKnows() {
        OlderLeg hull = new OlderLeg("Hull", 0.1f);
        assertTrue(holds(older, asOlder, OlderShipment.LEGS, List.of(hull)));
        assertFalse(holds(older, asOlder, OlderShipment.LEGS, List.of(new OlderLeg("Hull", 0.2f))));
        assertTrue(holds(older, asOlder, OlderShipment.SPARE, Set.of(new OlderLeg("Kiel", 2), hull)));
        assertFalse(holds(older, asOlder, OlderShipment.SPARE, Set.of(hull)));
    }

    @Test
    void aRecordsOwnEqualsIsNotAskedAndWhatWasReadMatchesItself() {
        Booking seen = newer.get(desk).booking();
        assertTrue(holds(newer, desk, Desk.BOOKING, seen));
        newer.set(desk, Desk.BOOKING, new Booking("a", 1, 0));
        assertFalse(holds(newer, desk, Desk.BOOKING, seen));
    }

    @Test
    void aCodedValueThatWasReadIsComparedByItsBytesIfThoseCanBeRepeated() {
        Desk seen = newer.get(desk);
        assertTrue(holds(newer, desk, Desk.PORTS, seen.ports()) && holds(newer, desk, Desk.SITE, seen.site()));
        newer.set(desk, Desk.PORTS, new LinkedHashSet<>(List.of("Kiel", "Hull")));
        newer.set(desk, Desk.SITE, URI.create("x:z"));
        assertFalse(holds(newer, desk, Desk.PORTS, seen.ports()) || holds(newer, desk, Desk.SITE, seen.site()));
    }

    @Test
    void aCodecMayGiveEqualValuesOtherBytes() {
        assertTrue(holds(newer, desk, Desk.PORTS, new LinkedHashSet<>(List.of("Kiel", "Hull"))));
        assertFalse(holds(newer, desk, Desk.PORTS, new LinkedHashSet<>(List.of("Kiel"))));
    }
}
