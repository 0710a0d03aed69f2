package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A call of several writes must not say that nothing happened once one is made. {@code LateOutcomesTest} has a late page. */
@WithDriftwood
class PartlyDoneTest {
    record Item(String name) {}

    @Test
    void setAllSaysWhetherAPageWasWritten(Driftwood heap) {
        Schema schema = Schema.declare(heap, Item.class);
        try (TypedScope scope = schema.scope();
                HeapList<Item> list = HeapList.create(schema, Item.class, 4, 2)) {
            Handle<Item> held = scope.allocate(Item.class, new Item("held"));
            Handle<Item> dropped;
            try (TypedScope brief = schema.scope()) {
                dropped = brief.allocate(Item.class, new Item("dropped"));
            }
            assertFalse(assertThrows(ClosedException.class, () -> list.setAll(scope, 0, List.of(held, dropped, held)))
                    .mayHaveTakenEffect());
            assertEquals(null, list.get(scope, 0));

            assertTrue(assertThrows(ClosedException.class, () -> list.setAll(scope, 0, List.of(held, held, dropped)))
                    .mayHaveTakenEffect());
            assertEquals(held, list.handle(scope, 0));
        }
    }
}
