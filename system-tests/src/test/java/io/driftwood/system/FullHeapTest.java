package io.driftwood.system;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.client.Draft;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Letting go of something never needs room, or a full heap could not be emptied. */
class FullHeapTest extends SmallCluster {
    private static final int BUCKET_ENTRIES = 64;

    record Item(long value) {}

    @HeapName("Leg")
    record FirstLeg(long hours) {}

    @HeapName("Leg")
    record SecondLeg(long hours, @Nullable Ref next) {}

    @HeapName("Leg")
    record ThirdLeg(long hours, @Nullable Ref next, long a, long b, long c, long d, long e, long f) {
        static final Field<ThirdLeg, Ref> NEXT = Field.of(ThirdLeg::next);
    }

    @Override
    long memoryBytes() {
        return 48 << 20;
    }

    /** So that one shard can be full while the others are not. */
    @Override
    ClusterPlan adjust(ClusterPlan plan) {
        return plan.nodeOptions("--shard-cap=16m");
    }

    @Test
    void aFullShardStopsOnlyWhatHasNowhereElseToGo() {
        Schema.declare(heap, FirstLeg.class);
        Schema older = Schema.declare(heap, SecondLeg.class);
        Schema schema = Schema.declare(heap, Item.class, ThirdLeg.class);
        try (TypedScope scope = schema.scope();
                TypedScope hasty = schema.in(heap.scope(Duration.ofSeconds(4)));
                HeapMap<String, Item> map = HeapMap.create(schema, String.class, Item.class);
                HeapMap<String, Item> stuck = HeapMap.create(schema, String.class, Item.class);
                HeapList<Item> list = HeapList.create(schema, Item.class, 1000, 100)) {
            Handle<Item> item = scope.allocate(Item.class, new Item(1));
            Handle<Item> another = scope.allocate(Item.class, new Item(2));
            Ref leg = scope.raw().allocate(older.encode(new SecondLeg(1, item.ref())));
            for (int i = 0; i < BUCKET_ENTRIES; i++) {
                map.put(scope, "k" + i, item);
                stuck.put(scope, "k" + i, item);
            }
            int home = requireNonNull(scope.raw().getRef(map.ref(), 0)).homeShard();

            fill(scope.raw(), home % 3 + 1);
            assertNull(map.put(hasty, "one more", item));
            assertEquals(item, map.remove(hasty, "k0"));

            for (int shard = 1; shard <= 3; shard++) fill(scope.raw(), shard);
            assertThrows(HeapFullException.class, () -> stuck.put(hasty, "one more", item));
            assertEquals(item, stuck.put(hasty, "k1", another));
            assertThrows(HeapFullException.class, () -> stuck.put(hasty, "one more", item));
            assertEquals(item, stuck.remove(hasty, "k0"));
            assertTrue(stuck.compareAndSet(hasty, "k1", another, null));
            assertNull(stuck.handle(scope, "k0"));
            assertEquals(item, stuck.handle(scope, "k2"));

            list.set(scope, 5, null);
            assertFalse(list.compareAndSet(scope, 5, item, null));
            assertTrue(list.compareAndSet(scope, 5, null, null));
            hasty.set(Handle.of(ThirdLeg.class, leg), ThirdLeg.NEXT, null);
        }
    }

    /** Leaves no room on the shard for the smallest object, for as long as the holder is open. */
    private void fill(Scope holder, int shard) {
        for (int size : new int[] {1 << 20, 1 << 16, 1 << 12, 256, 0}) {
            while (true) {
                try (Scope brief = heap.scope(Duration.ofMillis(400))) {
                    holder.keep(allocate(brief, shard, size));
                } catch (HeapFullException full) {
                    assertTrue(String.valueOf(full.getMessage()).matches(".*at its limit of \\d+ bytes\\. .*"));
                    break;
                } catch (RefusedException slow) {
                    // A busy machine may not answer in so short a time.
                }
            }
        }
    }

    private Ref allocate(Scope scope, int shard, int size) {
        try {
            return scope.allocate(
                    Place.onShard(shard), size == 0 ? Draft.of() : Draft.of().bytes(new byte[size]));
        } catch (OutcomeUnknownException late) {
            return (Ref) heap.await(late.outcome());
        }
    }
}
