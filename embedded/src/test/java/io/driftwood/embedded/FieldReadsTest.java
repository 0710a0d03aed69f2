package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A transaction's read of one field. */
@WithDriftwood
class FieldReadsTest {
    record Quay(long number) {}

    record Ferry(
            long departs,
            int decks,
            String name,
            Handle<Quay> at,
            List<Handle<Quay>> calls,
            Map<String, Handle<Quay>> berths) {}

    private record Change<V>(Field<Ferry, V> field, V before, V after) {}

    @Test
    void itConflictsWithWritesToItsOwnFieldAndNoOthers(Driftwood heap) {
        try (TypedScope scope = Schema.declare(heap, Ferry.class).scope()) {
            var one = scope.allocate(Quay.class, new Quay(1));
            var two = scope.allocate(Quay.class, new Quay(2));
            var ferry = new Ferry(900, 3, "Ada", one, List.of(one), Map.of("home", one));
            List<Change<?>> changes = List.of(
                    new Change<>(Field.of(Ferry::departs), 900L, 930L),
                    new Change<>(Field.of(Ferry::decks), 3, 4),
                    new Change<>(Field.of(Ferry::name), "Ada", "Grace"),
                    new Change<>(Field.of(Ferry::at), one, two),
                    new Change<>(Field.of(Ferry::calls), List.of(one), List.of(two, one)),
                    new Change<>(Field.of(Ferry::berths), Map.of("home", one), Map.of("home", two)));
            for (Change<?> read : changes)
                for (Change<?> written : changes) race(scope, scope.allocate(Ferry.class, ferry), read, written);
            for (Change<?> own : changes) readOwnWrite(scope, scope.allocate(Ferry.class, ferry), own);

            var notAFerry = Handle.of(Ferry.class, one.ref());
            assertThrows(
                    WrongTypeException.class, () -> scope.transact(tx -> tx.get(notAFerry, Field.of(Ferry::departs))));
        }
    }

    private static <V, W> void race(TypedScope scope, Handle<Ferry> ferry, Change<V> read, Change<W> written) {
        List<V> seen = new ArrayList<>();
        scope.update(tx -> {
            seen.add(tx.get(ferry, read.field));
            if (seen.size() == 1) scope.set(ferry, written.field, written.after);
            tx.create(new Quay(3));
        });
        assertEquals(read == written ? List.of(read.before, read.after) : List.of(read.before), seen);
    }

    private static <V> void readOwnWrite(TypedScope scope, Handle<Ferry> ferry, Change<V> own) {
        assertEquals(own.after, scope.transact(tx -> {
            tx.set(ferry, own.field, own.after);
            return tx.get(ferry, own.field);
        }));
    }

    @Test
    void aWatchFollowsOneField(Driftwood heap) throws InterruptedException {
        try (Scope scope = heap.scope()) {
            Ref object = scope.allocate(Draft.of().longs(1).bytes(new byte[] {10}));
            try (var watch = heap.watch(object, (tx, own) -> tx.getLong(own, 0) + tx.getBytes(own, 0)[0])) {
                assertEquals(11, watch.next());
                scope.setLong(object, 0, 2);
                assertEquals(12, watch.next());
                scope.setBytes(object, 0, new byte[] {20});
                assertEquals(22, watch.next());
            }
        }
    }

    @Test
    void aFieldThatTheObjectLacksIsAnErrorUntilItIsGrown(Driftwood heap) {
        try (Scope scope = heap.scope()) {
            Ref object = scope.allocate(Draft.of().longs(7));
            for (int field : new int[] {-1, 1, Integer.MAX_VALUE}) {
                assertThrows(BadArgumentException.class, () -> scope.transact(tx -> tx.getLong(object, field)));
                assertThrows(BadArgumentException.class, () -> scope.transact(tx -> tx.getBytes(object, field)));
                assertThrows(BadArgumentException.class, () -> scope.transact(tx -> tx.getRef(object, field) == null));
            }
            assertEquals(List.of(7L, 0L), scope.transact(tx -> {
                tx.grow(object, 0, 2, 0);
                return List.of(tx.getLong(object, 0), tx.getLong(object, 1));
            }));
        }
    }
}
