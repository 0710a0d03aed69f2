package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.DamagedException;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.TableLayout;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** B12. Which half of a write a loss undoes is chance, so each map is first put in the state that it would leave. None has a name. */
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
        for (String name : List.of("sound", "lacking", "untagged")) {
            var map = HeapMap.create(schema, String.class, Crate.class, BY_BAY);
            scope.raw()
                    .setRoot(
                            name,
                            scope.raw()
                                    .allocate(Place.near(map.ref()), Draft.of().refs(map.ref())));
            Ref leaf = requireNonNull(scope.raw().getRef(map.ref(), 0));
            map.put(scope, "a", new Crate(7));
            if (name.equals("lacking")) scope.raw().setLong(leaf, TableLayout.TAG, 0);
            map.put(scope, "b", new Crate(7));
            scope.raw().setLong(leaf, TableLayout.TAG, name.equals("untagged") ? 0 : 1);
        }
        cluster.lose(cluster.otherShard, () -> scope.raw().allocate(Place.onShard(cluster.otherShard), Draft.of()));
    }

    @AfterAll
    void close() {
        cluster.close();
    }

    private IndexCase.Program<Crate> open(String name) {
        Schema schema = Schema.declare(cluster.connect(), Crate.class);
        TypedScope scope = schema.scope();
        Ref map = requireNonNull(scope.raw().getRef(requireNonNull(scope.raw().getRoot(name)), 0));
        return new IndexCase.Program<>(scope, HeapMap.open(schema, map, String.class, Crate.class, BY_BAY));
    }

    @Test
    void oneThatLostNothingIsSearched() {
        assertEquals(2, open("sound").find(BY_BAY, 7).size());
    }

    @Test
    void oneThatLacksAnEntryIsNotSearchedUntilItIsBuiltAgain() {
        var program = open("lacking");
        assertThrows(DamagedException.class, () -> program.find(BY_BAY, 7));
        program.map().dropIndex("bay");
        assertEquals(2, open("lacking").find(BY_BAY, 7).size());
        assertEquals(2, program.find(BY_BAY, 7).size());
    }

    @Test
    void norIsOneThatWritersWouldNotKeep() {
        var program = open("untagged");
        program.put("c", new Crate(7));
        assertThrows(DamagedException.class, () -> program.find(BY_BAY, 7));
    }
}
