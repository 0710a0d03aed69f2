package io.driftwood.heap;

import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;

/**
 * Brings many objects into the cache together. Java has no prefetch instruction, but loads that do not depend on one another,
 * in a loop short enough for the processor to run far ahead, come to the same thing.
 *
 * <p>It goes a level at a time. Each has what was {@link #add added}, which may be what the fields that were {@link #follow followed}
 * from the one before have led to. Whatever is not on this shard, or finds no room, is left out. A level is good only until the heap next
 * frees, moves or reshapes an object (H3).
 */
public final class FetchBatch {
    private static final int LEVEL_OBJECTS = 1024;
    private static final int MAX_CELLS = 2048;

    private final Heap heap;

    /** The level's slots, and once it is fetched its addresses. Each has a note that only the caller understands. */
    private final long[] objects = new long[LEVEL_OBJECTS];

    private final long[] notes = new long[LEVEL_OBJECTS];
    private int added;
    private int fetched;
    private long layoutVersion;

    /** The addresses of the fields that lead to the next level. */
    private final long[] fields = new long[LEVEL_OBJECTS];

    private final long[] nextNotes = new long[LEVEL_OBJECTS];
    private int followed;

    private final long[] cells = new long[MAX_CELLS];
    private int cellCount;

    public FetchBatch(Heap heap) {
        this.heap = heap;
    }

    public boolean isFull() {
        return added == LEVEL_OBJECTS || cellCount == MAX_CELLS;
    }

    /** Takes any 64 bits. */
    public void add(long ref, long note) {
        if (added == LEVEL_OBJECTS) return;
        fetched = 0;
        objects[added] = Refs.slot(ref);
        notes[added] = note;
        added += isHere(ref);
    }

    /** The same for a blank that is to be filled, or an object that is only to be checked. */
    public void addCell(long ref) {
        if (cellCount == MAX_CELLS) return;
        cells[cellCount] = Refs.slot(ref);
        cellCount += isHere(ref);
    }

    /** 1 or 0. Which shard a reference is on is a toss-up, so nothing branches on it. */
    private int isHere(long ref) {
        return heap.localBit(ref) & ((Refs.slot(ref) - heap.slotCount()) >>> 31);
    }

    /** Reads the fields that have been followed, and returns how many they are. They can be asked for until the next {@link #follow}. */
    public int arrive() {
        int count = followed;
        if (count > 0) checkLayout();
        for (int i = 0; i < count; i++) fields[i] = Memory.getLong(fields[i]);
        followed = 0;
        return count;
    }

    /** Fetches the next level, and returns how many objects that has. */
    public int fetch() {
        if (cellCount > 0) heap.cells().fetchBlanks(cells, cellCount);
        cellCount = 0;
        if (added > 0) heap.cells().locate(objects, added);
        fetched = added;
        added = 0;
        layoutVersion = heap.layoutVersion();
        return fetched;
    }

    public long arrival(int index) {
        return fields[index];
    }

    public long noteOfArrival(int index) {
        return nextNotes[index];
    }

    public long note(int index) {
        return notes[index];
    }

    /** Puts the targets of these fields of one of the level's objects in the next level, as far as it has such fields. */
    public void follow(int index, int firstField, int lastField, long note) {
        checkLayout();
        long address = objects[Heap.below(fetched, index, "object of a batch")];
        int last = Math.min(lastField, ObjectLayout.refs(Memory.getLong(address)) - 1);
        for (int field = Math.max(0, firstField); field <= last && followed < LEVEL_OBJECTS; field++) {
            fields[followed] = address + ObjectLayout.refOffset(field);
            nextNotes[followed++] = note;
        }
    }

    /** Fetches a reference field of one of the level's objects, if it has it, but not its target. */
    public void fetchField(int index, int field) {
        checkLayout();
        long address = objects[Heap.below(fetched, index, "object of a batch")];
        if (field >= 0 && field < ObjectLayout.refs(Memory.getLong(address)))
            heap.cells().fetched += Memory.getLong(address + ObjectLayout.refOffset(field));
    }

    private void checkLayout() {
        if (layoutVersion != heap.layoutVersion()) throw new HeapAccessException("a batch that is out of date");
    }
}
