package io.driftwood.embedded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Driftwood;
import io.driftwood.client.PartlyDoneException;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An index is added to a map that is in use. */
@WithDriftwood
@Timeout(120)
class AddedIndexTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Index<Crate, Integer> BY_WEIGHT = Index.of("weight", Integer.class, Crate::weight);

    @Immutable
    @HeapName("Crate")
    record Crate(int height, int weight) {}

    @Immutable
    @HeapName("Crate")
    record Box(int height, @HeapName("weight") int kilos) {}

    @Immutable
    @HeapName("Crate")
    record Rounded(int height, int weight) {
        Rounded {
            weight -= weight % 10;
        }
    }

    @Test
    void aWriterThatHasNeverHeardOfItKeepsItUpToDate(EmbeddedCluster cluster, Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (Driftwood running = cluster.connect()) {
            Schema theirs = Schema.declare(running, Box.class);
            try (var boxes = HeapMap.open(theirs, "crates", String.class, Box.class);
                    TypedScope writer = theirs.in(running.scope(PATIENCE));
                    TypedScope scope = schema.in(heap.scope(PATIENCE))) {
                for (String key : List.of("changed", "kept", "removed")) boxes.put(writer, key, new Box(9, 2));
                try (var crates = HeapMap.open(schema, "crates", String.class, Crate.class, BY_WEIGHT)) {
                    boxes.put(writer, "changed", new Box(8, 3));
                    boxes.remove(writer, "removed");
                    writer.update(tx -> boxes.put(tx, "new", new Box(10, 1)));
                    assertEquals(
                            List.of("new", "kept", "changed"),
                            crates.find(scope, BY_WEIGHT, Range.all())
                                    .map(HeapEntry::key)
                                    .toList());
                }
            }
        }
    }

    @Test
    void aRecordThatChangesItsComponentGivesNoIndexOtherKeys(Driftwood heap) {
        Schema plain = Schema.declare(heap, Crate.class);
        Schema rounding = Schema.declare(heap, Rounded.class);
        Index<Rounded, Integer> byRounded = Index.of("weight", Integer.class, Rounded::weight);
        try (TypedScope crates = plain.in(heap.scope(PATIENCE));
                TypedScope rounded = rounding.in(heap.scope(PATIENCE));
                var first = HeapMap.create(rounding, String.class, Rounded.class, byRounded);
                var firstUnaware = HeapMap.open(plain, first.ref(), String.class, Crate.class);
                var second = HeapMap.create(plain, String.class, Crate.class, BY_WEIGHT);
                var secondUnaware = HeapMap.open(rounding, second.ref(), String.class, Rounded.class)) {
            firstUnaware.put(crates, "a", new Crate(1, 12));
            assertEquals(1, first.find(rounded, byRounded, 12).count());
            assertEquals(0, first.find(rounded, byRounded, 10).count());
            second.put(crates, "a", new Crate(1, 12));
            secondUnaware.put(rounded, "a", new Rounded(1, 23));
            assertEquals(1, second.find(crates, BY_WEIGHT, Range.all()).count());
            assertEquals(
                    List.of(new Crate(1, 20)),
                    second.find(crates, BY_WEIGHT, 20).map(HeapEntry::value).toList());
        }
    }

    @Test
    void aBuildThatFailedIsFinishedOnceItsBadValueHasGone(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        Index<Crate, Byte> bySmallWeight = Index.on("small", Byte.class, "weight");
        try (var map = HeapSortedMap.create(schema, Integer.class, Crate.class);
                TypedScope scope = schema.in(heap.scope(PATIENCE))) {
            scope.update(tx -> IntStream.range(0, 300).forEach(key -> map.put(tx, key, new Crate(key, key / 3))));
            map.put(scope, 300, new Crate(0, Byte.MAX_VALUE + 1));
            assertThrows(
                    PartlyDoneException.class,
                    () -> HeapSortedMap.open(schema, map.ref(), Integer.class, Crate.class, bySmallWeight));
            map.remove(scope, 300);
            map.remove(scope, 0);
            try (var indexed = HeapSortedMap.open(schema, map.ref(), Integer.class, Crate.class, bySmallWeight)) {
                assertEquals(
                        IntStream.range(1, 300).boxed().toList(),
                        indexed.find(scope, bySmallWeight, Range.all())
                                .map(HeapEntry::key)
                                .toList());
            }
        }
    }

    /** B6. Searches pass over a tombstone, so only the index's own nodes show one that is left. */
    @Test
    void aFinishedBuildLeavesNoTombstone(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        Index<Crate, Byte> bySmallWeight = Index.on("small", Byte.class, "weight");
        try (var map = HeapSortedMap.create(schema, Integer.class, Crate.class);
                TypedScope scope = schema.in(heap.scope(PATIENCE))) {
            Runnable build = () -> HeapSortedMap.open(schema, map.ref(), Integer.class, Crate.class, bySmallWeight)
                    .close();
            scope.update(tx -> IntStream.range(0, 300).forEach(key -> map.put(tx, key, new Crate(key, key / 3))));
            map.put(scope, 300, new Crate(0, Byte.MAX_VALUE + 1));
            assertThrows(PartlyDoneException.class, build::run);
            Ref index = requireNonNull(scope.raw().getRef(map.ref(), 1));
            // A build may fail before it has had the first leaf's writers keep the index.
            for (int key = 0; tombstonesUnder(scope.raw(), index, index) == 0; key++) {
                assertThrows(PartlyDoneException.class, build::run);
                assertNotNull(map.remove(scope, key), "no removal has left a tombstone");
            }
            map.remove(scope, 300);
            build.run();
            assertEquals(index, scope.raw().getRef(map.ref(), 1));
            assertEquals(0, tombstonesUnder(scope.raw(), index, index));
        }
    }

    /** A tombstone is a reference to the index's root. */
    private static int tombstonesUnder(Scope scope, Ref node, Ref root) {
        View view = scope.read(node);
        if (view.type() != scope.read(root).type()) return 0;
        return IntStream.range(0, view.refCount())
                .mapToObj(view::getRef)
                .filter(Objects::nonNull)
                .mapToInt(child -> child.equals(root) ? 1 : tombstonesUnder(scope, child, root))
                .sum();
    }

    @Test
    void oneThatAnEarlierReleaseLeftHalfBuiltIsBuiltAfresh(Driftwood heap) {
        Schema schema = Schema.declare(heap, Crate.class);
        try (var map = HeapMap.create(schema, Integer.class, Crate.class, BY_WEIGHT.covering());
                TypedScope scope = schema.in(heap.scope(PATIENCE))) {
            for (int key = 0; key < 3; key++) map.put(scope, key, new Crate(0, key));
            scope.update(tx -> {
                View header = tx.raw().read(map.ref());
                View leaf = tx.raw().read(requireNonNull(header.getRef(1)));
                tx.raw().putEntry(leaf.ref(), leaf.getBytes(1), 64, null);
                tx.raw()
                        .setBytes(
                                map.ref(),
                                1,
                                header.getString(1).replace(" from weight", "").getBytes(UTF_8));
                tx.raw().setLong(map.ref(), 0, 0);
            });
            try (var again = HeapMap.open(schema, map.ref(), Integer.class, Crate.class, BY_WEIGHT)) {
                assertEquals(
                        List.of(0, 1, 2),
                        again.find(scope, BY_WEIGHT, Range.all())
                                .map(HeapEntry::key)
                                .toList());
            }
        }
    }
}
