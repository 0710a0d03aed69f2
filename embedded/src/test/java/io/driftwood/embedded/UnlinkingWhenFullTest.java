package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** X5: a transaction that only unlinks commits on a full heap. */
@Timeout(300)
class UnlinkingWhenFullTest {
    private static final int KEYS = 400;
    private static final int MAX_MISSED_DEADLINES = 200;

    @Immutable
    record Crate(long number) {
        static final Index<Crate, Long> BY_NUMBER = Index.of("number", Long.class, Crate::number);
    }

    private @Nullable EmbeddedCluster started;

    /** Each test fills one of its own. */
    private EmbeddedCluster start(int megabytes) {
        started = EmbeddedCluster.start(3, megabytes);
        started.awaitSettled();
        return started;
    }

    @AfterEach
    void close() {
        if (started != null) started.close();
    }

    @Test
    void keysOfAMapWithAnIndexAreRemoved() {
        EmbeddedCluster cluster = start(12);
        Driftwood heap = cluster.connect();
        Schema schema = Schema.declare(heap, Crate.class);
        try (Scope raw = heap.scope(Duration.ofSeconds(30));
                Scope hoard = heap.scope(Duration.ofMillis(500));
                var crates = HeapMap.open(schema, "crates", Long.class, Crate.class, Crate.BY_NUMBER)) {
            TypedScope scope = schema.in(raw);
            for (long key = 0; key < KEYS; key++) crates.put(scope, key, new Crate(key));
            fillEveryShard(cluster, hoard);

            for (long key = 0; key < KEYS; key++) crates.remove(scope, key);
            assertNull(crates.get(scope, 0L));
            assertEquals(0, crates.size(scope));
        }
    }

    @Test
    void elementsOfAListAreSetToNull() {
        EmbeddedCluster cluster = start(12);
        Driftwood heap = cluster.connect();
        Schema schema = Schema.declare(heap, Crate.class);
        try (TypedScope scope = schema.in(heap.scope(Duration.ofSeconds(30)));
                Scope hoard = heap.scope(Duration.ofMillis(500));
                var crates = HeapList.open(schema, "crates", Crate.class)) {
            for (long at = 0; at < KEYS; at++) crates.add(scope, new Crate(at));
            fillEveryShard(cluster, hoard);

            for (long at = 0; at < KEYS; at++) crates.set(scope, at, null);
            for (long at = 0; at < KEYS; at++) assertNull(crates.get(scope, at));
        }
    }

    record Line(String number, String padding) {}

    @Immutable
    record Paper(List<String> numbers, String padding) {
        static final Index<Paper, Line> BY_LINE = Index.on("line", Line.class, "(numbers[],padding)");

        Paper(int first, int step, int count, int padding) {
            this(
                    IntStream.range(0, count)
                            .mapToObj(i -> "" + (100_000 + first + i * step))
                            .toList(),
                    "x".repeat(padding));
        }
    }

    @Test
    void soAreManyKeysOfAnOverfilledLeaf() {
        EmbeddedCluster cluster = start(12);
        Driftwood heap = cluster.connect();
        Schema schema = Schema.declare(heap, Paper.class);
        try (TypedScope scope = schema.in(heap.scope(Duration.ofSeconds(30)));
                Scope hoard = heap.scope(Duration.ofMillis(500));
                var papers = HeapMap.create(schema, Integer.class, Paper.class, Paper.BY_LINE)) {
            papers.put(scope, 0, new Paper(0, 1, 10, 0));
            // Writers that overlap may overfill a leaf, but that is chance.
            Ref leaf = requireNonNull(scope.raw().getRef(papers.ref(), 1));
            scope.update(tx -> IntStream.range(0, 80)
                    .forEach(i -> tx.raw().putEntry(leaf, new byte[] {0, 0, (byte) i}, 128, leaf)));
            fillEveryShard(cluster, hoard);

            papers.remove(scope, 0);
            assertEquals(80, scope.raw().read(leaf).refCount());
        }
    }

    @Test
    void soAreLongKeysAllOverAnIndex() {
        EmbeddedCluster cluster = start(40);
        Driftwood heap = cluster.connect();
        Schema schema = Schema.declare(heap, Paper.class);
        try (TypedScope scope = schema.in(heap.scope(Duration.ofSeconds(30)));
                Scope hoard = heap.scope(Duration.ofMillis(500));
                var papers = HeapMap.create(schema, Integer.class, Paper.class, Paper.BY_LINE)) {
            papers.put(scope, -1, new Paper(0, 30, 480, 1000));
            for (int key = 0; key < 30; key++) papers.put(scope, key, new Paper(480 * key, 1, 480, 1000));
            fillEveryShard(cluster, hoard);

            assertDoesNotThrow(() -> {
                papers.remove(scope, -1);
            });
            assertEquals(
                    30 * 480, papers.find(scope, Paper.BY_LINE, Range.all()).count());
        }
    }

    private static void fillEveryShard(EmbeddedCluster cluster, Scope hoard) {
        cluster.awaitCollection();
        for (int bytes : new int[] {100_000, 4000, 200, 0})
            for (var shard : cluster.status().shards()) fill(hoard, shard.id(), bytes);
    }

    /** A refusal waits for room until near its deadline, so that is short, and a slow machine may miss it. */
    private static void fill(Scope hoard, int shard, int bytes) {
        for (int missed = 0; missed < MAX_MISSED_DEADLINES; ) {
            try {
                hoard.allocate(Place.onShard(shard), Draft.of().bytes(new byte[bytes]));
            } catch (HeapFullException full) {
                return;
            } catch (RefusedException | OutcomeUnknownException slow) {
                missed++; // There may be room still.
            }
        }
        throw new AssertionError("shard " + shard + " never said that it was full");
    }
}
