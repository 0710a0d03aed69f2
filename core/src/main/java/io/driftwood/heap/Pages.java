package io.driftwood.heap;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.ObjectLayout;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Memory for runs, tables and indirect objects, by segregated fits: pages of equal cells for small ones, and a page each
 * for large ones. None of this is replicated, so each member lays out and compacts its copy as it likes.
 *
 * <p>A <em>place</em> is {@code page << 12 | cell}. Place 0 is one shared image of a blank object.
 */
final class Pages {
    static final long BLANK = 0;

    /** A long can always be read this far into an object, however small, though it may not be the object's. */
    static final int SLACK_BYTES = 64;

    private static final int CELL_BITS = 12;
    private static final int PAGE_BYTES = HugePages.BLOCK_BYTES;
    private static final int LARGEST_SMALL_BYTES = 8 << 10;
    private static final int PAGES_PER_SLICE = 1024;
    /** A smaller heap stays in the cache anyway, and is not worth the memory that is kept ready. */
    private static final long MIN_HUGE_BYTES = 16 << 20;

    static final long BLANK_ADDRESS = Memory.allocate(ObjectLayout.HEADER_BYTES + SLACK_BYTES);

    static {
        Memory.putLong(BLANK_ADDRESS, ObjectLayout.header(ObjectLayout.BLANK, 0, 0, 0));
        // The first to go back links the call, which takes milliseconds, and locks that the loop may want.
        Blocks.free(Blocks.allocate(2L * SlabArena.MAX_IDLE_BYTES));
    }

    private final HeapGate gate;
    private @Nullable Page[] pages = new Page[8];

    /** Each page's {@code address << 14 | cellBytes}, side by side so that finding an object is one load. */
    private long[] geometry = new long[8];

    private final IntArrayList spareNumbers = new IntArrayList();
    private int pageCount = 1;

    /** For each cell size in words, the head of a list of pages with room. */
    private final @Nullable Page[] withRoom = new Page[LARGEST_SMALL_BYTES / 8 + 1];

    private long residentBytes;

    /** Compaction has yet to consider the pages below this. */
    private int unconsidered;

    Pages(HeapGate gate) {
        this.gate = gate;
        geometry[0] = BLANK_ADDRESS << 14;
    }

    /** What an image of this size takes: a multiple of 8 up to 256 bytes, and at most a sixteenth more beyond. */
    static int cellBytes(int size) {
        int step = size <= 256 || size > LARGEST_SMALL_BYTES ? 8 : Integer.highestOneBit(size - 1) / 16;
        return Math.max(16, size + step - 1 & -step);
    }

    long address(long place) {
        long page = geometry[(int) (place >>> CELL_BITS)];
        return (page >>> 14) + (page & (1 << 14) - 1) * cell(place);
    }

    /** The place of a cell of 512 bytes or more fits in an int, since a page has at most 128 of those. */
    static int narrow(long place) {
        check(cell(place) >>> Byte.SIZE == 0, "only a large cell's place is narrowed");
        return ((int) (place >>> CELL_BITS) << Byte.SIZE) | cell(place);
    }

    static long widen(int narrowed) {
        return ((long) (narrowed >>> Byte.SIZE) << CELL_BITS) | (narrowed & 0xFF);
    }

    int cellBytesAt(long place) {
        return place == BLANK ? 0 : page(place).cellBytes;
    }

    private Page page(long place) {
        return Objects.requireNonNull(pages[(int) (place >>> CELL_BITS)]);
    }

    private static int cell(long place) {
        return (int) place & (1 << CELL_BITS) - 1;
    }

    long allocate(int cellBytes) {
        Page page = cellBytes > LARGEST_SMALL_BYTES ? null : withRoom[cellBytes / 8];
        if (page == null) page = addPage(cellBytes);
        int cell = page.take();
        if (page.used == page.capacity) unlist(page);
        return (long) page.number << CELL_BITS | cell;
    }

    void free(long place) {
        if (place == BLANK) return;
        Page page = page(place);
        page.give(cell(place));
        if (page.used == 0) removePage(page);
        // A page with a cell or two free would scatter the next allocations, so it waits until it has more.
        else if (!page.listed && !page.evacuating && page.capacity - page.used > page.capacity / 64) list(page);
    }

    private Page addPage(int cellBytes) {
        boolean small = cellBytes <= LARGEST_SMALL_BYTES;
        int number = spareNumbers.isEmpty() ? pageCount++ : spareNumbers.removeAt(spareNumbers.size() - 1);
        if (number == pages.length) {
            pages = Arrays.copyOf(pages, 2 * number);
            geometry = Arrays.copyOf(geometry, 2 * number);
        }
        HugePages huge = small && residentBytes >= MIN_HUGE_BYTES ? HugePages.ofProcess() : null;
        Page page = new Page(number, cellBytes, small ? PAGE_BYTES / cellBytes : 1, huge);
        check(page.address >>> 50 == 0, "addresses fit in 50 bits");
        pages[number] = page;
        geometry[number] = page.address << 14 | (small ? cellBytes : 0);
        residentBytes += page.sizeBytes();
        if (small) list(page);
        return page;
    }

    private void removePage(Page page) {
        unlist(page);
        pages[page.number] = null;
        spareNumbers.addInt(page.number);
        residentBytes -= page.sizeBytes();
        gate.free(() -> page.free(Blocks::free));
    }

    private void list(Page page) {
        Page head = withRoom[page.cellBytes / 8];
        page.listed = true;
        page.previous = null;
        page.next = head;
        if (head != null) head.previous = page;
        withRoom[page.cellBytes / 8] = page;
    }

    private void unlist(Page page) {
        if (!page.listed) return;
        page.listed = false;
        if (page.previous == null) withRoom[page.cellBytes / 8] = page.next;
        else page.previous.next = page.next;
        if (page.next != null) page.next.previous = page.previous;
    }

    void beginCompaction() {
        unconsidered = pageCount;
    }

    /** Considers a slice of the pages for emptying. Returns whether it has been through them all. */
    boolean chooseSparse() {
        for (int stop = Math.max(0, unconsidered - PAGES_PER_SLICE); unconsidered > stop; ) {
            Page page = pages[--unconsidered];
            if (page == null || page.used > page.capacity * 7 / 8 || page.capacity == 1) continue;
            unlist(page);
            page.evacuating = true;
        }
        return unconsidered == 0;
    }

    boolean isEvacuating(long place) {
        return place != BLANK && page(place).evacuating;
    }

    long residentBytes() {
        return residentBytes;
    }

    void close() {
        var all = pages;
        pages = new Page[0];
        Arrays.fill(withRoom, null);
        residentBytes = 0;
        gate.free(() -> Blocks.freeAll(freer -> {
            for (Page page : all) if (page != null) page.free(freer);
        }));
    }
}
