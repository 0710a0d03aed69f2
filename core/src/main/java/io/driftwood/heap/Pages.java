package io.driftwood.heap;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.Image;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Where the bodies of objects lie: pages of equal cells for small ones, and a page each for large ones. None of this is
 * replicated, so each member lays out and compacts its copy as it likes.
 *
 * <p>A <em>place</em> is {@code | page: 24 | cell: 10 | shape: 4 |}. With a shape ({@link Shapes}), the cell holds all
 * of the image but its header. Place 0 is one shared image of a blank object.
 */
final class Pages {
    static final long BLANK = 0;

    /** A long can always be read this far into an object, however small, though it may not be the object's. */
    static final int SLACK_BYTES = 64;

    private static final int CELL_BITS = 10;
    private static final int PAGE_SHIFT = CELL_BITS + Shapes.BITS;
    private static final int MAX_PAGES = 1 << 24;
    private static final int PAGE_BYTES = 64 << 10;
    private static final int LARGEST_SMALL_BYTES = 8 << 10;
    private static final long BLANK_ADDRESS = Memory.allocate(Image.HEADER_BYTES + SLACK_BYTES);

    static {
        Memory.putLong(BLANK_ADDRESS, Image.header(Image.BLANK, 0, 0, 0));
    }

    private @Nullable Page[] pages = new Page[8];

    /** Each page's {@code address << 14 | cellBytes}, side by side so that finding an object is one load. */
    private long[] geometry = new long[8];

    private final IntArrayList spareNumbers = new IntArrayList();
    private int pageCount = 1;

    /** For each cell size in words, the head of a list of pages with room. */
    private final @Nullable Page[] withRoom = new Page[LARGEST_SMALL_BYTES / 8 + 1];

    private final Shapes shapes = new Shapes();
    private long chargedBytes;
    private long residentBytes;
    private long peakBytes;
    private long usedBytes;
    private long freedSinceCompactionBytes;
    private boolean grewWhileWasteful;

    Pages() {
        geometry[0] = BLANK_ADDRESS << 14;
    }

    /**
     * What an image of this size counts for: a multiple of 8 up to 256 bytes, and at most a sixteenth more beyond. It
     * includes the header, because members may differ in which headers they share.
     */
    static int charge(int size) {
        int step = size <= 256 || size > LARGEST_SMALL_BYTES ? 8 : Integer.highestOneBit(size - 1) / 16;
        return Math.max(16, size + step - 1 & -step);
    }

    int chargeAt(long place) {
        return place == BLANK ? 0 : page(place).cellBytes + omittedBytes(place);
    }

    /** What the offsets of fields count from. The header need not be there. */
    long address(long place) {
        long page = geometry[(int) (place >>> PAGE_SHIFT)];
        return (page >>> 14) + (long) cellBytes(page) * cell(place) - omittedBytes(place);
    }

    long header(long place) {
        return shape(place) == Shapes.NONE
                ? Memory.getLong(address(place))
                : shapes.header(cellBytes(geometry[(int) (place >>> PAGE_SHIFT)]), shape(place));
    }

    private static int cellBytes(long geometry) {
        return (int) geometry & (1 << 14) - 1;
    }

    private Page page(long place) {
        return Objects.requireNonNull(pages[(int) (place >>> PAGE_SHIFT)]);
    }

    private static int cell(long place) {
        return (int) place >>> Shapes.BITS & (1 << CELL_BITS) - 1;
    }

    private static int shape(long place) {
        return (int) place & (1 << Shapes.BITS) - 1;
    }

    private static int omittedBytes(long place) {
        return shape(place) == Shapes.NONE ? 0 : Image.HEADER_BYTES;
    }

    /** Puts an image in place of what is there, and returns where it now is. */
    long replace(long place, byte[] image, int at, int size) {
        long header = Bytes.i64(image, at);
        int charge = Image.type(header) == Image.BLANK ? 0 : charge(size);
        if (charge != chargeAt(place) || header != header(place)) {
            free(place);
            place = charge == 0 ? BLANK : allocate(header, charge);
        }
        int skipped = omittedBytes(place);
        if (place != BLANK) Memory.copyIn(image, at + skipped, address(place) + skipped, size - skipped);
        return place;
    }

    private long allocate(long header, int charge) {
        chargedBytes += charge;
        int shape = shapes.take(charge - Image.HEADER_BYTES, header);
        return takeCell(charge - omittedBytes(shape)) | shape;
    }

    void free(long place) {
        if (place == BLANK) return;
        chargedBytes -= chargeAt(place);
        shapes.give(page(place).cellBytes, shape(place));
        giveCell(place);
    }

    /** Moves an object to a page that is not being emptied. */
    long move(long from) {
        int cellBytes = page(from).cellBytes;
        long to = takeCell(cellBytes) | shape(from);
        Memory.copy(address(from) + omittedBytes(from), address(to) + omittedBytes(to), cellBytes);
        giveCell(from);
        return to;
    }

    private long takeCell(int cellBytes) {
        Page page = cellBytes > LARGEST_SMALL_BYTES ? null : withRoom[cellBytes / 8];
        if (page == null) page = addPage(cellBytes);
        int cell = page.take();
        if (page.used == page.capacity) unlist(page);
        usedBytes += cellBytes;
        return (long) page.number << PAGE_SHIFT | cell << Shapes.BITS;
    }

    private void giveCell(long place) {
        Page page = page(place);
        page.give(cell(place));
        usedBytes -= page.cellBytes;
        freedSinceCompactionBytes += page.cellBytes;
        if (page.used == 0) removePage(page);
        // A page with a cell or two free would scatter the next allocations, so it waits until it has more.
        else if (!page.listed && !page.evacuating && page.capacity - page.used > page.capacity / 64) list(page);
    }

    private Page addPage(int cellBytes) {
        boolean small = cellBytes <= LARGEST_SMALL_BYTES;
        int number = spareNumbers.isEmpty() ? pageCount++ : spareNumbers.removeAt(spareNumbers.size() - 1);
        check(number < MAX_PAGES, "a page's number fits in a place");
        if (number == pages.length) {
            pages = Arrays.copyOf(pages, 2 * number);
            geometry = Arrays.copyOf(geometry, 2 * number);
        }
        Page page = new Page(number, cellBytes, small ? Math.min(PAGE_BYTES / cellBytes, 1 << CELL_BITS) : 1);
        check(page.address >>> 50 == 0, "addresses fit in 50 bits");
        pages[number] = page;
        geometry[number] = page.address << 14 | (small ? cellBytes : 0);
        residentBytes += page.sizeBytes();
        grewWhileWasteful |= residentBytes > peakBytes && isWasteful(5);
        peakBytes = Math.max(peakBytes, residentBytes);
        if (small) list(page);
        return page;
    }

    private void removePage(Page page) {
        unlist(page);
        pages[page.number] = null;
        spareNumbers.addInt(page.number);
        residentBytes -= page.sizeBytes();
        page.close();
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

    private boolean isWasteful(int share) {
        long tolerated = residentBytes / share + (1 << 20);
        return residentBytes - usedBytes > tolerated && freedSinceCompactionBytes > tolerated;
    }

    /**
     * Whether emptying the sparse pages is worth a pass over the slots. Under steady churn it is not: the
     * holes that a sweep leaves are about to be filled. It is when one size takes the heap past its peak while another has room to spare.
     */
    boolean wantsCompaction() {
        return grewWhileWasteful || isWasteful(2);
    }

    void beginCompaction() {
        for (Page page : pages) {
            if (page == null || page.used > page.capacity * 7 / 8 || page.capacity == 1) continue;
            unlist(page);
            page.evacuating = true;
        }
    }

    void endCompaction() {
        grewWhileWasteful = false;
        peakBytes = residentBytes;
        freedSinceCompactionBytes = 0;
    }

    boolean isEvacuating(long place) {
        return place != BLANK && page(place).evacuating;
    }

    long chargedBytes() {
        return chargedBytes;
    }

    long residentBytes() {
        return residentBytes;
    }

    void close() {
        for (Page page : pages) if (page != null) removePage(page);
    }
}
