package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Draft;
import io.driftwood.client.LostException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.TableLayout;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** B7. An index has lost its first leaf. Which leaves a loss takes is chance, so each test puts a lost object in that one's place. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LostIndexLeafTest {
    private static final Index<Crate, Integer> BY_BAY = Index.of("bay", Integer.class, Crate::bay);

    @Immutable
    record Crate(int bay) {}

    private final LossyCluster cluster = new LossyCluster();

    @BeforeAll
    @Timeout(180)
    void loseAnObject() {
        Scope scope = cluster.connect().scope();
        scope.setRoot("lost", scope.allocate(Place.onShard(cluster.otherShard), Draft.of()));
        cluster.loseAllOf(cluster.otherShard);
    }

    @AfterAll
    void close() {
        cluster.close();
    }

    private static HeapMap<Integer, Crate> filled(Schema schema) {
        var map = HeapMap.create(schema, Integer.class, Crate.class, BY_BAY);
        schema.scope().update(tx -> IntStream.range(0, 200).forEach(key -> map.put(tx, key, new Crate(key))));
        return map;
    }

    private static void loseFirstLeaf(Scope scope, Ref map) {
        scope.setRef(requireNonNull(scope.getRef(map, 1)), 0, scope.getRoot("lost"));
    }

    private static HeapMap<Integer, Crate> open(Schema schema, Ref map) {
        return HeapMap.open(schema, map, Integer.class, Crate.class, BY_BAY);
    }

    @Test
    void theMapStillOpensWithIt() {
        Schema schema = Schema.declare(cluster.connect(), Crate.class);
        TypedScope scope = schema.scope();
        Ref map = filled(schema).ref();
        loseFirstLeaf(scope.raw(), map);
        var opened = open(schema, map);
        assertEquals(new Crate(0), opened.get(scope, 0));
        assertThrows(LostException.class, () -> opened.find(scope, BY_BAY, 0).toList());
    }

    @Test
    void programsThatHadItOpenGoOverToTheOneThatReplacesIt() {
        Schema schema = Schema.declare(cluster.connect(), Crate.class);
        TypedScope scope = schema.scope();
        Ref map = filled(schema).ref();
        var reader = open(schema, map);
        var transactor = open(schema, map);
        var overtaken = open(schema, map);
        loseFirstLeaf(scope.raw(), map);
        AtomicInteger attempts = new AtomicInteger();
        List<Long> searchAndScan = scope.transact(tx -> {
            long found = overtaken.find(tx, BY_BAY, 199).count();
            if (attempts.getAndIncrement() == 0) {
                HeapMap.open(schema, map, Integer.class, Crate.class).dropIndex("bay");
                open(schema, map).put(scope, 200, new Crate(199));
            }
            return List.of(
                    found,
                    overtaken.stream(tx).filter(each -> each.value().bay == 199).count());
        });
        assertEquals(List.of(2L, 2L), searchAndScan);
        assertEquals(2, reader.find(scope, BY_BAY, 199).count());
        assertEquals(
                2, scope.<Long>transact(tx -> transactor.find(tx, BY_BAY, 199).count()));
    }

    @Test
    void aMapWhoseHeaderHasGoneBackToBeforeAnIndexTakesWrites() {
        Schema schema = Schema.declare(cluster.connect(), Crate.class);
        TypedScope scope = schema.scope();
        var map = HeapMap.create(schema, Integer.class, Crate.class);
        scope.raw().setLong(requireNonNull(scope.raw().getRef(map.ref(), 0)), TableLayout.TAG, 1);
        assertDoesNotThrow(() -> {
            map.put(scope, 1, new Crate(1));
        });
    }

    @Test
    void aWriteThatIgnoredSuchABitIsInTheIndexThatGetsItsNumber() {
        Schema schema = Schema.declare(cluster.connect(), Crate.class);
        TypedScope scope = schema.scope();
        var map = HeapMap.create(schema, Integer.class, Crate.class);
        scope.raw().setLong(requireNonNull(scope.raw().getRef(map.ref(), 0)), TableLayout.TAG, 1);
        AtomicInteger attempts = new AtomicInteger();
        scope.update(tx -> {
            map.put(tx, 1, new Crate(1));
            if (attempts.getAndIncrement() == 0) open(schema, map.ref());
        });
        assertEquals(1, open(schema, map.ref()).find(scope, BY_BAY, 1).count());
    }
}
