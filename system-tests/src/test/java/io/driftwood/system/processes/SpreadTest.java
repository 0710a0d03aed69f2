package io.driftwood.system.processes;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.collections.SpreadProgress;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.system.Commands;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster of three nodes gets a fourth. */
class SpreadTest extends ClusterCase {
    /** The commands must print it as plain text. */
    private static final String ORDERS = "orders\u001b[2J\n";

    private static final int KEYS = 10_000;
    private static final Index<Order, Integer> BY_PORT = Index.of("port", Integer.class, Order::port);

    @Immutable
    record Order(int port) {}

    record Counter(int count) {}

    @Test
    void newShardsTakeTheirShareOfMapsThatAreInUse() {
        start(plan(3)).awaitSettled(PATIENCE);
        Commands driftwood = new Commands(directory());
        Driftwood heap = closing(
                Driftwood.connect(cluster().options().connectTimeout(PATIENCE).deadline(PATIENCE)));
        Schema schema = Schema.declare(heap, Order.class, Counter.class);
        TypedScope scope = schema.in(heap.scope(PATIENCE));
        HeapMap.open(schema, ORDERS, Integer.class, Order.class)
                .load(IntStream.range(0, KEYS).mapToObj(key -> Map.entry(key, new Order(key))), _ -> {});
        var orders = HeapMap.open(schema, ORDERS, Integer.class, Order.class, BY_PORT);
        var counters = HeapMap.open(schema, "counters", Integer.class, Counter.class);
        counters.load(IntStream.range(0, KEYS).mapToObj(key -> Map.entry(key, new Counter(key))), _ -> {});
        scope.setRoot("plain", scope.allocate(Counter.class, new Counter(0)));
        List<Integer> old = shardsOf(heap);
        cluster().addNode();
        cluster().awaitSettled(PATIENCE);
        await("the program to hear of the new shards", () -> shardsOf(heap).size() > old.size());
        // A status leaves the advice out if it can't look at the maps at once.
        String advice = "little or none of the map 'orders?[2J?'. Run `driftwood spread`";
        await("the advice", () -> driftwood.succeeds("status --dir cluster").contains(advice));
        driftwood.fails("spread --dir cluster counters plain", "the root 'plain' is not a map");

        AtomicBoolean isOver = new AtomicBoolean();
        var writer = CompletableFuture.runAsync(
                () -> {
                    for (int i = 0; !isOver.get(); i++) orders.put(scope, i % KEYS, new Order(-i));
                },
                Thread::startVirtualThread);
        driftwood.succeeds(
                "spread --dir cluster", "orders?[2J?: ", "leaves moved.", "stay, since their values are mutable");
        isOver.set(true);
        writer.join();
        assertEquals(KEYS, (long)
                scope.transact(tx -> orders.find(tx, BY_PORT, Range.all()).count()));
        assertFalse(driftwood.succeeds("status --dir cluster").contains("driftwood spread"));

        SpreadProgress end = counters.spread((_, counter) -> counter, _ -> {});
        assertEquals(0, end.remaining() + end.withMutableValues() + end.passedOver());
        long onNewShards = counters.stream(scope)
                .filter(entry -> !old.contains(entry.handle().ref().homeShard()))
                .count();
        assertTrue(onNewShards > KEYS / 5 && onNewShards < KEYS / 3, () -> onNewShards + " are on new shards");
        for (int key = 0; key < KEYS; key += 97)
            assertEquals(key, requireNonNull(counters.get(scope, key)).count());
        SpreadProgress again = counters.spread((_, counter) -> counter, _ -> {});
        assertEquals(0, again.surplus() + again.rewritten());
    }
}
