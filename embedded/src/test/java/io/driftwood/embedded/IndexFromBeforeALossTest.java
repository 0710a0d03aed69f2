package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.DamagedException;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.Limit;
import io.driftwood.wire.TableLayout;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Which half of a write a loss undoes is chance, so each map is first put in the state that it would leave. None has a name. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class IndexFromBeforeALossTest {
    private static final Index<Crate, Integer> BY_BAY = Index.of("bay", Integer.class, Crate::bay);

    @Immutable
    record Crate(int bay) {}

    private final LossyCluster cluster = new LossyCluster();

    @BeforeAll
    @Timeout(180)
    void haveALoss() {
        Schema schema = Schema.declare(cluster.connect(), Crate.class);
        TypedScope scope = schema.scope();
        for (String name : List.of("sound", "lacking", "untagged", "spent", "rootless", "holed")) {
            var map = HeapMap.create(schema, String.class, Crate.class, BY_BAY);
            scope.raw()
                    .setRoot(
                            name,
                            scope.raw()
                                    .allocate(Place.near(map.ref()), Draft.of().refs(map.ref())));
            for (int used = 1; name.equals("spent") && used < Limit.MAP_INDEXES.max(); used++) {
                map.dropIndex("bay");
                HeapMap.open(schema, map.ref(), String.class, Crate.class, BY_BAY)
                        .close();
            }
            Ref leaf = requireNonNull(scope.raw().getRef(map.ref(), 0));
            map.put(scope, "a", new Crate(7));
            if (name.equals("lacking")) scope.raw().setLong(leaf, TableLayout.TAG, 0);
            map.put(scope, "b", new Crate(7));
            if (name.equals("lacking")) scope.raw().setLong(leaf, TableLayout.TAG, 1);
            if (name.equals("untagged")) scope.raw().setLong(leaf, TableLayout.TAG, 0);
        }
        cluster.lose(
                cluster.otherShard,
                () -> scope.raw().setRoot("lost", scope.raw().allocate(Place.onShard(cluster.otherShard), Draft.of())));
    }

    @AfterAll
    void close() {
        cluster.close();
    }

    @SafeVarargs
    private IndexCase.Program<Crate> open(String name, Index<Crate, ?>... indexes) {
        Schema schema = Schema.declare(cluster.connect(), Crate.class);
        TypedScope scope = schema.scope();
        Ref map = requireNonNull(scope.raw().getRef(requireNonNull(scope.raw().getRoot(name)), 0));
        return new IndexCase.Program<>(scope, HeapMap.open(schema, map, String.class, Crate.class, indexes));
    }

    @Test
    void itIsBuiltAgainOnlyOnce() {
        assertEquals(2, open("sound", BY_BAY).find(BY_BAY, 7).size());
        var again = open("sound", BY_BAY);
        assertEquals(2, again.find(BY_BAY, 7).size());
        assertEquals(3, again.scope().raw().read(again.map().ref()).refCount());
    }

    @Test
    void oneThatLacksAnEntryIsNotSearchedUntilItIsBuiltAgain() {
        var program = open("lacking");
        assertThrows(DamagedException.class, () -> program.find(BY_BAY, 7));
        assertEquals(2, open("lacking", BY_BAY).find(BY_BAY, 7).size());
        assertEquals(2, program.find(BY_BAY, 7).size());
    }

    @Test
    void norIsOneThatWritersWouldNotKeep() {
        var program = open("untagged");
        program.put("c", new Crate(7));
        assertThrows(DamagedException.class, () -> program.find(BY_BAY, 7));
        assertEquals(3, open("untagged", BY_BAY).find(BY_BAY, 7).size());
    }

    @Test
    void oneThatIsLostAltogetherIsBuiltAgainToo() {
        var before = open("rootless");
        before.scope().raw().setRef(before.map().ref(), 1, before.scope().raw().getRoot("lost"));
        var program = open("rootless", BY_BAY);
        program.remove("a");
        assertEquals(List.of("b"), program.find(BY_BAY, 7));
    }

    @Test
    void aMapThatHasLostAValueStillOpensWithItAndSpendsOneNumber() {
        var before = open("holed");
        Scope raw = before.scope().raw();
        raw.setRef(requireNonNull(raw.getRef(before.map().ref(), 0)), 0, raw.getRoot("lost"));
        open("holed", BY_BAY);
        var program = open("holed", BY_BAY);
        assertEquals(3, program.scope().raw().read(program.map().ref()).refCount());
        assertThrows(DamagedException.class, () -> program.find(BY_BAY, 7));
        assertTrue(program.map().dropIndex("bay"));
        List.of("a", "b").forEach(key -> program.put(key, new Crate(8)));
        assertEquals(2, open("holed", BY_BAY).find(BY_BAY, 8).size());
    }

    @Test
    void aMapThatHasNoNumberLeftForItCanStillDropIt() {
        assertThrows(BadArgumentException.class, () -> open("spent", BY_BAY));
        var program = open("spent");
        assertTrue(program.map().dropIndex("bay"));
        program.put("c", new Crate(7));
        assertEquals(3, program.map().size(program.scope()));
    }
}
