package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** M2: transactions that share no object, each of which is just larger than a shard's room for locks. There is no fault. */
class LargeTransactionsTest extends ThreeNodeCase {
    private static final int SHARDS = 8;
    private static final int TABLE_BYTES = 8 << 10;
    private static final int OBJECTS_PER_SHARD = 10;

    /** So that an attempt takes tenths of a second, as one with thousands of objects would. */
    private static final long LATENCY_NS = 40 * MS;

    private final List<String> failures = new ArrayList<>();
    private int commits;

    LargeTransactionsTest() {
        super(crowded(Tuning.PRODUCTION), LATENCY_NS);
    }

    private static Tuning crowded(Tuning usual) {
        return new Tuning(
                usual.memoryLimitBytes(),
                usual.turnNs(),
                usual.diskNs(),
                usual.directory().withShardsPerNode(3).withTableBytes(TABLE_BYTES),
                usual.collector(),
                usual.replication(),
                usual.storage(),
                usual.budgetBytes());
    }

    @Test
    void thoseOfOneCallerAllCommit() {
        assertNoneFails(1);
    }

    @Test
    @KnownBug("large-transactions-refuse-each-other")
    void soDoThoseOfEight() {
        assertNoneFails(8);
    }

    private void assertNoneFails(int callers) {
        AsyncScope heap = connectOnceAtRest().scope().async();
        List<List<Ref>> owned = IntStream.range(0, callers)
                .mapToObj(caller -> allocate(heap, caller))
                .toList();
        long endNs = world.nowNs() + 3 * SECOND;
        await(CompletableFuture.allOf(
                owned.stream().map(objects -> addUntil(endNs, heap, objects)).toArray(CompletableFuture[]::new)));
        assertEquals(List.of(), failures, failures.size() + " failed, and " + commits + " committed");
    }

    private List<Ref> allocate(AsyncScope heap, int caller) {
        List<CompletableFuture<Ref>> made = IntStream.range(0, SHARDS * OBJECTS_PER_SHARD)
                .mapToObj(i -> heap.allocate(
                        Place.onShard(1 + (caller + i) % SHARDS), Draft.of().longs(0)))
                .toList();
        return made.stream().map(this::await).toList();
    }

    private CompletableFuture<Boolean> addUntil(long endNs, AsyncScope heap, List<Ref> objects) {
        if (world.nowNs() >= endNs) return completedFuture(true);
        return heap.transact(tx -> {
                    for (Ref object : objects) tx.add(object, 0, 1);
                    return completedFuture(true);
                })
                .handle((_, failure) -> {
                    if (failure == null) commits++;
                    else failures.add(failure.toString());
                    return true;
                })
                .thenCompose(_ -> addUntil(endNs, heap, objects));
    }
}
