package io.driftwood.embedded;

import static io.driftwood.embedded.LossyCluster.await;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.DamagedException;
import io.driftwood.client.Draft;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.collections.DamageSurvey;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B10. The cluster has had a loss. Which nodes a loss takes back is chance, so each test takes one back by hand. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DamagedMapTest {
    @Immutable
    record Value(long id, long tens) {
        Value(long id) {
            this(id, id / 10);
        }
    }

    private static final Index<Value, Long> BY_TENS = Index.of("tens", Long.class, Value::tens);

    private static final long STEP = 100;

    private final LossyCluster cluster = new LossyCluster();
    private String name = "";

    @BeforeAll
    @Timeout(180)
    void haveALoss() {
        cluster.loseAllOf(cluster.otherShard);
    }

    @BeforeEach
    void nameTheMap(TestInfo test) {
        name = test.getTestMethod().orElseThrow().getName() + test.getDisplayName();
    }

    @AfterAll
    void close() {
        cluster.close();
    }

    @Test
    void aLeafThatLostItsSplitHidesNoLaterPut() {
        withFirstLeafTooWide();
        Program writer = new Program();
        Map<Long, Value> confirmed = new TreeMap<>();
        for (long key = 56 * STEP; key >= 0; key -= 10) {
            try {
                writer.map.put(writer.scope, key, new Value(-key));
                confirmed.put(key, new Value(-key));
            } catch (DamagedException e) {
                assertFalse(e.mayHaveTakenEffect());
            }
        }
        Program reader = new Program();
        confirmed.forEach((key, value) -> assertEquals(value, reader.get(key)));
        assertEquals(new Value(-55 * STEP), reader.get(55 * STEP));
        assertEquals(new Value(0), reader.get(0));
    }

    @Test
    void norDoesAScanTakeItsStaleKeys() {
        withFirstLeafTooWide();
        Program program = new Program();
        program.map.remove(program.scope, 55 * STEP);
        assertThrows(DamagedException.class, () -> program.map.size(program.scope));
        assertThrows(DamagedException.class, () -> program.scope.transact(program.map::size));
        assertEquals(1, brokenParts(program));
    }

    @Test
    void norDoesAMergeBringThemBack() {
        withFirstLeafTooWide();
        Program program = new Program();
        program.fill(100, 200);
        int leaves = program.root().refCount();
        int second = program.leaf(1).refCount();
        int last = program.leaf(leaves - 1).refCount();
        // Merges take turns, so once the last leaf has gone, the second has had its turn.
        LongStream.range(56 - second, 56).forEach(i -> program.map.remove(program.scope, i * STEP));
        LongStream.range(200 - last, 200).forEach(i -> program.map.remove(program.scope, i * STEP));
        await(() -> program.root().refCount() < leaves
                && program.leaf(program.root().refCount() - 1).refCount() > 0);
        assertNull(new Program().get(55 * STEP));
    }

    @Test
    void keysWhoseLeafTheParentLostAreSaidToBeDamaged() {
        Program program = new Program();
        program.fill(0, 100);
        View before = program.root();
        program.splitFirstLeaf();
        program.takeBack(before);

        Program later = new Program();
        assertThrows(DamagedException.class, () -> later.get(55 * STEP));
        assertThrows(DamagedException.class, () -> later.map.put(later.scope, 55 * STEP, new Value(1)));
        assertThrows(DamagedException.class, () -> later.scope.transact(tx -> later.map.get(tx, 55 * STEP)));
        assertThrows(DamagedException.class, () -> later.map.size(later.scope));
        assertEquals(1, brokenParts(later));
        assertEquals(new Value(STEP), later.get(STEP));
        assertEquals(new Value(99 * STEP), later.get(99 * STEP));
    }

    @Test
    void anOldMemoryOfASoundMapIsNotTakenForDamage() {
        Program writer = new Program();
        writer.fill(0, 400);
        Program reader = new Program();
        assertEquals(400, reader.map.size(reader.scope));
        int leaves = writer.root().refCount();
        LongStream.range(56, 168).forEach(i -> writer.map.remove(writer.scope, i * STEP));
        await(() -> writer.root().refCount() == leaves - 2);
        assertEquals(288, reader.map.size(reader.scope));
        reader.fill(400, 4000);
        writer.fill(56, 168);
        assertEquals(4000, writer.map.size(writer.scope));
        assertEquals(0, brokenParts(writer));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIndexDoesNotFindAKeyThatWasRemovedSince(boolean isCovering) {
        Program program = new Program();
        var map = HeapSortedMap.open(
                program.schema, name, Long.class, Value.class, isCovering ? BY_TENS.covering() : BY_TENS);
        View before = program.root();
        map.put(program.scope, 1L, new Value(1));
        program.takeBack(before);
        map.remove(program.scope, 1L);
        assertThrows(
                DamagedException.class,
                () -> map.find(program.scope, BY_TENS, 0L).toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIndexThatLostAnEntryIsNotBlamedOnItsFunctionAlone(boolean isCovering) {
        Program program = new Program();
        var map = HeapSortedMap.open(
                program.schema, name, Long.class, Value.class, isCovering ? BY_TENS.covering() : BY_TENS);
        map.put(program.scope, 1L, new Value(1));
        View before = program.root();
        map.remove(program.scope, 1L);
        program.takeBack(before);
        program.raw.setLong(before.ref(), 0, before.getLong(0));
        var damage =
                assertThrows(DamagedException.class, () -> map.put(program.scope, 1L, new Value(isCovering ? 2 : 20)));
        assertFalse(damage.mayHaveTakenEffect());

        map.dropIndex("tens");
        var mended = HeapSortedMap.open(program.schema, name, Long.class, Value.class, BY_TENS);
        assertEquals(1, mended.find(program.scope, BY_TENS, 0L).count());
        mended.put(program.scope, 1L, new Value(2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChangeDuringASearchIsNotTakenForDamage(boolean isCovering) {
        Program program = new Program();
        TypedScope scope = program.scope;
        var map = HeapSortedMap.open(
                program.schema, name, Long.class, Value.class, isCovering ? BY_TENS.covering() : BY_TENS);
        for (long key = 0; key < 3; key++) map.put(scope, key, new Value(key));
        Iterator<HeapEntry<Long, Value>> found = map.find(scope, BY_TENS, 0L).iterator();
        assertEquals(0, found.next().key());
        map.put(scope, 1L, new Value(5));
        map.remove(scope, 2L);
        assertEquals(1, found.next().key());
        found.forEachRemaining(entry -> assertEquals(2, entry.key()));
        scope.update(tx -> {
            map.put(tx, 7L, new Value(7));
            assertEquals(3, map.find(tx, BY_TENS, 0L).toList().size());
        });
    }

    @Test
    void aSearchChecksALeafsEntriesAllAtOnce() {
        Program program = new Program();
        TypedScope scope = program.scope;
        var map = HeapSortedMap.open(program.schema, name, Long.class, Value.class, BY_TENS);
        int entries = 50;
        for (long key = 0; key < entries; key++) map.put(scope, key, new Value(0));
        Iterator<HeapEntry<Long, Value>> found = map.find(scope, BY_TENS, 0L).iterator();
        found.next();
        // Whatever was asked before this call has been sent by its end.
        map.get(scope, 0L);
        long before = program.schema.heap().packetsSent();
        for (long key = 1; key < entries; key++) assertEquals(key, found.next().key());
        assertTrue(program.schema.heap().packetsSent() - before < entries - 1);
    }

    private long brokenParts(Program program) {
        List<DamageSurvey.Damaged> damaged = new ArrayList<>();
        DamageSurvey.ofNamedCollections(program.schema.heap(), _ -> false, damaged::add);
        return damaged.stream()
                .filter(each -> each.root().equals(name))
                .mapToLong(DamageSurvey.Damaged::brokenParts)
                .sum();
    }

    /** It has the first 56 keys, and the second leaf has the upper part of those too. */
    private void withFirstLeafTooWide() {
        Program program = new Program();
        program.fill(0, 100);
        View before = program.leaf(0);
        assertEquals(56, before.refCount());
        program.splitFirstLeaf();
        program.takeBack(before);
    }

    private final class Program {
        final Schema schema = Schema.declare(cluster.connect(), Value.class);
        final TypedScope scope = schema.scope();
        final Scope raw = scope.raw();
        final HeapSortedMap<Long, Value> map = HeapSortedMap.open(schema, name, Long.class, Value.class);

        void fill(long from, long to) {
            for (long i = from; i < to; i++) map.put(scope, i * STEP, new Value(i * STEP));
        }

        void splitFirstLeaf() {
            int leaves = root().refCount();
            for (long key = 1; root().refCount() == leaves; key++) map.put(scope, key, new Value(key));
        }

        @Nullable
        Value get(long key) {
            return map.get(scope, key);
        }

        View root() {
            return raw.read(requireNonNull(raw.getRef(map.ref(), 0)));
        }

        View leaf(int at) {
            return raw.read(requireNonNull(root().getRef(at)));
        }

        void takeBack(View node) {
            Draft draft = Draft.of(node.type(), node.refCount(), 1, node.bytesCount());
            for (int i = 0; i < node.refCount(); i++) draft.setRef(i, node.getRef(i));
            for (int i = 0; i < node.bytesCount(); i++) draft.setBytes(i, node.getBytes(i));
            scope.update(tx -> tx.raw().setFields(node.ref(), draft));
        }
    }
}
