package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.LostException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.collections.DamageSurvey;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/**
 * Collections of disk format 2, in the states in which a dead program or a forced recovery could leave them. Those states come by
 * chance, so the objects are laid out by hand, and one shard then loses all that it has.
 */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FirstReleaseCollectionsTest {
    private static final int LIST = 0xF000;
    private static final int LIST_BRANCH = 0xF001;
    private static final int LIST_PAGE = 0xF002;
    private static final int MAP = 0xF003;
    private static final int MAP_BRANCH = 0xF004;
    private static final int MAP_BUCKET = 0xF005;
    private static final int LIST_FAN_OUT = 1024;
    private static final long FROZEN = -1;

    record Value(String key) {}

    private final LossyCluster cluster = new LossyCluster();
    private final Place kept = Place.onShard(cluster.rootShard);
    private final Place lost = Place.onShard(cluster.otherShard);
    private Schema schema = Schema.declare(cluster.connect(), Value.class);
    private TypedScope scope = schema.scope();

    @BeforeAll
    @Timeout(180)
    void storeThemAndHaveALoss() {
        storeMap("frozen", split(bucket(kept, FROZEN, kept, "a", "b"), bucket(kept, 1, kept, "c")));
        storeMap(
                "lost bucket",
                split(bucket(kept, 1, kept, "a"), bucket(lost, 1, kept, "b"), bucket(kept, 1, kept, "c")));
        storeMap("lost value", split(bucket(kept, 1, lost, "a"), bucket(kept, 1, kept, "b")));
        storeList("lost branch", lost);
        storeMap("unopened and small", bucket(kept, 1, kept, "a"));
        storeMap("unopened and empty", bucket(kept, 0, kept));
        storeMap("unopened and damaged", split(bucket(kept, 1, lost, "a", "b"), bucket(lost, 1, kept, "c")));
        storeList("unopened list", kept);
        cluster.awaitFullCycles();
        cluster.loseAllOf(cluster.otherShard);
        schema = Schema.declare(cluster.connect(), Value.class);
        scope = schema.scope();
    }

    @AfterAll
    void close() {
        cluster.close();
    }

    @Test
    void aBucketThatWasFrozenForASplitKeepsItsKeys() {
        assertHasJust(open("frozen"), "a", "b", "c");
    }

    @Test
    void aLostBucketTakesOnlyItsOwnKeysWithIt() {
        HeapMap<String, Value> map = open("lost bucket");
        assertHasJust(map, "a", "c");
        assertNull(map.get(scope, "b"));
        map.put(scope, "b", new Value("b"));
        assertHasJust(map, "a", "b", "c");
    }

    @Test
    void aLostValueKeepsItsKey() {
        HeapMap<String, Value> map = open("lost value");
        assertEquals(new Value("b"), map.get(scope, "b"));
        assertTrue(map.containsKey(scope, "a"));
        assertThrows(LostException.class, () -> map.get(scope, "a"));
    }

    @Test
    void aListsLostFirstBranchTakesOnlyItsOwnElementsWithIt() {
        HeapList<Value> list = HeapList.open(schema, "lost branch", Value.class);
        assertEquals(new Value("second"), list.get(scope, LIST_FAN_OUT));
        assertThrows(LostException.class, () -> list.get(scope, 0));
        assertThrows(LostException.class, () -> list.get(scope, 1));
    }

    @Test
    void aSalvageReportsOnThoseThatAreYetToBeMigrated() {
        List<DamageSurvey.Damaged> damaged = new ArrayList<>();
        DamageSurvey.ofNamedCollections(schema.heap(), _ -> false, damaged::add);
        damaged.removeIf(each -> !each.root().startsWith("unopened"));
        assertEquals(List.of(new DamageSurvey.Damaged("unopened and damaged", 1, 0, 2, List.of())), damaged);
    }

    private HeapMap<String, Value> open(String name) {
        return HeapMap.open(schema, name, String.class, Value.class);
    }

    private void assertHasJust(HeapMap<String, Value> map, String... keys) {
        for (String key : keys) assertEquals(new Value(key), map.get(scope, key));
        assertEquals(keys.length, map.size(scope));
    }

    private Ref value(Place place, String key) {
        return scope.allocate(place, Value.class, new Value(key)).ref();
    }

    private Ref bucket(Place place, long version, Place ofValues, String... keys) {
        Draft bucket = Draft.of(MAP_BUCKET, 1 + keys.length, 1, keys.length).setLong(0, version);
        for (int at = 0; at < keys.length; at++)
            bucket.setRef(1 + at, value(ofValues, keys[at])).setBytes(at, keys[at].getBytes(StandardCharsets.UTF_8));
        return scope.raw().allocate(place, bucket);
    }

    private Ref split(Ref... children) {
        Ref branch = scope.raw().allocate(kept, Draft.of(MAP_BRANCH).refs(children));
        return scope.raw().allocate(kept, Draft.of(MAP_BUCKET).refs(branch).longs(FROZEN));
    }

    private void storeMap(String name, Ref top) {
        scope.raw()
                .setRoot(
                        name, scope.raw().allocate(kept, Draft.of(MAP).refs(top).longs(top.id())));
    }

    /** Its pages have one element each, and each of its two branches has its first page. */
    private void storeList(String name, Place ofFirstBranch) {
        Draft header = Draft.of(LIST, LIST_FAN_OUT, 0, 0).longs(1, LIST_FAN_OUT + 1, LIST_FAN_OUT + 1);
        header.setRef(0, branch(ofFirstBranch, "first")).setRef(1, branch(kept, "second"));
        scope.raw().setRoot(name, scope.raw().allocate(kept, header));
    }

    private Ref branch(Place place, String element) {
        Ref page = scope.raw()
                .allocate(kept, Draft.of(LIST_PAGE).refs(value(kept, element)).longs(1));
        return scope.raw()
                .allocate(place, Draft.of(LIST_BRANCH, LIST_FAN_OUT, 0, 0).setRef(0, page));
    }
}
