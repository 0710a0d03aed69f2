package io.driftwood.bench.audit;

import io.driftwood.client.Driftwood;
import io.driftwood.client.typed.Graph;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.FreightWorkload;
import io.driftwood.freight.ShardPicker;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A long linked list with 30% of its links between nodes: the worst case for a mark, which follows it hop by hop. */
public final class LongChain {
    private static final int WAGONS_PER_GRAPH = 2000;

    record Wagon(@Nullable Handle<Wagon> next, long number) {}

    private LongChain() {}

    /** Puts one under a named root. */
    public static void add(Driftwood heap, String root, long length, long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        ShardPicker picker = new ShardPicker(heap.nodes(), 0, true);
        try (TypedScope scope = Schema.declare(heap, Wagon.class).scope()) {
            Handle<Wagon> head = null;
            int shard = picker.awayFrom(0, random);
            for (long number = 0; number < length; ) {
                Graph graph = scope.graph();
                for (long end = Math.min(length, number + WAGONS_PER_GRAPH); number < end; number++) {
                    if (random.nextDouble() >= FreightWorkload.LOCALITY) shard = picker.awayFrom(shard, random);
                    Handle<Wagon> wagon = graph.declare(Wagon.class, shard);
                    graph.define(wagon, new Wagon(head, number));
                    head = wagon;
                }
                graph.commit();
            }
            scope.setRoot(root, head);
        }
    }
}
