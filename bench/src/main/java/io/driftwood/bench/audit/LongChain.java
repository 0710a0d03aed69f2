package io.driftwood.bench.audit;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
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
    private static final int WAGONS_PER_TRANSACTION = 2000;

    record Wagon(@Nullable Handle<Wagon> next, long number) {}

    private LongChain() {}

    /** Puts one under a named root. */
    public static void add(Driftwood heap, String root, long length, long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        ShardPicker picker = new ShardPicker(heap.nodes(), 0, true);
        try (TypedScope scope = Schema.declare(heap, Wagon.class).scope()) {
            Handle<Wagon> head = null;
            int shard = picker.awayFrom(0, random);
            for (long number = 0; number < length; number += WAGONS_PER_TRANSACTION) {
                int[] shards = new int[(int) Math.min(length - number, WAGONS_PER_TRANSACTION)];
                for (int i = 0; i < shards.length; i++) {
                    if (random.nextDouble() >= FreightWorkload.LOCALITY) shard = picker.awayFrom(shard, random);
                    shards[i] = shard;
                }
                head = extend(scope, head, number, shards);
            }
            scope.setRoot(root, head);
        }
    }

    private static @Nullable Handle<Wagon> extend(
            TypedScope scope, @Nullable Handle<Wagon> tail, long first, int[] shards) {
        return scope.<@Nullable Handle<Wagon>>transact(tx -> {
            Handle<Wagon> head = tail;
            for (int i = 0; i < shards.length; i++)
                head = tx.create(new Wagon(head, first + i), Place.onShard(shards[i]));
            return head;
        });
    }
}
