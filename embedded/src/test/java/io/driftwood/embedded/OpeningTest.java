package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Scope;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** A mistake in a collection's type is refused as it is opened, in words that say what to do. */
@WithDriftwood
class OpeningTest {
    sealed interface Payment {}

    @HeapName("Card")
    record Card(String number) implements Payment {}

    record Cash(long pence) implements Payment {}

    @HeapName("Card")
    record RenamedCard(String number) {}

    record Seat(int number) {}

    @Test
    void aCollectionIsNotOpenedWithAnUnrelatedType(Driftwood heap) {
        Schema schema = Schema.declare(heap, Card.class, Seat.class);
        HeapMap.open(schema, "cards", String.class, Card.class).close();
        HeapList.open(schema, "card-list", Card.class).close();
        String advice = "@HeapName(\"Card\")";
        refused(DeclarationException.class, advice, () -> HeapMap.open(schema, "cards", String.class, Seat.class));
        refused(DeclarationException.class, advice, () -> HeapList.open(schema, "card-list", Seat.class));
    }

    @Test
    void aRenamedOrWiderOrNarrowerTypeOpensIt(Driftwood heap) {
        Schema schema = Schema.declare(heap, Payment.class);
        try (TypedScope scope = schema.scope();
                var cards = HeapMap.open(schema, "grown", String.class, Card.class);
                var payments = HeapMap.open(schema, "grown", String.class, Payment.class)) {
            cards.put(scope, "ann", new Card("4242"));
            assertEquals(new Card("4242"), payments.get(scope, "ann"));
        }
        HeapMap.open(Schema.declare(heap, RenamedCard.class), "grown", String.class, RenamedCard.class)
                .close();
        for (Class<?> first : List.of(Payment.class, Object.class))
            for (Class<?> later : List.of(first, Cash.class, Payment.class, Object.class))
                HeapList.open(schema, first.getName(), later).close();
    }

    @Test
    void aTypeThatNoObjectCanHaveTakesNoName(Driftwood heap) {
        Schema schema = Schema.declare(heap);
        String advice = "Wrap it in a record";
        refused(DeclarationException.class, advice, () -> HeapMap.open(schema, "texts", String.class, String.class));
        refused(DeclarationException.class, advice, () -> HeapList.open(schema, "texts", Long.class));
        try (Scope scope = heap.scope()) {
            assertNull(scope.getRoot("texts"));
        }
    }

    @Test
    void aTypeThatOnlyAnotherSchemaDeclaresIsSaidToBeSo(Driftwood heap) {
        try (TypedScope knows = Schema.declare(heap, Seat.class).scope();
                TypedScope lacks = Schema.declare(heap, Card.class).scope()) {
            Handle<Seat> seat = knows.allocate(Seat.class, new Seat(1));
            refused(WrongTypeException.class, "which this schema does not declare", () -> lacks.get(seat));
        }
    }

    private static void refused(Class<? extends Exception> type, String words, Executable call) {
        String message = String.valueOf(assertThrows(type, call).getMessage());
        assertTrue(message.contains(words), message);
    }
}
