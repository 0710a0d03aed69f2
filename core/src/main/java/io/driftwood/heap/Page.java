package io.driftwood.heap;

import static io.driftwood.wire.Invariants.check;

import org.jspecify.annotations.Nullable;

/** A block of memory cut into cells of one size. Which are taken is kept here, so freeing never touches the cell. */
final class Page {
    final int number;
    final long address;
    final int cellBytes;
    final int capacity;
    private final long[] taken;
    private int firstWordWithRoom;
    int used;

    /** Being emptied by compaction, so nothing new goes in. */
    boolean evacuating;

    /** Links in its size class's list of pages with room. */
    boolean listed;

    @Nullable
    Page previous;

    @Nullable
    Page next;

    Page(int number, int cellBytes, int capacity) {
        this.number = number;
        this.cellBytes = cellBytes;
        this.capacity = capacity;
        this.taken = new long[(capacity + 63) / 64];
        this.address = Memory.allocate(sizeBytes() + Pages.SLACK_BYTES);
    }

    long sizeBytes() {
        return (long) cellBytes * capacity;
    }

    /** The lowest free cell, so that objects made together lie together. */
    int take() {
        while (taken[firstWordWithRoom] == -1) firstWordWithRoom++;
        int cell = firstWordWithRoom * 64 + Long.numberOfTrailingZeros(~taken[firstWordWithRoom]);
        check(cell < capacity, "a listed page has room");
        taken[firstWordWithRoom] |= 1L << cell;
        used++;
        return cell;
    }

    void give(int cell) {
        check((taken[cell >>> 6] & 1L << cell) != 0, "a cell is freed once");
        taken[cell >>> 6] &= ~(1L << cell);
        firstWordWithRoom = Math.min(firstWordWithRoom, cell >>> 6);
        used--;
    }
}
