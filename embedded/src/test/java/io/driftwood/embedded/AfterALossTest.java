package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.LostException;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.DamageSurvey;
import io.driftwood.client.collections.DamageSurvey.Damaged;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A cluster is founded on a shard that has lost writes. What programs do with objects and collections afterwards must be right. */
@Timeout(180)
class AfterALossTest {
    @Immutable
    record Booking(long id, long kilos) {}

    private static final int LIST_BRANCH = 0xF001;
    private static final int LIST_PAGE = 0xF002;
    private static final Index<Booking, Long> BY_KILOS = Index.of("kilos", Long.class, Booking::kilos);

    private final LossyCluster cluster = new LossyCluster();
    private final int lossy = cluster.otherShard;
    private final Place onLossy = Place.onShard(lossy);
    private final Place onHealthy = Place.onShard(cluster.rootShard);

    @AfterEach
    void close() {
        cluster.close();
    }

    /** H2. Each loss takes the shard back to the same state, in which it has made nothing. */
    @Test
    void noReferenceIsGivenTwiceHoweverOftenAShardGoesBack() {
        Set<Long> given = new HashSet<>();
        for (int loss = 0; loss < 2; loss++) {
            String root = "lost " + loss;
            Scope scope = cluster.connect().scope();
            cluster.lose(lossy, () -> scope.setRoot(root, allocate(scope, given)));
        }
        Scope scope = cluster.connect().scope();
        allocate(scope, given);
        cluster.awaitFullCycles();
        for (int loss = 0; loss < 2; loss++) {
            Ref lost = requireNonNull(scope.getRoot("lost " + loss));
            assertThrows(LostException.class, () -> scope.read(lost));
        }
    }

    /** Returns the first of them. */
    private Ref allocate(Scope scope, Set<Long> given) {
        List<Ref> made = Stream.generate(
                        () -> scope.allocate(onLossy, Draft.of().longs(1)))
                .limit(100)
                .toList();
        for (Ref ref : made) assertTrue(given.add(ref.id()), ref + " was given twice");
        return made.getFirst();
    }

    @Test
    void aMoveThatWasUndoneLeavesOneObject() {
        Scope before = cluster.connect().scope();
        Ref object = before.allocate(onLossy, Draft.of().longs(1));
        before.setRoot("moved", object);
        cluster.lose(lossy, () -> before.migrate(object, onHealthy));

        Scope scope = cluster.connect().scope();
        Ref moved = requireNonNull(scope.getRoot("moved"));
        assertEquals(1, scope.swapLong(moved, 0, 100));
        // Its next move has the number of the one that was lost, and must not be given that one's copy.
        scope.migrate(moved, onHealthy);
        Scope other = cluster.connect().scope();
        assertEquals(100, other.getLong(requireNonNull(other.getRoot("moved")), 0));
    }

    @Test
    void anObjectWhoseCopyWasLostSaysSoToEveryCall() {
        Scope before = cluster.connect().scope();
        Ref object = before.allocate(onHealthy, Draft.of().longs(1));
        before.setRoot("holder", before.allocate(onHealthy, Draft.of().refs(object)));
        cluster.lose(lossy, () -> before.migrate(object, onLossy));

        Scope scope = cluster.connect().scope();
        Ref holder = requireNonNull(scope.getRoot("holder"));
        Ref lost = requireNonNull(scope.getRef(holder, 0));
        assertFalse(scope.exists(lost.id()));
        assertThrows(LostException.class, () -> scope.getLong(lost, 0));
        assertThrows(LostException.class, () -> scope.setLong(lost, 0, 100));
        assertThrows(LostException.class, () -> scope.migrate(lost, onLossy));
        assertThrows(LostException.class, () -> scope.read(holder, ReadPath.edge(0)));
        assertThrows(
                LostException.class,
                () -> scope.transact(tx -> {
                    tx.setLong(lost, 0, 100);
                    return true;
                }));

        // What holds it is still of use, and so is a copy of that.
        scope.transact(tx -> {
            tx.setFields(holder, Draft.of().refs(lost).longs(7));
            return true;
        });
        scope.migrate(holder, onLossy);
        cluster.awaitFullCycles();
        assertEquals(lost, scope.getRef(holder, 0));
        assertThrows(LostException.class, () -> scope.getLong(lost, 0));
        scope.setRef(holder, 0, null);
    }

    @Test
    void aListThatWasLongerInTheLostTimeTakesNoWriteBeyondItsEnd() {
        Schema former = Schema.declare(cluster.connect(), Booking.class);
        TypedScope before = former.scope();
        HeapList<Booking> made = Stream.generate(() -> HeapList.create(former, Booking.class))
                .filter(each ->
                        each.pageNear(each.add(before, new Booking(0, 0))).homeShard() == lossy)
                .findFirst()
                .orElseThrow();
        before.raw().setRoot("list", made.ref());
        cluster.lose(lossy, () -> LongStream.range(1, 5).forEach(id -> made.add(before, new Booking(id, 0))));

        Schema schema = Schema.declare(cluster.connect(), Booking.class);
        TypedScope after = schema.scope();
        HeapList<Booking> list =
                HeapList.open(schema, requireNonNull(after.raw().getRoot("list")), Booking.class);
        assertThrows(IndexOutOfBoundsException.class, () -> list.set(after, 3, list.handle(after, 0)));
        assertEquals(1, list.size(after));
    }

    @Test
    void aListWhosePageWasLostIsShorterAndGrowsAgain() {
        Schema former = Schema.declare(cluster.connect(), Booking.class);
        TypedScope before = former.scope();
        Handle<Booking> doomed = before.allocate(onLossy, Booking.class, new Booking(0, 0));
        for (String name : List.of("added to", "walked", "sound")) {
            HeapList<Booking> made = Stream.generate(() -> HeapList.create(former, Booking.class))
                    .filter(each -> each.ref().homeShard() != lossy)
                    .filter(each ->
                            (each.pageNear(each.add(before, doomed)).homeShard() != lossy) == name.equals("sound"))
                    .findFirst()
                    .orElseThrow();
            before.raw().setRoot(name, made.ref());
        }
        cluster.loseAllOf(lossy);

        Schema schema = Schema.declare(cluster.connect(), Booking.class);
        TypedScope after = schema.scope();
        for (String name : List.of("added to", "walked")) {
            Ref header = requireNonNull(after.raw().getRoot(name));
            HeapList<Booking> list = HeapList.open(schema, header, Booking.class);
            if (name.equals("walked")) assertEquals(1, list.findPages());
            assertThrows(IndexOutOfBoundsException.class, () -> list.get(after, 0));
            assertEquals(0, list.add(after, new Booking(1, 1)));
            HeapList<Booking> same = HeapList.open(schema, header, Booking.class);
            after.update(tx -> same.append(tx, new Booking(2, 2)));
            assertEquals(2, list.size(after));
            assertEquals(new Booking(1, 1), same.get(after, 0));
        }
        Ref sound = requireNonNull(after.raw().getRoot("sound"));
        assertEquals(1, HeapList.open(schema, sound, Booking.class).size(after), "a page outlasts its lost element");
    }

    /** Nobody waits for the header's hint of how many pages are full, so it may lag. */
    @Test
    void aListsLostMiddlePageHidesNoLaterOne() {
        Schema former = Schema.declare(cluster.connect(), Booking.class);
        TypedScope before = former.scope();
        Scope raw = before.raw();
        Draft branch = Draft.of(LIST_BRANCH, 1024, 0, 0);
        HeapList<Booking> made = Stream.generate(() -> HeapList.create(former, Booking.class, 1, 1))
                .filter(each -> each.ref().homeShard() != lossy)
                .findFirst()
                .orElseThrow();
        for (int page = 1; page <= 3; page++) {
            Ref element = before.allocate(onHealthy, Booking.class, new Booking(page, page))
                    .ref();
            branch.setRef(
                    page,
                    raw.allocate(
                            page == 2 ? onHealthy : onLossy,
                            Draft.of(LIST_PAGE).refs(element).longs(1)));
        }
        raw.setRef(made.ref(), 1, raw.allocate(onHealthy, branch));
        raw.setRoot("list", made.ref());
        cluster.loseAllOf(lossy);

        Schema schema = Schema.declare(cluster.connect(), Booking.class);
        TypedScope after = schema.scope();
        Ref header = requireNonNull(after.raw().getRoot("list"));
        HeapList<Booking> list = HeapList.open(schema, header, Booking.class);
        assertEquals(new Booking(2, 2), list.get(after, 2));
        assertEquals(3, list.size(after));
        list.findPages();
        assertThrows(IndexOutOfBoundsException.class, () -> list.get(after, 3));
        assertEquals(3, HeapList.open(schema, header, Booking.class).add(after, new Booking(4, 4)));
        assertEquals(new Booking(4, 4), list.get(after, 3));
        assertThrows(LostException.class, () -> list.get(after, 1));
    }

    /** Its header survives, and says that the first page is full. */
    @Test
    void aListWhoseFirstPageWentBackTakesWritesThere() {
        Schema former = Schema.declare(cluster.connect(), Booking.class);
        TypedScope before = former.scope();
        Handle<Booking> booking = before.allocate(onHealthy, Booking.class, new Booking(1, 1));
        before.setRoot("booking", booking);
        HeapList<Booking> made = Stream.generate(() -> HeapList.create(former, Booking.class, 0, 8))
                .filter(each -> each.ref().homeShard() != lossy)
                .filter(each -> each.pageNear(each.add(before, booking)).homeShard() == lossy)
                .findFirst()
                .orElseThrow();
        before.raw().setRoot("list", made.ref());
        // An append that is called off still makes the second page, which so outlasts the loss.
        assertThrows(
                CancellationException.class,
                () -> before.update(tx -> {
                    LongStream.range(1, 9).forEach(index -> made.add(tx, booking));
                    throw new CancellationException();
                }));
        cluster.lose(lossy, () -> {
            LongStream.range(1, 9).forEach(index -> made.add(before, booking));
            LossyCluster.await(() -> before.raw().getLong(made.ref(), 2) == 1);
        });

        Schema schema = Schema.declare(cluster.connect(), Booking.class);
        TypedScope after = schema.scope();
        HeapList<Booking> list =
                HeapList.open(schema, requireNonNull(after.raw().getRoot("list")), Booking.class);
        assertNull(list.handle(after, 6));
        list.set(after, 6, list.handle(after, 0));
        assertEquals(new Booking(1, 1), list.get(after, 6));
    }

    /** The tree's root goes back to being its only leaf. The leaves that it had got live on, on other shards. */
    @Test
    void noPutGoesToALeafThatIsNotInTheTree() {
        Schema former = Schema.declare(cluster.connect(), Booking.class);
        makeMapOn(lossy, "bookings");
        HeapMap<Long, Booking> made = HeapMap.open(former, "bookings", Long.class, Booking.class);
        cluster.lose(
                lossy, () -> LongStream.range(0, 300).forEach(id -> made.put(former.scope(), id, new Booking(id, 1))));

        Schema schema = Schema.declare(cluster.connect(), Booking.class);
        Set<Long> confirmed = LongStream.range(1000, 1050).boxed().collect(toCollection(TreeSet::new));
        HeapMap<Long, Booking> map = HeapMap.open(schema, "bookings", Long.class, Booking.class);
        for (long id : confirmed) map.put(schema.scope(), id, new Booking(id, 2));
        Schema later = Schema.declare(cluster.connect(), Booking.class);
        assertEquals(
                confirmed,
                HeapMap.open(later, "bookings", Long.class, Booking.class)
                        .keys(later.scope())
                        .collect(toCollection(TreeSet::new)));
    }

    /** Makes an empty map whose header and only leaf are on the shard. Where a new map goes is chance. */
    private void makeMapOn(int shard, String name) {
        for (boolean isThere = false; !isThere; ) {
            try (Driftwood heap = cluster.connect()) {
                Ref map = HeapMap.create(Schema.declare(heap, Booking.class), Long.class, Booking.class)
                        .ref();
                isThere = map.homeShard() == shard;
                if (isThere) heap.scope().setRoot(name, map);
            }
        }
    }

    @Test
    void theSurveyNamesEachDamagedCollectionAndNoOther() {
        Schema former = Schema.declare(cluster.connect(), Booking.class);
        TypedScope before = former.scope();
        for (String name : List.of("large", "sound", "with a lost value")) makeMapOn(cluster.rootShard, name);
        HeapMap<Long, Booking> large = HeapMap.open(former, "large", Long.class, Booking.class);
        for (long id = 0; id < 1000; id++) large.put(before, id, new Booking(id, 1));
        HeapMap.open(former, "sound", Long.class, Booking.class).put(before, 1L, new Booking(1, 1));
        HeapMap.open(former, "with a lost value", Long.class, Booking.class)
                .put(before, 1L, before.allocate(onLossy, Booking.class, new Booking(1, 1)));
        cluster.loseAllOf(lossy);

        List<Damaged> damaged = survey(cluster.connect());
        assertEquals(2, damaged.size(), damaged::toString);
        assertEquals("large", damaged.getFirst().root());
        assertTrue(damaged.getFirst().lostParts() > 0);
        assertEquals(new Damaged("with a lost value", 0, 0, 1, List.of()), damaged.getLast());
    }

    private List<Damaged> survey(Driftwood heap) {
        List<Damaged> damaged = new ArrayList<>();
        DamageSurvey.ofNamedCollections(heap, shard -> shard == lossy, damaged::add);
        return damaged;
    }

    @Test
    void anIndexThatIsLostIsNamedAndCanBeBuiltAgain() {
        Schema former = Schema.declare(cluster.connect(), Booking.class);
        TypedScope before = former.scope();
        makeMapOn(cluster.rootShard, "bookings");
        HeapMap<Long, Booking> made = HeapMap.open(former, "bookings", Long.class, Booking.class, BY_KILOS);
        for (long id = 0; id < 20; id++) made.put(before, id, new Booking(id, id % 2));
        before.raw().migrate(requireNonNull(before.raw().getRef(made.ref(), 1)), onLossy);
        cluster.loseAllOf(lossy);

        Schema schema = Schema.declare(cluster.connect(), Booking.class);
        assertEquals(List.of(new Damaged("bookings", 0, 0, 0, List.of("kilos"))), survey(schema.heap()));
        assertTrue(HeapMap.open(schema, "bookings", Long.class, Booking.class).dropIndex("kilos"));
        HeapMap<Long, Booking> map = HeapMap.open(schema, "bookings", Long.class, Booking.class, BY_KILOS);
        assertEquals(10, map.find(schema.scope(), BY_KILOS, 1L).count());
    }
}
