package io.driftwood.heap;

import static io.driftwood.wire.Invariants.check;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of addresses, cut into cells of one size. It takes memory only where it has been written. A free cell is
 * <em>idle</em> until the kernel has been given those of its pages that no taken cell shares. Its arena's lock guards it.
 */
final class Slab {
    static final int BYTES = 4 << 20;

    /** Addresses are reserved for so many at a time, and any size of cell may use them again. */
    private static final int RESERVED_SLABS = 16;

    /** Page faults can wait for a discard, so a long stretch goes in pieces. */
    private static final int MAX_RUN_BYTES = 256 << 10;

    // By number. The class's lock guards their changes.
    private static final LongArrayList ADDRESSES = new LongArrayList();
    private static final IntArrayList SPARE_NUMBERS = new IntArrayList();
    private static volatile @Nullable Slab[] slabs = {};

    /** Free cells in a row, which are taken while their pages are discarded. */
    record Run(Slab slab, int from, int to) {
        void discard() {
            // What lies beyond the last cell is nobody's.
            long end = to == slab.capacity ? slab.address + BYTES : slab.addressOf(to);
            Memory.discard(slab.addressOf(from), end - slab.addressOf(from));
        }
    }

    final SlabArena arena;
    final int cellBytes;
    private final int number;
    private final long address;
    private final int capacity;

    // Each has the bit after its last cell set, which ends searches, and spares a BitSet the search for its length.
    private final BitSet taken = new BitSet();
    private final BitSet idle = new BitSet();

    private int takenCells;
    private int idleCells;
    /** No cell below this is free. */
    private int firstFree;

    private Slab(SlabArena arena, int cellBytes, int number) {
        this.arena = arena;
        this.cellBytes = cellBytes;
        this.number = number;
        this.address = ADDRESSES.getLong(number);
        this.capacity = BYTES / cellBytes;
        taken.set(capacity);
        idle.set(capacity);
    }

    static synchronized Slab open(SlabArena arena, int cellBytes) {
        if (SPARE_NUMBERS.isEmpty()) reserve();
        Slab slab = new Slab(arena, cellBytes, SPARE_NUMBERS.popInt());
        var all = slabs;
        all[slab.number] = slab;
        return slab;
    }

    private static void reserve() {
        long first = Memory.reserveSmallPages((long) RESERVED_SLABS * BYTES);
        for (int i = 0; i < RESERVED_SLABS; i++) {
            SPARE_NUMBERS.addInt(ADDRESSES.size());
            ADDRESSES.addLong(first + (long) i * BYTES);
        }
        slabs = Arrays.copyOf(slabs, ADDRESSES.size());
    }

    static synchronized void close(Slab slab) {
        var all = slabs;
        all[slab.number] = null;
        SPARE_NUMBERS.addInt(slab.number);
    }

    static Slab numbered(int number) {
        return Objects.requireNonNull(slabs[number]);
    }

    private long addressOf(int cell) {
        return address + (long) cellBytes * cell;
    }

    boolean hasRoom() {
        return takenCells < capacity;
    }

    boolean isUnused() {
        return takenCells == 0 && idleCells == 0;
    }

    int idleBytes() {
        return idleCells * cellBytes;
    }

    /** The lowest free cell, with this slab's number in its first word. */
    long take() {
        int cell = taken.nextClearBit(firstFree);
        check(cell < capacity, "a slab that is taken from has room");
        firstFree = cell + 1;
        taken.set(cell);
        takenCells++;
        if (idle.get(cell)) idleCells--;
        idle.clear(cell);
        Memory.putLong(addressOf(cell), number);
        return addressOf(cell);
    }

    void give(long cellAddress) {
        int cell = (int) (cellAddress - address) / cellBytes;
        check(taken.get(cell), "a block is freed once");
        release(cell, cell + 1);
        idle.set(cell);
        idleCells++;
    }

    /** Takes the first idle cells, with the free ones that may share their pages. There must be one. */
    Run takeIdleRun() {
        int first = idle.nextSetBit(0);
        int end = Math.min(taken.nextSetBit(first), first + Math.max(1, MAX_RUN_BYTES / cellBytes));
        int margin = Math.ceilDiv(Memory.pageBytes(), cellBytes);
        int from = Math.max(taken.previousSetBit(first) + 1, first - margin);
        int to = Math.min(taken.nextSetBit(end), end + margin);
        // Those in the far margin stay idle, since their other pages may be shared with cells beyond it.
        idleCells -= idle.get(first, end).cardinality();
        idle.clear(first, end);
        taken.set(from, to);
        takenCells += to - from;
        return new Run(this, from, to);
    }

    void release(int from, int to) {
        taken.clear(from, to);
        takenCells -= to - from;
        firstFree = Math.min(firstFree, from);
    }
}
