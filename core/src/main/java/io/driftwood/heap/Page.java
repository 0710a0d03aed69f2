package io.driftwood.heap;

import static io.driftwood.wire.Invariants.check;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A block of memory cut into cells of one size. Which are taken is kept here, so freeing never touches the cell. */
final class Page {
    private static final int CELLS_FETCHED = 64;

    final int number;
    final long address;
    final int cellBytes;
    final int capacity;
    private final @Nullable HugePages source;
    private final long[] taken;
    private int firstWordWithRoom;

    /** The free cells of {@link #taken}'s words below this one have been fetched. */
    private int fetchedWords;

    /** Until a cell is given back they are taken in a row, which the processor foresees by itself. */
    private boolean hasHoles;

    /** Only so that the compiler cannot drop the loads that {@link #fetchFreeCells} makes. */
    long fetched;

    int used;

    /** Being emptied by compaction, so nothing new goes in. */
    boolean evacuating;

    /** Links in its size class's list of pages with room. */
    boolean listed;

    @Nullable
    Page previous;

    @Nullable
    Page next;

    /** @param huge where to try for its memory first, if anywhere */
    Page(int number, int cellBytes, int capacity, @Nullable HugePages huge) {
        this.number = number;
        this.cellBytes = cellBytes;
        this.capacity = capacity;
        this.taken = new long[(capacity + 63) / 64];
        long block = huge == null ? HugePages.NONE : huge.take();
        this.source = block == HugePages.NONE ? null : huge;
        this.address = source != null ? block : Blocks.allocate(sizeBytes() + Pages.SLACK_BYTES);
    }

    /** @param freer takes its memory if that came from {@link Blocks} */
    void free(LongConsumer freer) {
        if (source != null) source.free(address);
        else freer.accept(address);
    }

    long sizeBytes() {
        return (long) cellBytes * capacity;
    }

    /** The lowest free cell, so that objects made together lie together. */
    int take() {
        while (taken[firstWordWithRoom] == -1) firstWordWithRoom++;
        if (hasHoles && firstWordWithRoom >= fetchedWords) fetchFreeCells();
        int cell = firstWordWithRoom * 64 + Long.numberOfTrailingZeros(~taken[firstWordWithRoom]);
        check(cell < capacity, "a listed page has room");
        taken[firstWordWithRoom] |= 1L << cell;
        used++;
        return cell;
    }

    /** The holes that a sweep leaves are scattered and cold. Filled one by one, each would be a wait for memory of its own. */
    private void fetchFreeCells() {
        long sum = 0;
        int word = firstWordWithRoom;
        for (int cells = 0; cells < CELLS_FETCHED && word < taken.length; word++) {
            for (long free = ~taken[word]; free != 0; free &= free - 1, cells++) {
                int cell = word * 64 + Long.numberOfTrailingZeros(free);
                if (cell >= capacity) break;
                long start = address + (long) cellBytes * cell;
                sum += Memory.getLong(start) + Memory.getLong(start + cellBytes - Long.BYTES);
            }
        }
        fetchedWords = word;
        fetched = sum;
    }

    void give(int cell) {
        check((taken[cell >>> 6] & 1L << cell) != 0, "a cell is freed once");
        taken[cell >>> 6] &= ~(1L << cell);
        firstWordWithRoom = Math.min(firstWordWithRoom, cell >>> 6);
        fetchedWords = 0;
        hasHoles = true;
        used--;
    }
}
