package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B12: what the comparison of an index with its map may cost a program whose function has never changed. */
class IndexCheckTest extends IndexCase {
    @Immutable
    record Text(List<Integer> words) {}

    @Immutable
    record Photo(int number, byte[] pixels) {}

    private static final Index<Photo, Integer> NEXT = Index.of("next", Integer.class, it -> it.number + 1);

    private static final int TEXTS = 1500;

    private final AtomicInteger slowCalls = new AtomicInteger();
    private final AtomicInteger calls = new AtomicInteger();
    private final Index<Text, Integer> byWord = Index.ofEach("word", Integer.class, it -> {
        calls.incrementAndGet();
        return it.words;
    });

    IndexCheckTest(Driftwood heap) {
        super(heap);
    }

    private static void fill(Program<Text> program, int texts, int words) {
        program.map()
                .load(
                        IntStream.range(0, texts)
                                .mapToObj(i -> Map.entry(
                                        "k" + i,
                                        new Text(IntStream.range(0, words)
                                                .mapToObj(word -> word * texts + i)
                                                .toList()))),
                        _ -> {});
    }

    @Test
    void openTriesEachValueOnceHoweverManyKeysItHas() {
        fill(open(Text.class), 10, 100);
        open(Text.class, byWord);
        calls.set(0);
        open(Text.class, byWord);
        assertEquals(10, calls.get());
    }

    @Test
    void openHoldsOnlyAFewLargeValuesAtOnce(EmbeddedCluster cluster) throws Exception {
        Schema schema = Schema.declare(heap, Photo.class);
        try (var map = HeapMap.open(schema, "photos", Integer.class, Photo.class, NEXT);
                TypedScope scope = schema.in(heap.scope(Duration.ofMinutes(1)))) {
            for (int i = 0; i < 60; i++) map.put(scope, i, new Photo(i, new byte[500_000]));
        }
        SmallJvm.run(56, Opener.class, cluster.seeds().getFirst());
    }

    static final class Opener {
        private Opener() {}

        public static void main(String[] seeds) {
            try (Driftwood heap = Driftwood.connect(
                    Options.seeds(seeds).connectTimeout(Duration.ofMinutes(1)).deadline(Duration.ofMinutes(1)))) {
                HeapMap.open(Schema.declare(heap, Photo.class), "photos", Integer.class, Photo.class, NEXT)
                        .close();
            }
        }
    }

    @Test
    void aSearchLeavesForLaterWhatItHasNoTimeToCheck() {
        assertEquals(1, searchAfterAnotherHasBuilt(Text::words, 7));
        assertTrue(slowCalls.get() < TEXTS, slowCalls + " entries were tried");
    }

    @Test
    @KnownBug("changed-index-misses-entries")
    void aChangeThatOnlyAnUncheckedEntryShowsHidesNoEntry() {
        try {
            assertEquals(1, searchAfterAnotherHasBuilt(it -> it.equals(last) ? List.of(-1) : it.words, -1));
        } catch (DeclarationException refusal) {
            assertFalse(refusal.mayHaveTakenEffect());
        }
    }

    private Text last = new Text(List.of());

    /** To try the function on every entry would take longer than the transaction has. */
    private long searchAfterAnotherHasBuilt(Function<Text, List<Integer>> words, int word) {
        Index<Text, Integer> slow = Index.ofEach("word", Integer.class, it -> {
            slowCalls.incrementAndGet();
            heap.after(Duration.ofMillis(10)).join();
            return words.apply(it);
        });
        Program<Text> program = open(Text.class, slow.withoutBuilding());
        fill(open(Text.class), TEXTS, 1);
        open(Text.class, byWord);
        last = program.map().stream(program.scope()).toList().getLast().value();
        try (TypedScope scope = Schema.declare(heap, Text.class).in(heap.scope(Duration.ofSeconds(12)))) {
            return scope.transact(tx -> program.map().find(tx, slow, word).count());
        }
    }
}
