package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Draft;
import io.driftwood.client.LostException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A list is repaired when it is opened after a loss. These lists are laid out by hand, so that each part is on the shard that it should be. */
@Timeout(180)
class SalvagedListsTest {
    record Scan(long number) {}

    private static final int LIST = 0xF000;
    private static final int LIST_BRANCH = 0xF001;
    private static final int LIST_PAGE = 0xF002;
    private static final int PAGE_SIZE = 2;
    private static final int FAN_OUT = 1024;

    private final LossyCluster cluster = new LossyCluster();
    private final int lossy = cluster.otherShard;
    private final Place doomed = Place.onShard(lossy);
    private final Place safe = Place.onShard(cluster.rootShard);
    private Schema schema = Schema.declare(cluster.connect(), Scan.class);
    private TypedScope scope = schema.scope();

    @AfterEach
    void close() {
        cluster.close();
    }

    /** Each element holds its own index. */
    private Ref page(Place place, int number, int used) {
        Draft page = Draft.of(LIST_PAGE, PAGE_SIZE, 0, 0).longs(used);
        for (int field = 0; field < used; field++) page.setRef(field, element(number * PAGE_SIZE + field));
        return scope.raw().allocate(place, page);
    }

    private Ref element(long number) {
        return scope.allocate(safe, Scan.class, new Scan(number)).ref();
    }

    private Ref branch(Place place, int from, Ref... children) {
        Draft branch = Draft.of(LIST_BRANCH, FAN_OUT, 0, 0);
        for (int each = 0; each < children.length; each++) branch.setRef(from + each, children[each]);
        return scope.raw().allocate(place, branch);
    }

    private void list(String name, long initialSize, long fullPages, Ref... links) {
        Draft header = Draft.of(LIST, 3, 0, 0).longs(PAGE_SIZE, initialSize, fullPages);
        for (int field = 0; field < links.length; field++) header.setRef(field, links[field]);
        scope.raw().setRoot(name, scope.raw().allocate(safe, header));
    }

    private void reconnect() {
        schema = Schema.declare(cluster.connect(), Scan.class);
        scope = schema.scope();
    }

    private void loseTheShard() {
        cluster.loseAllOf(lossy);
        reconnect();
    }

    private HeapList<Scan> open(String name) {
        return HeapList.open(schema, name, Scan.class);
    }

    /** A lost element is an x, and a null a dash. */
    private String contentOf(HeapList<Scan> list) {
        List<String> all = new ArrayList<>();
        for (long index = 0; index < list.size(scope); index++) {
            try {
                Scan scan = list.get(scope, index);
                all.add(scan == null ? "-" : String.valueOf(scan.number()));
            } catch (LostException lost) {
                all.add("x");
            }
        }
        return String.join(" ", all);
    }

    @Test
    void aPageThatWasLinkedAndNeverUsedMakesAListNoLonger() {
        list("list", 0, 0, page(safe, 0, 2), branch(safe, 1, page(doomed, 1, 1), page(safe, 2, 0)));
        loseTheShard();

        HeapList<Scan> list = open("list");
        assertEquals(2, list.size(scope));
        for (long index = 2; index < 6; index++) assertEquals(index, list.add(scope, new Scan(index)));
        assertEquals("0 1 2 3 4 5", contentOf(open("list")));
    }

    @Test
    void aTransactionAppendsAcrossALostPageThatWasPastTheEnd() {
        list("list", 0, 0, page(safe, 0, 1), branch(safe, 1, page(doomed, 1, 0)));
        loseTheShard();

        HeapList<Scan> list = open("list");
        scope.update(tx -> LongStream.range(1, 5).forEach(index -> list.append(tx, new Scan(index))));
        assertEquals("0 1 2 3 4", contentOf(list));
    }

    @Test
    void theElementsOfALostMiddlePageAreLostUntilEachIsSet() {
        list("list", 0, 0, page(safe, 0, 2), branch(safe, 1, page(doomed, 1, 2), page(safe, 2, 1)));
        loseTheShard();

        HeapList<Scan> list = open("list");
        HeapList<Scan> other = open("list");
        assertEquals("0 1 x x 4", contentOf(other));
        list.set(scope, 2, list.handle(scope, 0));
        cluster.awaitFullCycles();
        assertEquals("0 1 0 x 4", contentOf(other));
        assertThrows(LostException.class, () -> other.stream(scope).count());
        scope.update(tx -> list.set(tx, 3, null));
        assertEquals(4, other.stream(scope).count());
    }

    @Test
    void aHeaderVouchesForTheFullPagesAndTheInitialSize() {
        list("hinted", 0, 2, page(safe, 0, 2), branch(doomed, 1, page(safe, 1, 2), page(safe, 2, 1)));
        list("sized", 3, 1, page(doomed, 0, 2), branch(safe, 1, page(doomed, 1, 1)));
        loseTheShard();

        for (String name : List.of("hinted", "sized")) open(name).add(scope, new Scan(9));
        assertEquals("0 1 x x 9", contentOf(open("hinted")));
        assertEquals("x x x 9", contentOf(open("sized")));
    }

    @Test
    void aLostBranchHidesNoLaterOne() {
        Ref top = branch(safe, 1, branch(safe, 0, page(safe, FAN_OUT, 1)), branch(doomed, 0));
        list("list", 0, 0, page(safe, 0, 2), branch(doomed, 1), top);
        loseTheShard();

        HeapList<Scan> list = open("list");
        assertEquals("0 1 " + "x ".repeat(2046) + "2048", contentOf(list));
        assertEquals(1 + 3 + 1025, list.findPages());
    }

    /** One page goes back, and so does the branch, which had been given a link. The header's hint lags. */
    @Test
    void whatHasGoneBackBeforeTheEndIsFilledUpWithNulls() {
        Ref first = page(doomed, 0, 1);
        Ref branch = branch(doomed, 2, page(safe, 2, 1));
        list("list", 0, 0, first, branch);
        Scope raw = scope.raw();
        cluster.lose(lossy, () -> {
            raw.setRef(first, 1, element(1));
            raw.setLong(first, 0, 2);
            raw.setRef(branch, 1, page(safe, 1, 2));
        });
        reconnect();

        assertEquals("0 - - - 4", contentOf(open("list")));
        assertEquals(5, open("list").add(scope, new Scan(5)));
    }

    @Test
    void aListIsRepairedOnceAfterEachLoss() {
        list("list", 0, 0, page(safe, 0, 2), branch(safe, 1, page(safe, 1, 2), page(safe, 2, 1)));
        loseTheShard();
        Ref header = open("list").ref();
        Scope raw = scope.raw();
        LossyCluster.await(() -> raw.read(header).longCount() == 4);
        raw.setRef(requireNonNull(raw.getRef(header, 1)), 1, page(doomed, 1, 1));
        assertEquals(3, open("list").size(scope), "a second walk would have filled that page up");
        loseTheShard();

        assertEquals("0 1 x x 4", contentOf(open("list")));
    }

    /** Each begins to append and to overwrite as soon as it has opened a list, while the others may still be repairing that. */
    @Test
    void programsThatOpenAListTogetherLoseNothingThatAnyOfThemWrites() throws Exception {
        int programs = 4;
        int lostPages = 12;
        List<String> names =
                IntStream.range(0, 10).mapToObj(each -> "list " + each).toList();
        for (String name : names) {
            Ref[] pages = new Ref[2 * lostPages];
            for (int page = 1; page <= pages.length; page++)
                pages[page - 1] = page(page == lostPages ? safe : doomed, page, page == lostPages ? 1 : 2);
            list(name, 0, 0, page(doomed, 0, 2), branch(safe, 1, pages));
        }
        loseTheShard();

        int end = lostPages * PAGE_SIZE + 1;
        List<Schema> schemas = IntStream.range(0, programs)
                .mapToObj(_ -> Schema.declare(cluster.connect(), Scan.class))
                .toList();
        for (String name : names) {
            var written = new ConcurrentSkipListMap<Long, Scan>();
            var start = new CyclicBarrier(programs);
            List<Callable<Boolean>> racers = new ArrayList<>();
            for (Schema own : schemas) {
                int program = racers.size();
                racers.add(() -> {
                    start.await();
                    HeapList<Scan> list = HeapList.open(own, name, Scan.class);
                    TypedScope mine = own.scope();
                    for (long index = program; index < end - 1; index += programs) {
                        Scan scan = new Scan(-index);
                        list.set(mine, index, mine.allocate(Scan.class, scan));
                        written.put(index, scan);
                        written.put(list.add(mine, scan), scan);
                    }
                    return true;
                });
            }
            try (var threads = Executors.newFixedThreadPool(programs)) {
                for (var done : threads.invokeAll(racers)) done.get();
            }
            written.put(end - 1L, new Scan(end - 1));
            var found = new TreeMap<Long, Scan>();
            open(name).forEach(entry -> found.put(entry.key(), entry.value()));
            assertEquals(written, found);
            assertEquals(
                    List.of(2L * end - 1, 2L * end - 1),
                    List.of((long) found.size(), open(name).size(scope)));
        }
    }
}
