package io.driftwood.shard.activity;

import io.driftwood.heap.Heap;
import io.driftwood.wire.activity.ShardUsage;
import io.driftwood.wire.activity.TypeUsage;
import java.util.Comparator;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One pass over a shard's slots, which adds up its objects by type. The heap goes on changing, so the sums are of no one instant. */
final class UsageScan {
    /** M4. Each object may be a miss of the cache and of the TLB, and that still comes to under half a millisecond. */
    private static final int SLICE_SLOTS = 2048;

    private final Heap heap;
    private final Int2ObjectHashMap<Sum> byType = new Int2ObjectHashMap<>();

    /** Slots that are first used later are left out, so a shard that grows quickly can't keep it from ending. */
    private final int endSlot;

    private int nextSlot;

    @Nullable
    ShardUsage result;

    private static final class Sum {
        long objects;
        long bytes;
    }

    UsageScan(Heap heap) {
        this.heap = heap;
        this.endSlot = heap.slotCount();
    }

    void slice() {
        int end = Math.min(endSlot, nextSlot + SLICE_SLOTS);
        for (int slot = heap.live().next(nextSlot, end);
                slot < end;
                slot = heap.live().next(slot + 1, end)) {
            Sum sum = byType.computeIfAbsent(heap.type(slot), _ -> new Sum());
            sum.objects++;
            sum.bytes += heap.countedBytes(slot);
        }
        nextSlot = end;
        if (nextSlot < endSlot) return;
        result = new ShardUsage(
                heap.overheadBytes(),
                byType.entrySet().stream()
                        .map(each -> new TypeUsage(each.getKey(), each.getValue().objects, each.getValue().bytes))
                        .sorted(Comparator.comparingInt(TypeUsage::type))
                        .toList());
    }
}
