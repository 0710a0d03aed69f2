package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.Limit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a transaction's own writes cost to show, and what one that is refused leaves behind. */
@WithDriftwood
class OwnWritesTest {
    private static final int FIELDS = 100_000;

    record Hold(String owner) {}

    record Yard(Map<String, Handle<Hold>> holds) {
        static final Field<Yard, Map<String, Handle<Hold>>> HOLDS = Field.of(Yard::holds);
    }

    /** The client's loop works this out. A copy for each write would take it far past the deadline. */
    @Test
    void manyWritesToALargeObjectAreReadBackWithinTheDeadline(Driftwood heap) {
        try (Scope scope = heap.scope()) {
            Ref large = scope.allocate(Draft.of(0, 0, FIELDS, 0));
            List<View> views = scope.transact(tx -> {
                tx.setLong(large, 0, -1);
                View early = tx.read(large);
                for (int field = 0; field < FIELDS; field++) tx.setLong(large, field, field);
                return List.of(early, tx.read(large));
            });
            assertEquals(-1, views.get(0).getLong(0));
            assertEquals(FIELDS - 1, views.get(1).getLong(FIELDS - 1));
        }
    }

    @Test
    void soAreThoseToANewOne(Driftwood heap) {
        try (Scope scope = heap.scope()) {
            List<View> views = scope.transact(tx -> {
                Ref large = tx.create(Draft.of(0, 0, Limit.LONG_FIELDS.max(), 0));
                tx.setLong(large, 0, -1);
                View early = tx.read(large);
                for (int field = 0; field < Limit.LONG_FIELDS.max(); field++) tx.setLong(large, field, field);
                return List.of(early, tx.read(large));
            });
            assertEquals(-1, views.get(0).getLong(0));
            assertEquals(FIELDS, scope.getLong(views.get(1).ref(), FIELDS));
        }
    }

    /** A copy for each of them would be 16 GB. */
    @Test
    void aLargeObjectThatManyPointToIsWorkedOutOnce(Driftwood heap) {
        try (Scope scope = heap.scope()) {
            Ref large = scope.allocate(Draft.of(0, 0, FIELDS, 0));
            Ref[] many = new Ref[20_000];
            Arrays.fill(many, large);
            View list = scope.transact(tx -> {
                tx.setLong(large, 0, 7);
                return tx.read(tx.create(Draft.of().refs(many)), ReadPath.each(ReadPath.NONE));
            });
            for (View each : list.followEach())
                assertEquals(7, requireNonNull(each).getLong(0));
        }
    }

    @Test
    void moreRewritesThanACommitCouldMakeAreNotWorkedOut(Driftwood heap) {
        try (Scope scope = heap.scope()) {
            Ref large = scope.allocate(Draft.of(0, 0, FIELDS, 1));
            scope.transact(tx -> {
                tx.setBytes(large, 0, new byte[1]);
                assertEquals(1, tx.read(large).getBytes(0).length);
                return true;
            });
            assertThrows(
                    IllegalStateException.class,
                    () -> scope.transact(tx -> {
                        for (int write = 0; write < 100; write++) tx.setBytes(large, 0, new byte[1]);
                        assertThrows(BadArgumentException.class, () -> tx.read(large));
                        throw new IllegalStateException();
                    }));
        }
    }

    @Test
    void aValueWithHandlesThatMeetsALimitIsNotHalfStored(Driftwood heap) {
        try (TypedScope scope = Schema.declare(heap, Yard.class).scope()) {
            Handle<Hold> acme = scope.allocate(Hold.class, new Hold("Acme"));
            Handle<Hold> bolt = scope.allocate(Hold.class, new Hold("Bolt"));
            Handle<Yard> yard = scope.allocate(Yard.class, new Yard(Map.of("Acme", acme)));
            scope.update(tx -> {
                for (int i = 0; i < Limit.NEW_OBJECTS.max(); i++) tx.raw().create(Draft.of());
                assertThrows(BadArgumentException.class, () -> tx.set(yard, Yard.HOLDS, Map.of("Bolt", bolt)));
            });
            assertEquals(Map.of("Acme", acme), scope.get(yard).holds());
        }
    }
}
