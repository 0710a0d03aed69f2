package io.driftwood.heap;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;

/** How a heap goes on from the references that another has given out, in a conversion, a restore or a salvage. */
public final class Adoption {
    private final Heap heap;
    private final SlotAllocator slots;
    private final HeapRecords records;

    Adoption(Heap heap, SlotAllocator slots, HeapRecords records) {
        this.heap = heap;
        this.slots = slots;
        this.records = records;
    }

    /** For an empty heap. Each of its slots is then to be adopted once. */
    public void inherit(int slotCount, int baseGeneration) {
        check(slots.end() == 0, "only an empty heap inherits slots");
        slots.raiseBaseGeneration(baseGeneration);
        slots.extendTo(slotCount);
    }

    /** Makes a blank object that has this very reference. Its word gets a table, so its neighbours may be of any size. */
    public void adopt(long ref) {
        adoptFree(Refs.slot(ref), Refs.generation(ref));
        putBlank(ref);
    }

    /** H1: the slot is free, and will give out only later generations than this. */
    public void adoptFree(int slot, int generation) {
        check(!heap.isLive(slot), "H1: a slot is adopted once");
        int highest = Math.max(heap.generationOf(slot >>> 6), Tags.generation(generation));
        slots.restoreTag(slot >>> 6, Tags.of(SizeClasses.UNSIZED, highest));
    }

    /** T7: as {@link #adopt}, in a heap that is in use, for a lost reference whose slot is free. */
    public void reinstate(long ref) {
        check(heap.isLost(ref), "H1: only a lost reference is given an object again");
        slots.reserve(Refs.slot(ref), Refs.generation(ref));
        heap.beforeRebuild(Refs.slot(ref) >>> 6);
        putBlank(ref);
    }

    private void putBlank(long ref) {
        check(heap.isLocal(ref), "a heap adopts only its own shard's references");
        records.restoreObject(
                Refs.slot(ref), Refs.generation(ref), Cells.NO_ROOM, StoredImages.BLANK, 0, StoredImages.BLANK.length);
        heap.allocated++;
    }

    /** H10: the slots of a word whose objects were made before the latest loss. */
    public long ofEarlierEras(int word) {
        return slots.ofEarlierEras(word);
    }

    /** H9: passes over the references that the former cluster may have given out since this state of its heap. */
    public void skipGenerations(long luck) {
        slots.skipGenerations(luck);
    }
}
