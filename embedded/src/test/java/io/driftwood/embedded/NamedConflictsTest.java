package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Batch;
import io.driftwood.client.ConflictException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A conflict says what it was on, in the program's own words. */
@WithDriftwood
class NamedConflictsTest {
    private static final String CHANGED = "something had changed since it was read: ";

    @HeapName("Ship")
    record Ship(String name, long departs, long booked) {
        static final Field<Ship, String> NAME = Field.of(Ship::name);
        static final Field<Ship, Long> DEPARTS = Field.of(Ship::departs);
        static final Field<Ship, Long> BOOKED = Field.of(Ship::booked);
    }

    record Berth(String port, int number) {}

    private final Schema schema;
    private final TypedScope scope;
    private final Handle<Ship> ship;
    private final Handle<Ship> other;

    NamedConflictsTest(Driftwood heap) {
        schema = Schema.declare(heap, Ship.class);
        scope = schema.scope();
        ship = scope.allocate(Ship.class, new Ship("Ada", 900, 0));
        other = scope.allocate(Ship.class, new Ship("Bea", 901, 0));
    }

    @AfterEach
    void close() {
        scope.close();
    }

    private ConflictException lose(Consumer<TypedTransaction> read, Runnable rival) {
        return assertThrows(
                ConflictException.class,
                () -> scope.transactOnce(tx -> {
                    read.accept(tx);
                    rival.run();
                    tx.set(other, Ship.DEPARTS, 1L);
                    return null;
                }));
    }

    @Test
    void itNamesTheObjectItsTypeAndTheFieldThatChanged() throws Exception {
        ConflictException lost = lose(tx -> tx.get(ship), () -> scope.getAndAdd(ship, Ship.BOOKED, 1));
        assertEquals(List.of(ship.ref().id(), "Ship", "booked"), List.of(lost.objectId(), lost.type(), lost.field()));

        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
            out.writeObject(lost);
        }
        Object copy = new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
        String words = CHANGED + "the field 'booked' of " + ship.ref() + " (Ship), which was read whole";
        assertEquals(List.of(words, words), List.of(lost.getMessage(), ((Exception) copy).getMessage()));
    }

    @Test
    void soItDoesOfOneFieldThatWasRead() {
        assertEquals(
                CHANGED + "the field 'name' of " + ship.ref() + " (Ship)",
                lose(tx -> tx.get(ship, Ship.NAME), () -> scope.set(ship, Ship.NAME, "Cy"))
                        .getMessage());
    }

    @Test
    void itNamesAMapsKeyWhetherTheEntryOrItsValueChanged() {
        try (HeapMap<Berth, Ship> berths = HeapMap.open(schema, "berths", Berth.class, Ship.class)) {
            Berth first = new Berth("Oslo", 1);
            Berth second = new Berth("Oslo", 2);
            berths.put(scope, first, new Ship("Di", 1, 0));
            Handle<Ship> moored = requireNonNull(berths.handle(scope, first));
            Consumer<TypedTransaction> both = tx -> berths.getAll(tx, List.of(first, second));

            String words = lose(both, () -> berths.put(scope, second, new Ship("Ed", 1, 0)))
                    .getMessage();
            assertTrue(words.startsWith(CHANGED + "the key (\"Oslo\", 2) of the map 'berths', in "), words);
            assertEquals(
                    CHANGED + "the field 'booked' of " + moored.ref()
                            + " (Ship), for the key (\"Oslo\", 1) of the map 'berths', which was read whole",
                    lose(both, () -> scope.getAndAdd(moored, Ship.BOOKED, 1)).getMessage());
        }
    }

    @Test
    void itNamesARoot() {
        ConflictException lost = lose(tx -> tx.getRoot("flagship", Ship.class), () -> scope.setRoot("flagship", ship));
        assertEquals(CHANGED + "the root 'flagship'", lost.getMessage());
        assertEquals(0, lost.objectId());
    }

    @Test
    void aBatchGoesByNumbers() {
        Ref object = scope.raw().allocate(Draft.of(7, 0, 3, 0));
        Batch batch = scope.raw().batch().expectLong(object, 0, 0).expectLong(object, 2, 5);
        assertEquals(
                CHANGED + "the field 'long 2' of " + object + " (type 7)",
                assertThrows(ConflictException.class, batch::commit).getMessage());
    }
}
