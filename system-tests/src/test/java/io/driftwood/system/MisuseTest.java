package io.driftwood.system;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.AdminCommand;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** A program's mistakes are refused, and change nothing. */
class MisuseTest extends SmallCluster {
    private static final String SHIP = "LF-\uD83D\uDEA2";

    record Box(long count, String label, @Nullable Handle<Box> next) {
        static final Field<Box, Long> COUNT = Field.of(Box::count);
        static final Field<Box, String> LABEL = Field.of(Box::label);
    }

    record Crate(long weight, String owner, @Nullable Handle<Crate> under) {
        static final Field<Crate, Long> WEIGHT = Field.of(Crate::weight);
        static final Field<Crate, String> OWNER = Field.of(Crate::owner);
        static final Field<Crate, Handle<Crate>> UNDER = Field.of(Crate::under);
    }

    @Test
    void halfOfASurrogatePairIsRefusedWhereverAStringBecomesBytes() {
        try (TypedScope scope = Schema.declare(heap, Box.class).scope();
                HeapMap<String, Box> map = HeapMap.create(Schema.declare(heap), String.class, Box.class)) {
            Handle<Box> box = scope.allocate(Box.class, new Box(1, "LF-?", null));
            for (String half : List.of(SHIP.substring(0, 4), SHIP.substring(4), "\uDEA2\uD83D")) {
                List<Executable> calls = List.of(
                        () -> map.put(scope, half, box),
                        () -> map.get(scope, half),
                        () -> map.remove(scope, half),
                        () -> scope.setRoot(half, box),
                        () -> scope.getRoot(half, Box.class),
                        () -> scope.raw().listRoots(half, 1),
                        () -> scope.allocate(Box.class, new Box(1, half, null)),
                        () -> scope.set(box, Box.LABEL, half),
                        () -> scope.compareAndSet(box, Box.LABEL, half, "matched"),
                        () -> options().name(half),
                        () -> heap.operator().ask(AdminCommand.STATUS, half));
                for (Executable call : calls) assertThrows(BadArgumentException.class, call);
            }
            for (String whole : List.of(SHIP, "\uFFFD")) {
                map.put(scope, whole, box);
                scope.setRoot(whole, box);
                assertEquals(box, map.handle(scope, whole));
                assertTrue(scope.raw().listRoots("", 10).contains(whole));
            }
        }
    }

    @Test
    void aRootThatIsSetIsReplacedOnlyIfThatIsAskedFor() {
        try (TypedScope scope = Schema.declare(heap, Box.class).scope()) {
            Handle<Box> first = scope.allocate(Box.class, new Box(1, "", null));
            Handle<Box> second = scope.allocate(Box.class, new Box(2, "", null));
            scope.setRoot("precious", first);
            scope.setRoot("precious", first);
            assertThrows(BadArgumentException.class, () -> scope.setRoot("precious", second));
            assertThrows(
                    BadArgumentException.class,
                    () -> scope.update(tx -> tx.setRoot("precious", tx.create(new Box(3, "", null)))));
            assertEquals(first, scope.getRoot("precious", Box.class));
            scope.replaceRoot("precious", second);
            assertEquals(second, scope.getRoot("precious", Box.class));
            scope.update(tx -> {
                tx.setRoot("precious", null);
                tx.setRoot("precious", first);
            });
            assertEquals(first, scope.getRoot("precious", Box.class));
            scope.update(tx -> tx.replaceRoot("precious", second));
            assertEquals(second, scope.getRoot("precious", Box.class));
            scope.setRoot("precious", null);
        }
    }

    @Test
    void noTypedWriteTouchesAnObjectOfAnotherType() {
        try (TypedScope scope = Schema.declare(heap, Box.class, Crate.class).scope()) {
            Box value = new Box(5, "mine", null);
            Handle<Box> box = scope.allocate(Box.class, value);
            Handle<Crate> crate = box.as(Crate.class);
            List<Executable> calls = List.of(
                    () -> scope.set(crate, Crate.WEIGHT, 99L),
                    () -> scope.set(crate, Crate.OWNER, "theirs"),
                    () -> scope.set(crate, Crate.UNDER, crate),
                    () -> scope.compareAndSet(crate, Crate.WEIGHT, 5L, 99L),
                    () -> scope.getAndAdd(crate, Crate.WEIGHT, 1),
                    () -> scope.update(tx -> tx.get(crate)),
                    () -> scope.update(tx -> {
                        tx.set(box, Box.COUNT, 6L);
                        tx.set(crate, Crate.WEIGHT, 99L);
                    }));
            for (Executable call : calls) assertThrows(WrongTypeException.class, call);
            assertEquals(value, scope.get(box));
        }
    }

    @Test
    void aCollectionIsNeitherOpenedOnAnotherObjectNorWrittenAsOne() {
        try (TypedScope scope = Schema.declare(heap, Box.class).scope();
                HeapMap<String, Box> map = HeapMap.create(Schema.declare(heap), String.class, Box.class);
                HeapList<Box> list = HeapList.create(Schema.declare(heap), Box.class)) {
            Ref box = scope.allocate(Box.class, new Box(1, "", null)).ref();
            Ref bucket = requireNonNull(scope.raw().getRef(map.ref(), 0));
            Ref likeAMap =
                    scope.raw().allocate(Draft.of(scope.raw().read(map.ref()).type()));
            Ref likeAList =
                    scope.raw().allocate(Draft.of(scope.raw().read(list.ref()).type(), 0, 3, 0));
            for (Ref wrong : List.of(box, bucket, list.ref(), likeAMap))
                assertThrows(
                        WrongTypeException.class,
                        () -> HeapMap.open(Schema.declare(heap), wrong, String.class, Box.class));
            for (Ref wrong : List.of(box, bucket, map.ref(), likeAList))
                assertThrows(WrongTypeException.class, () -> HeapList.open(Schema.declare(heap), wrong, Box.class));
            assertThrows(WrongTypeException.class, () -> scope.set(Handle.of(Box.class, map.ref()), Box.COUNT, 0L));
        }
    }
}
