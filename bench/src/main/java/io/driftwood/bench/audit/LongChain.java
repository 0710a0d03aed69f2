package io.driftwood.bench.audit;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.freight.FreightWorkload;
import io.driftwood.freight.ShardPicker;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A deep graph with 30% of its links between nodes: the worst case for a mark, which goes one hop at a time. */
public final class LongChain {
    private static final int OBJECTS_PER_TRANSACTION = 2000;

    public enum Shape {
        ONE_WAY(1),
        TWO_WAY(1),
        /** Closed, and every link goes from one of two nodes to the other. */
        RING(1),
        /** Two rails, with a rung both ways at each link. */
        LADDER(2),
        /** Each link has six objects that are linked both ways, as a plan's are. */
        PLANS(7);

        private final int objectsPerLink;

        Shape(int objectsPerLink) {
            this.objectsPerLink = objectsPerLink;
        }

        /** How many objects it has, if about so many are wanted. */
        public long objects(long wanted) {
            return wanted / objectsPerLink * objectsPerLink;
        }
    }

    record Wagon(
            @Nullable Handle<Wagon> next,
            @Nullable Handle<Wagon> back,
            @Nullable Handle<Wagon> side) {
        static final Field<Wagon, Handle<Wagon>> NEXT = Field.of(Wagon::next);
        static final Field<Wagon, Handle<Wagon>> BACK = Field.of(Wagon::back);
        static final Field<Wagon, Handle<Wagon>> SIDE = Field.of(Wagon::side);
    }

    /** Where the building has got to. */
    private record End(
            @Nullable Handle<Wagon> first,
            @Nullable Handle<Wagon> link,
            @Nullable Handle<Wagon> rail,
            int shard) {}

    private final Shape shape;
    private final RandomGenerator random;
    private final ShardPicker picker;
    private final int firstShard;
    private final int secondShard;

    private LongChain(Driftwood heap, Shape shape, long seed) {
        this.shape = shape;
        this.random = new SplittableRandom(seed);
        this.picker = new ShardPicker(heap.nodes(), 0, true);
        this.firstShard = picker.awayFrom(0, random);
        this.secondShard = picker.awayFrom(firstShard, random);
    }

    /** Puts one under a named root. */
    public static void add(Driftwood heap, String root, Shape shape, long objects, long seed) {
        LongChain chain = new LongChain(heap, shape, seed);
        try (TypedScope scope = Schema.declare(heap, Wagon.class).scope()) {
            End end = new End(null, null, null, chain.firstShard);
            for (long left = objects / shape.objectsPerLink; left > 0; ) {
                long links = Math.min(left, OBJECTS_PER_TRANSACTION / shape.objectsPerLink);
                End from = end;
                end = scope.transact(tx -> chain.extend(tx, from, links));
                left -= links;
            }
            if (shape == Shape.RING && end.first != null) scope.set(end.first, Wagon.NEXT, end.link);
            scope.replaceRoot(root, end.link);
        }
    }

    private End extend(TypedTransaction tx, End from, long links) {
        End end = from;
        for (long i = 0; i < links; i++) {
            int shard = shape == Shape.RING ? firstShard + secondShard - end.shard : near(end.shard);
            Handle<Wagon> link = tx.create(new Wagon(end.link, null, null), Place.onShard(shard));
            Handle<Wagon> rail = null;
            if (shape == Shape.TWO_WAY && end.link != null) tx.set(end.link, Wagon.BACK, link);
            if (shape == Shape.LADDER) rail = tx.create(new Wagon(end.rail, link, null), Place.onShard(near(shard)));
            if (shape == Shape.PLANS) rail = tree(tx, null, shard, shape.objectsPerLink - 1);
            tx.set(link, Wagon.SIDE, rail);
            end = new End(end.first == null ? link : end.first, link, rail, shard);
        }
        return end;
    }

    private @Nullable Handle<Wagon> tree(
            TypedTransaction tx, @Nullable Handle<Wagon> parent, int parentShard, int objects) {
        if (objects == 0) return null;
        int shard = near(parentShard);
        Handle<Wagon> top = tx.declare(Wagon.class, Place.onShard(shard));
        tx.define(top, new Wagon(tree(tx, top, shard, objects / 2), parent, tree(tx, top, shard, (objects - 1) / 2)));
        return top;
    }

    private int near(int shard) {
        return random.nextDouble() < FreightWorkload.LOCALITY ? shard : picker.awayFrom(shard, random);
    }
}
