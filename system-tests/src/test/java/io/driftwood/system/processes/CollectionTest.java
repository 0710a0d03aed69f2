package io.driftwood.system.processes;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.wire.ClusterStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CollectionTest extends ClusterCase {
    private static final long SMALL_NODE_BYTES = 128 << 20;
    private static final int CARGO_BYTES = 16 << 10;

    @Test
    void tenTimesTheClustersMemoryIsAllocatedInCrossNodeCyclesBesideARootedGraph() {
        start(plan(3).memory(SMALL_NODE_BYTES));
        Driftwood heap = connect();
        int rooted = 300;
        try (Scope scope = heap.scope()) {
            scope.setRoot("ring", ring(scope, shardsOf(heap), rooted, 100));
        }
        AtomicLong left = new AtomicLong(10 * 3 * SMALL_NODE_BYTES);
        Runnable litter = () -> {
            while (left.getAndAdd(-6L * CARGO_BYTES) > 0) {
                try (Scope scope = heap.scope()) {
                    ring(scope, shardsOf(heap), 6, CARGO_BYTES); // any refusal fails the test
                }
            }
        };
        IntStream.range(0, 4)
                .mapToObj(_ -> CompletableFuture.runAsync(litter, Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);

        heap.close();
        awaitExactly(rooted);
        try (Scope scope = connect().scope()) {
            Ref first = requireNonNull(scope.getRoot("ring"));
            Ref at = first;
            for (int i = 0; i < rooted; i++) {
                View link = scope.read(at);
                assertArrayEquals(cargo(i, 100), link.getBytes(0));
                at = requireNonNull(link.getRef(0));
            }
            assertEquals(first.id(), at.id());
        }
    }

    /** A cycle in which every link leads to another shard. */
    private static Ref ring(Scope scope, List<Integer> shards, int length, int cargoBytes) {
        return scope.transact(tx -> {
            List<Ref> links = IntStream.range(0, length)
                    .mapToObj(i -> tx.declare(Place.onShard(shards.get(i % shards.size()))))
                    .toList();
            for (int i = 0; i < length; i++)
                tx.define(
                        links.get(i),
                        Draft.of().refs(links.get((i + 1) % length)).bytes(cargo(i, cargoBytes)));
            return links.getFirst();
        });
    }

    private static byte[] cargo(int number, int bytes) {
        byte[] cargo = new byte[bytes];
        new SplittableRandom(number).nextBytes(cargo);
        return cargo;
    }

    @Test
    void aFullHeapRefusesAndRecoversOnceReferencesAreDropped() {
        start(plan(3).memory(SMALL_NODE_BYTES));
        Driftwood heap = connect();
        Place place = Place.onShard(shardsOf(heap).getFirst());
        Draft large = Draft.of().bytes(cargo(0, 256 << 10));
        int fitted;
        try (Scope scope = heap.scope()) {
            Ref holder = scope.allocate(place, Draft.of(0, 4096, 0, 0));
            scope.setRoot("holder", holder);
            int[] count = {0};
            assertThrows(HeapFullException.class, () -> {
                for (; ; count[0]++) {
                    try (Scope brief = heap.scope()) {
                        brief.setRef(holder, count[0], brief.allocate(place, large));
                    }
                }
            });
            fitted = count[0];
            // Reads and unlinking keep room to run.
            assertArrayEquals(cargo(0, 256 << 10), scope.getBytes(requireNonNull(scope.getRef(holder, 0)), 0));
            for (int i = 0; i < fitted; i++) scope.setRef(holder, i, null);
        }
        try (Scope scope = heap.scope()) {
            for (int i = 0; i < fitted * 9 / 10; i++) insist(() -> scope.allocate(place, large));
        }
    }

    @Test
    void aHubAWideObjectAndALongChainAreKeptAndThenCollected() {
        start(plan(3).memory(2L << 30));
        Driftwood heap = connect();
        List<Integer> shards = shardsOf(heap);
        int spokes = 1_000_000;
        int width = 100_000;
        int length = 1_000_000;
        try (Scope scope = heap.scope(PATIENCE)) {
            Ref hub = scope.allocate(Place.onShard(shards.get(0)), Draft.of().longs(42));
            scope.setRoot("spokes-1", chain(heap, scope, shards.get(1), spokes / 2, hub));
            scope.setRoot("spokes-2", chain(heap, scope, shards.get(2), spokes / 2, hub));
            scope.setRoot("chain", chain(heap, scope, shards.get(0), length, null));
        }
        heap.close();
        awaitExactly(1 + spokes + length);
        long marks = marksSent(awaitCycles(1));
        long before = cluster().status().cycle().cycle();
        ClusterStatus after = awaitCycles(1);
        long cycles = after.cycle().cycle() - before + 1;
        assertTrue(marksSent(after) - marks <= 10 * cycles, "the hub's marks were not filtered");

        heap = connect();
        try (Scope scope = heap.scope(PATIENCE)) {
            scope.setRoot("wide", wide(scope, shards, width));
        }
        heap.close();
        awaitExactly(1 + spokes + length + 1 + width);

        try (Scope scope = connect().scope(PATIENCE)) {
            Ref hub = requireNonNull(scope.getRef(requireNonNull(scope.getRoot("spokes-1")), 1));
            assertEquals(42, scope.getLong(hub, 0));
            Ref last = requireNonNull(scope.getRef(requireNonNull(scope.getRoot("wide")), width - 1));
            assertEquals(width - 1, scope.getLong(last, 0));
            for (String root : scope.listRoots("", 10)) scope.removeRoot(root);
        }
        awaitExactly(0);
    }

    /** Each object points to the one before it, and to the hub if there is one. */
    private static Ref chain(Driftwood heap, Scope keeper, int shard, int length, @Nullable Ref hub) {
        Ref newest = null;
        for (int made = 0; made < length; made += 1000) {
            try (Scope scope = heap.scope(PATIENCE)) {
                Batch batch = scope.batch(Place.onShard(shard));
                for (int i = 0; i < 1000; i++)
                    newest = batch.allocate(Draft.of().refs(newest, hub));
                batch.commit();
                newest = keeper.keep(requireNonNull(newest));
            }
        }
        return requireNonNull(newest);
    }

    private static Ref wide(Scope scope, List<Integer> shards, int width) {
        List<Ref> leaves = new ArrayList<>();
        while (leaves.size() < width) {
            Batch batch = scope.batch(Place.onShard(shards.get(leaves.size() / 1000 % shards.size())));
            for (int i = 0; i < 1000; i++) leaves.add(batch.allocate(Draft.of().longs(leaves.size())));
            batch.commit();
        }
        return scope.allocate(Draft.of().refs(leaves.toArray(Ref[]::new)));
    }

    private static long marksSent(ClusterStatus status) {
        return status.shards().stream()
                .flatMap(shard -> shard.members().stream())
                .mapToLong(member -> member.stats().marksSent())
                .sum();
    }

    /** After three more complete cycles every member must count just these objects. */
    private void awaitExactly(long objects) {
        awaitCycles(3);
        cluster().await("count " + objects, PATIENCE, status -> status.objects() == objects && membersAgree(status));
    }

    /** Returns once every node has reported since. */
    private ClusterStatus awaitCycles(int count) {
        Driftwood heap = connect();
        long goal = cluster().status().fullCycles() + count;
        cluster().await("complete " + count + " cycles", PATIENCE, status -> {
            if (status.fullCycles() < goal && status.cycle().phase().equals("IDLE"))
                heap.operator().collect();
            return status.fullCycles() >= goal;
        });
        heap.close();
        return cluster().awaitSettled(PATIENCE);
    }
}
