package io.driftwood.heap;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;

/**
 * Where each slot's object lies. None of this is replicated, but for each object's generation and the size of its cell.
 *
 * <p>A word's 64 cells are one block of {@link Pages}. A cell of a live slot is one of these:
 *
 * <pre>
 * direct:    generation:i32 image padding                           the padding is zero, unless it is a blank
 * indirect:  | place: 36 | unused: 3 | one: 1 | generation: 24 |    the image is at that place in the pages
 * </pre>
 *
 * In a run, an object is direct exactly if it has the run's size. In a table, all are indirect. A free slot's cell may
 * hold anything, and keeps what it had until it is used again. So does that of a blank in a run, whose generation is
 * its word's: a cell that was written when it was leased would have left the cache again by the time that it was filled.
 */
final class Cells {
    /** The room in each cell of a table. It is also the size of a blank that has no class. */
    static final int NO_ROOM = 0;

    /** A run with more objects than this wastes less than the fifth that the {@link Compactor} tolerates. */
    static final int MAX_IN_SPARSE_RUN = 52;

    /** The most of a cell that is fetched. The processor foresees the rest of a longer one by itself. */
    private static final int MAX_FETCHED_BYTES = 128;

    private static final int NO_SLOT = -1;
    private static final int LAST_INT = 0xFE;
    private static final int TABLE_STRIDE = Long.BYTES;
    private static final int STRIDE_BITS = 10;
    private static final int PLACE_SHIFT = 28;
    private static final long INDIRECT = 1L << Refs.GENERATION_BITS;
    private static final long BLANK_HEADER = ObjectLayout.header(ObjectLayout.BLANK, 0, 0, 0);

    private final HeapGate gate;
    private final Words words;
    private final Pages pages;
    private final Bitmap live;

    /** The live slots whose objects do not lie in their cells. */
    private final Bitmap indirect = new Bitmap();

    // The object that was last found.
    int foundSlot = NO_SLOT;
    long foundImage;
    private int foundGeneration;

    /** Only so that the compiler cannot drop loads that are made to fill the cache. */
    long fetched;

    Cells(HeapGate gate, Words words, Pages pages, Bitmap live) {
        this.gate = gate;
        this.words = words;
        this.pages = pages;
        this.live = live;
    }

    /** Whatever reads a cell must know that it is written, or is held by a snapshot. */
    long cell(int slot) {
        return cell(words.get(Words.GEOMETRY, slot >>> 6), slot);
    }

    static long cell(long geometry, int slot) {
        return (geometry >>> STRIDE_BITS) + (long) stride(geometry) * (slot & 63);
    }

    /** The slot's cell, or 0 if that is not written. */
    private long writtenCell(int slot) {
        long record = words.record(slot >>> 6);
        boolean isWritten = (Memory.getLong(record + Words.WRITTEN) & (1L << slot)) != 0;
        return isWritten ? cell(Memory.getLong(record + Words.GEOMETRY), slot) : 0;
    }

    /** The generation of the slot's object, or -1 if it has none. */
    int generationIfLive(int slot) {
        long cell = writtenCell(slot);
        if (cell != 0) return Tags.generation(Memory.getInt(cell));
        return words.has(Words.BLANK, slot) ? Tags.generation(words.tag(slot >>> 6)) : -1;
    }

    /**
     * Whether the slot has an object of this generation, whose cell is written. If so it is remembered, since a request looks at its
     * target many times over.
     */
    boolean find(int slot, int generation) {
        if (slot == foundSlot) return generation == foundGeneration;
        long cell = writtenCell(slot);
        if (cell == 0 || Tags.generation(Memory.getInt(cell)) != generation) return false;
        foundSlot = slot;
        foundGeneration = generation;
        foundImage = imageIn(cell);
        return true;
    }

    /** H3: whatever moves or frees an object must call this. */
    void forgetFound() {
        foundSlot = NO_SLOT;
    }

    /** Of these live slots of a word, those whose objects are of no later generation. */
    long noLaterThan(int word, long slots, int generation) {
        for (long bits = slots; bits != 0; bits &= bits - 1) {
            int bit = Long.numberOfTrailingZeros(bits);
            if (generationIfLive(64 * word + bit) > generation) slots &= ~(1L << bit);
        }
        return slots;
    }

    /** Brings in what {@link #generationIfLive} needs, for those of the references whose slots are below the end. */
    void fetchGenerations(long[] refs, int count, int end) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            int slot = Refs.slot(refs[i]);
            if (slot < end) sum += words.get(Words.GEOMETRY, slot >>> 6);
        }
        for (int i = 0; i < count; i++) {
            int slot = Refs.slot(refs[i]);
            if (slot < end) sum += generationIfLive(slot);
        }
        fetched = sum;
    }

    /** A free slot looks like a blank. */
    long imageOrBlank(int slot) {
        long cell = writtenCell(slot);
        return cell != 0 ? imageIn(cell) : Pages.BLANK_ADDRESS;
    }

    int sizeIfLive(int slot) {
        if (words.has(Words.WRITTEN, slot)) return size(slot);
        return words.has(Words.BLANK, slot) ? room(slot >>> 6) : NO_ROOM;
    }

    /** The size of the slot's blank, or -1 if it has no blank of this generation. */
    int sizeIfBlank(int slot, int generation) {
        long record = words.record(slot >>> 6);
        long bit = 1L << slot;
        if ((Memory.getLong(record + Words.BLANK) & bit) == 0) return -1;
        if ((Memory.getLong(record + Words.WRITTEN) & bit) != 0)
            return generation(slot) == generation ? size(slot) : -1;
        return Tags.generation(Memory.getInt(record + Words.TAG)) == generation
                ? roomIn(Memory.getLong(record + Words.GEOMETRY))
                : -1;
    }

    /** The room of a blank in a run, whose cell is yet to be written. For any other slot it is {@link #NO_ROOM}. */
    static int roomIfUnwritten(long record, int slot) {
        long unwritten = Memory.getLong(record + Words.BLANK) & ~Memory.getLong(record + Words.WRITTEN);
        return (unwritten & (1L << slot)) == 0 ? NO_ROOM : roomIn(Memory.getLong(record + Words.GEOMETRY));
    }

    /** As {@link #place}, for such a blank, which is one no longer. */
    static long placeUnwritten(long record, int slot) {
        long cell = cell(Memory.getLong(record + Words.GEOMETRY), slot);
        Memory.putLong(record + Words.WRITTEN, Memory.getLong(record + Words.WRITTEN) | (1L << slot));
        Memory.putLong(record + Words.BLANK, Memory.getLong(record + Words.BLANK) & ~(1L << slot));
        Memory.putInt(cell, Tags.generation(Memory.getInt(record + Words.TAG)));
        return cell + Tags.BYTES;
    }

    /**
     * Brings these slots' cells into the cache, even if they are yet to be filled, and overwrites the array. Each miss has a loop
     * to itself, so that the processor can run far enough ahead to overlap them.
     */
    void fetchCells(long[] each, int count) {
        findCells(each, count);
        int sum = 0;
        for (int i = 0; i < count; i++) {
            long cell = each[i] >>> Byte.SIZE;
            long lastInt = each[i] & LAST_INT;
            // Even a small cell may lie across three cache lines, and one that was left out would be a wait of its own.
            sum += Memory.getInt(cell) + Memory.getInt(cell + (lastInt >>> 1)) + Memory.getInt(cell + lastInt);
        }
        fetched += sum;
    }

    /** The same for blanks, which are used in the order in which they were leased, so that their words' records are at hand. */
    void fetchBlanks(long[] slots, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            long geometry = words.get(Words.GEOMETRY, (int) slots[i] >>> 6);
            if (geometry == 0) continue;
            long cell = cell(geometry, (int) slots[i]);
            int lastInt = Math.min(MAX_FETCHED_BYTES, stride(geometry)) - Integer.BYTES;
            sum += Memory.getInt(cell) + Memory.getInt(cell + (lastInt >>> 1)) + Memory.getInt(cell + lastInt);
        }
        fetched += sum;
    }

    /** Turns slots into {@code | cell | offset of its last int: 7 | is written: 1 |}, where the offset's lowest bit is left out. */
    private void findCells(long[] each, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) sum += words.get(Words.GEOMETRY, (int) each[i] >>> 6);
        fetched = sum;
        for (int i = 0; i < count; i++) {
            int slot = (int) each[i];
            long record = words.record(slot >>> 6);
            long geometry = Memory.getLong(record + Words.GEOMETRY);
            long written = (Memory.getLong(record + Words.WRITTEN) >>> slot) & 1;
            int lastInt = Math.min(MAX_FETCHED_BYTES, stride(geometry)) - Integer.BYTES;
            each[i] = geometry == 0
                    ? Pages.BLANK_ADDRESS << Byte.SIZE
                    : (cell(geometry, slot) << Byte.SIZE) | lastInt | written;
        }
    }

    /** Turns slots into what {@link #imageOrBlank} gives, and fetches their objects. */
    void locate(long[] each, int count) {
        fetchCells(each, count);
        findImages(each, count);
    }

    private void findImages(long[] each, int count) {
        boolean areAllDirect = true;
        for (int i = 0; i < count; i++) {
            long cell = each[i] >>> Byte.SIZE;
            if ((each[i] & 1) == 0) {
                each[i] = Pages.BLANK_ADDRESS;
            } else {
                each[i] = imageIn(cell);
                areAllDirect &= isDirect(Memory.getLong(cell));
            }
        }
        if (areAllDirect) return;
        int sum = 0;
        for (int i = 0; i < count; i++) sum += Memory.getInt(each[i]) + Memory.getInt(each[i] + Pages.SLACK_BYTES);
        fetched += sum;
    }

    private static int stride(long geometry) {
        return (int) geometry & ((1 << STRIDE_BITS) - 1);
    }

    private static int strideFor(int room) {
        return room == NO_ROOM ? TABLE_STRIDE : Tags.BYTES + room;
    }

    /** The size of the objects in this word's run, or {@link #NO_ROOM} if it has none. */
    int room(int word) {
        return roomIn(words.get(Words.GEOMETRY, word));
    }

    private static int roomIn(long geometry) {
        int stride = stride(geometry);
        return stride <= TABLE_STRIDE ? NO_ROOM : stride - Tags.BYTES;
    }

    /** Whether the word has cells, and they have this much room. */
    boolean has(int word, int room) {
        return stride(words.get(Words.GEOMETRY, word)) == strideFor(room);
    }

    long residentBytes() {
        return pages.residentBytes() + indirect.sizeBytes();
    }

    boolean hasAny(int word) {
        return words.get(Words.GEOMETRY, word) != 0;
    }

    /** Whether a run of this size would be worth having, once the word's free slots had been filled. */
    boolean couldFillRun(int word, int size) {
        int direct = 64;
        for (long bits = live.word(word); bits != 0; bits &= bits - 1)
            if (size(64 * word + Long.numberOfTrailingZeros(bits)) != size) direct--;
        return direct > MAX_IN_SPARSE_RUN;
    }

    long indirect(int word) {
        return indirect.word(word);
    }

    int generation(int slot) {
        return Tags.generation(Memory.getInt(cell(slot)));
    }

    /** An indirect cell is told by its own bits, so that finding an object needs only its record in {@link Words}. */
    private static boolean isDirect(long start) {
        return (start & INDIRECT) == 0;
    }

    long image(int slot) {
        return imageIn(cell(slot));
    }

    private long imageIn(long cell) {
        return imageIn(cell, pages);
    }

    static long imageIn(long cell, Pages pages) {
        long start = Memory.getLong(cell);
        return isDirect(start) ? cell + Tags.BYTES : pages.address(start >>> PLACE_SHIFT);
    }

    /** The room that the object has, wherever it lies. */
    int size(int slot) {
        long start = Memory.getLong(cell(slot));
        return isDirect(start) ? room(slot >>> 6) : pages.cellBytesAt(start >>> PLACE_SHIFT);
    }

    /** Makes these free cells ready for blanks of this size. If that is the run's own, there is nothing to do. */
    void putBlanks(int word, long bits, int generation, int size) {
        if (size != NO_ROOM && size == room(word)) return;
        writeBlanks(word, bits, generation, size);
    }

    /** Writes the cells of all the word's blanks. It must be done before the word's generation changes. */
    void writeBlanks(int word) {
        long unwritten = words.get(Words.BLANK, word) & ~words.get(Words.WRITTEN, word);
        if (unwritten != 0) writeBlanks(word, unwritten, Tags.generation(words.tag(word)), room(word));
    }

    private void writeBlanks(int word, long bits, int generation, int size) {
        // G15: a checkpoint comes here too. Between a slot's bit and its cell, a scan would read stale bytes.
        gate.close();
        for (; bits != 0; bits &= bits - 1) {
            long image = place(64 * word + Long.numberOfTrailingZeros(bits), generation, size);
            if (size != NO_ROOM) Memory.putLong(image, BLANK_HEADER);
        }
    }

    private static long pointer(long place, int generation) {
        return (place << PLACE_SHIFT) | INDIRECT | generation;
    }

    /** Finds so much room for a slot that has none, and returns where its image is to be written. */
    long place(int slot, int generation, int size) {
        forgetFound();
        long cell = cell(slot);
        words.setBits(Words.WRITTEN, slot >>> 6, 1L << slot);
        if (size != NO_ROOM && size == room(slot >>> 6)) {
            Memory.putInt(cell, generation);
            return cell + Tags.BYTES;
        }
        long place = size == NO_ROOM ? Pages.BLANK : pages.allocate(size);
        Memory.putLong(cell, pointer(place, generation));
        indirect.set(slot);
        return pages.address(place);
    }

    /** Gives back whatever room the object has outside its cell. */
    void release(int slot) {
        long start = Memory.getLong(cell(slot));
        if (isDirect(start)) return;
        pages.free(start >>> PLACE_SHIFT);
        indirect.clear(slot);
    }

    /** Gives the word new cells with this much room, and moves its live objects to where they then belong. */
    void rebuild(int word, int room) {
        writeBlanks(word);
        long oldBlock = words.block(word);
        long oldFirst = cell(64 * word);
        int oldRoom = room(word);
        long block = pages.allocate(64 * strideFor(room));
        words.putBlock(word, block);
        words.put(Words.GEOMETRY, word, (pages.address(block) << STRIDE_BITS) | strideFor(room));
        indirect.clearAll(word, -1);
        for (long bits = live.word(word); bits != 0; bits &= bits - 1) {
            int bit = Long.numberOfTrailingZeros(bits);
            carryOver(oldFirst + (long) strideFor(oldRoom) * bit, oldRoom, 64 * word + bit);
        }
        pages.free(oldBlock);
    }

    private void carryOver(long oldCell, int oldRoom, int slot) {
        long start = Memory.getLong(oldCell);
        int generation = Tags.generation((int) start);
        if (isDirect(start)) {
            Memory.copy(oldCell + Tags.BYTES, place(slot, generation, oldRoom), oldRoom);
            return;
        }
        int size = pages.cellBytesAt(start >>> PLACE_SHIFT);
        if (size != NO_ROOM && size == room(slot >>> 6)) {
            move(slot, start, size);
        } else {
            Memory.putLong(cell(slot), start);
            indirect.set(slot);
        }
    }

    private void move(int slot, long pointer, int size) {
        long from = pointer >>> PLACE_SHIFT;
        Memory.copy(pages.address(from), place(slot, Tags.generation((int) pointer), size), size);
        pages.free(from);
    }

    /** Moves an indirect object if its page is being emptied, and returns how many bytes that took. */
    int evacuate(int slot) {
        long pointer = Memory.getLong(cell(slot));
        if (!pages.isEvacuating(pointer >>> PLACE_SHIFT)) return 0;
        int size = pages.cellBytesAt(pointer >>> PLACE_SHIFT);
        move(slot, pointer, size);
        return size;
    }

    boolean isEvacuating(int word) {
        return pages.isEvacuating(words.block(word));
    }

    /** Gives back the cells of a word, if it has any. */
    void drop(int word) {
        check(live.word(word) == 0, "only an empty word is left without cells");
        pages.free(words.block(word));
        words.putBlock(word, Pages.BLANK);
        words.put(Words.GEOMETRY, word, 0);
    }
}
