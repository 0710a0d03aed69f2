package io.driftwood.heap;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RefWord;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.Writer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's objects. Callers turn a reference into a slot once, with {@link #contains}, and then work by slot.
 *
 * <p>H3. No caller can read or write outside an object, whatever it passes. An image is checked as it comes in, and gets
 * a cell that it fits. Its shape then changes only with a new image, so each access is checked against the object's own
 * header, which is in the cache already. What fails a check throws {@link HeapAccessException}, and changes nothing.
 */
public final class Heap {
    private static final int COMPACTION_SLICE_BYTES = 48 << 10;
    private static final int LARGE_BYTES = 256;

    /** So many reference fields come into the cache with the header. */
    private static final int NEAR_FIELDS = Pages.SLACK_BYTES / Long.BYTES;

    private final int shard;
    private final Slots slots = new Slots();
    private final Pages pages = new Pages();

    /** Lets a sweep weigh its garbage without looking at each small object. */
    private final Bitmap large = new Bitmap();

    private int baseGeneration;
    private long allocated;
    private long layoutVersion;
    private long extraBytes;
    private @Nullable HeapSnapshot snapshot;
    private @Nullable IntConsumer changeListener;

    /** The next slot that compaction will look at, or -1 when there is none under way. */
    private int compactionCursor = -1;

    /** Only so that the compiler cannot drop the loads that {@link #fetchSlots} makes. */
    long fetched;

    public Heap(int shard) {
        this.shard = shard;
    }

    public int shard() {
        return shard;
    }

    public boolean isLocal(long ref) {
        return Refs.shard(ref) == shard;
    }

    public boolean contains(long ref) {
        int slot = Refs.slot(ref);
        return isLocal(ref)
                && slot < slots.end()
                && (slots.get(slot) & (Slots.LIVE | Slots.GENERATION)) == (Slots.LIVE | Refs.generation(ref));
    }

    /** Whether the reference is this shard's, is from an earlier era, and names no object. A live object may hold such a one. */
    public boolean isLost(long ref) {
        return isLocal(ref) && Refs.era(ref) < era() && !contains(ref);
    }

    public long refAt(int slot) {
        return Refs.of(shard, slot, (int) (slots.get(slot) & Slots.GENERATION));
    }

    /** The slots that hold objects. Do not change it. */
    public Bitmap live() {
        return slots.live;
    }

    /** How many words of a {@link Bitmap} cover every slot. */
    public int words() {
        return (slots.end() + 63) / 64;
    }

    /** The slots of a word whose objects take more than a few hundred bytes, and perhaps some free ones. */
    public long largeIn(int word) {
        return large.word(word);
    }

    public int cellBytes(int slot) {
        return pages.cellBytesAt(place(slot));
    }

    /** Where the object's image is until the heap next changes. A free slot looks like a blank object. */
    private long address(int slot) {
        return pages.address(place(slot));
    }

    /** Changes whenever an object may have lost its address, or its shape. */
    long layoutVersion() {
        return layoutVersion;
    }

    private long place(int slot) {
        return slots.get(slot) >>> Slots.PLACE_SHIFT;
    }

    /**
     * Brings the objects into the cache, with a reference field of each, overwriting the arrays. Java has no prefetch instruction, but loads that do not
     * depend on one another, in a loop short enough for the processor to run far ahead, come to the same thing.
     */
    public void fetch(long[] refs, int[] refFields, int count) {
        int here = 0;
        for (int i = 0; i < count; i++) {
            int slot = Refs.slot(refs[i]);
            if (!isLocal(refs[i]) || slot >= slots.end()) continue;
            refFields[here] = refFields[i];
            refs[here++] = slot;
        }
        fetchSlots(refs, here);
        long sum = 0;
        for (int i = 0; i < here; i++) {
            // In a large table, the field is far from the header. One that the object lacks is not touched (H3).
            if (refFields[i] >= NEAR_FIELDS && refFields[i] < ObjectLayout.refs(Memory.getLong(refs[i])))
                sum += Memory.getLong(refs[i] + ObjectLayout.refOffset(refFields[i]));
        }
        fetched += sum;
    }

    /** Brings in only what {@link #contains} needs. */
    public void fetchEntries(long[] refs, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) if (Refs.slot(refs[i]) < slots.end()) sum += slots.get(Refs.slot(refs[i]));
        fetched = sum;
    }

    /** As {@link #fetch}, given slots. */
    void fetchSlots(long[] each, int count) {
        locate(each, count);
        long sum = 0;
        // A small object usually lies across two cache lines.
        for (int i = 0; i < count; i++) sum += Memory.getLong(each[i]) + Memory.getLong(each[i] + Pages.SLACK_BYTES);
        fetched = sum;
    }

    /** Turns slots into addresses. */
    void locate(long[] each, int count) {
        for (int i = 0; i < count; i++) each[i] = place((int) each[i]);
        for (int i = 0; i < count; i++) each[i] = pages.address(each[i]);
    }

    public long header(int slot) {
        return Memory.getLong(address(slot));
    }

    public int type(int slot) {
        return ObjectLayout.type(header(slot));
    }

    public long getRef(int slot, int field) {
        return Memory.getLong(refAddress(slot, field));
    }

    public long getLong(int slot, int field) {
        return Memory.getLong(longAddress(slot, field));
    }

    private long refAddress(int slot, int field) {
        long address = address(slot);
        return address
                + ObjectLayout.refOffset(below(ObjectLayout.refs(Memory.getLong(address)), field, "reference field"));
    }

    private long longAddress(int slot, int field) {
        long address = address(slot);
        long header = Memory.getLong(address);
        return address + ObjectLayout.longOffset(header, below(ObjectLayout.longs(header), field, "long field"));
    }

    static int below(int limit, int index, String what) {
        if (Integer.compareUnsigned(index, limit) >= 0) throw new HeapAccessException(what, index, limit);
        return index;
    }

    /** As {@link ObjectLayout#blobOffset}. */
    public int blobOffset(int slot, int blob) {
        long address = address(slot);
        long header = Memory.getLong(address);
        return blobOffset(address, header, below(ObjectLayout.blobs(header) + 1, blob, "byte field"));
    }

    public int imageBytes(int slot) {
        return imageBytesAt(address(slot));
    }

    private static int imageBytesAt(long address) {
        long header = Memory.getLong(address);
        return blobOffset(address, header, ObjectLayout.blobs(header));
    }

    private static int blobOffset(long address, long header, int blob) {
        return ObjectLayout.dataOffset(header)
                + (blob == 0 ? 0 : Memory.getInt(address + ObjectLayout.endOffset(header, blob - 1)));
    }

    public void copyImage(int slot, Writer out) {
        long address = address(slot);
        int size = imageBytesAt(address);
        int at = out.reserve(size);
        Memory.copyOut(address, out.array(), at, size);
    }

    public boolean hasImage(int slot, byte[] image, int at, int size) {
        long address = address(slot);
        if (imageBytesAt(address) != size) return false;
        int done = 0;
        for (; done + Long.BYTES <= size; done += Long.BYTES)
            if (Memory.getLong(address + done) != Bytes.i64(image, at + done)) return false;
        // An image is at least one word long, so the last can overlap the one before.
        return done == size || Memory.getLong(address + size - Long.BYTES) == Bytes.i64(image, at + size - Long.BYTES);
    }

    /** Copies out part of an image. */
    public void copy(int slot, int offset, int bytes, Writer out) {
        long address = address(slot);
        int size = imageBytesAt(address);
        below(size + 1, offset, "offset");
        below(size - offset + 1, bytes, "length");
        int at = out.reserve(bytes);
        Memory.copyOut(address + offset, out.array(), at, bytes);
    }

    public boolean isFrozen(int slot) {
        return (slots.get(slot) & Slots.FROZEN) != 0;
    }

    /** Makes a blank object. */
    public long create() {
        int lastWord = slots.cursorWord();
        int slot = slots.nextFree();
        beforeChange(slot);
        // H6: a member that has loaded a checkpoint knows only the highest generation of these free slots.
        if (slot >>> 6 != lastWord) slots.level(slot >>> 6);
        allocated++;
        return Refs.of(shard, slot, slots.occupy(slot, baseGeneration));
    }

    /** Makes from 1 to {@code most} blanks of one word. The caller has asked {@link #leasable}. */
    public RefWord lease(int sizeClass, int most) {
        check(SizeClasses.isValid(sizeClass) && most > 0, "a lease is of a size class, and is not empty");
        int first = slots.nextFree();
        int word = first >>> 6;
        beforeChange(first);
        slots.level(word);
        long mask = 0;
        int generation = 0;
        for (long free = slots.freeIn(word); free != 0 && Long.bitCount(mask) < most; free &= free - 1) {
            int slot = 64 * word + Long.numberOfTrailingZeros(free);
            beforeChange(slot);
            generation = slots.occupy(slot, baseGeneration);
            mask |= 1L << slot;
        }
        for (int slot = slots.end(); slot >>> 6 == word && Long.bitCount(mask) < most; slot++) {
            slots.extendTo(slot + 1);
            beforeChange(slot);
            slots.restore(slot, generation | Slots.LIVE);
            mask |= 1L << slot;
        }
        allocated += Long.bitCount(mask);
        return new RefWord(word, generation, mask);
    }

    /** What each blank of this class adds to {@link #bytes} and {@link #blankBytes}. */
    public static int leaseBytes(int sizeClass) {
        return Slots.BYTES + Math.max(SizeClasses.cellBytes(sizeClass), ObjectLayout.BLANK_BYTES);
    }

    /** How many blanks of this class the next {@link #lease} may ask for, from 0 to 64. */
    public int leasable(int sizeClass, long limitBytes) {
        return slots.isExhausted() ? 0 : Math.clamp((limitBytes - bytes()) / leaseBytes(sizeClass), 0, 64);
    }

    /** The part of {@link #bytes} that unfilled blanks claim. */
    public long blankBytes() {
        return blanks() * leaseBytes(SizeClasses.UNSIZED);
    }

    /** Whether the reference, which may be any 64 bits, names a blank of this shard. */
    public boolean isBlank(long ref) {
        return contains(ref) && type(Refs.slot(ref)) == ObjectLayout.BLANK;
    }

    /** The largest image that this blank has claimed room for, or -1 if the reference names no blank of this shard. */
    public int blankRoom(long ref) {
        return isBlank(ref) ? ObjectLayout.BLANK_BYTES : -1;
    }

    /** Gives a blank its image. One that is within its {@link #blankRoom} adds nothing to {@link #bytes}. */
    public void fill(int slot, byte[] image, int at, int size) {
        if (type(slot) != ObjectLayout.BLANK) throw new HeapAccessException("a second fill of slot " + slot);
        replace(slot, image, at, size);
    }

    /** Returns the old value. */
    public long setRef(int slot, int field, long ref) {
        return swap(slot, refAddress(slot, field), ref);
    }

    /** Returns the old value. */
    public long setLong(int slot, int field, long value) {
        return swap(slot, longAddress(slot, field), value);
    }

    /** Returns the old type. A blank object has no cell of its own, so it takes a new image to make or unmake one. */
    public int setType(int slot, int type) {
        long header = header(slot);
        if (ObjectLayout.type(header) == ObjectLayout.BLANK || type == ObjectLayout.BLANK)
            throw new HeapAccessException("a change of type to or from blank");
        swap(slot, address(slot), ObjectLayout.withType(header, type));
        return ObjectLayout.type(header);
    }

    private long swap(int slot, long address, long value) {
        long old = Memory.getLong(address);
        if (snapshot != null) snapshot.saveWord(slot, (int) (address - address(slot)), old);
        if (changeListener != null) changeListener.accept(slot);
        Memory.putLong(address, value);
        return old;
    }

    /** Gives the object a new image. */
    public void replace(int slot, byte[] image, int at, int size) {
        long entry = liveEntry(slot);
        if (!ObjectLayout.isValid(image, at, size))
            throw new HeapAccessException("a malformed image of " + size + " bytes");
        beforeChange(slot);
        layoutVersion++;
        long place = entry >>> Slots.PLACE_SHIFT;
        int type = ObjectLayout.type(Bytes.i64(image, at));

        int cellBytes = type == ObjectLayout.BLANK ? 0 : Pages.cellBytes(size);
        if (cellBytes != pages.cellBytesAt(place)) {
            pages.free(place);
            place = cellBytes == 0 ? Pages.BLANK : pages.allocate(cellBytes);
            slots.put(slot, entry & Slots.REPLICATED | place << Slots.PLACE_SHIFT);
            if (cellBytes > LARGE_BYTES) large.set(slot);
            else large.clear(slot);
        }
        if (cellBytes != 0) Memory.copyIn(image, at, pages.address(place), size);
    }

    private long liveEntry(int slot) {
        long entry = slots.get(slot);
        if ((entry & Slots.LIVE) == 0) throw new HeapAccessException("a change to the free slot " + slot);
        return entry;
    }

    public void setFrozen(int slot, boolean frozen) {
        long entry = liveEntry(slot);
        if (snapshot != null) snapshot.saveWord(slot, SavedWords.ENTRY, entry & Slots.REPLICATED);
        if (changeListener != null) changeListener.accept(slot);
        slots.put(slot, entry & ~Slots.FROZEN | (frozen ? Slots.FROZEN : 0));
    }

    /** These slots of a word are about to be freed. Each would miss the cache on its page, and in a snapshot on its body. */
    public void prepareToFree(int word, long bits) {
        if (snapshot != null) snapshot.fetch(word, bits);
        long sum = 0;
        for (; bits != 0; bits &= bits - 1) sum += pages.fetch(place(64 * word + Long.numberOfTrailingZeros(bits)));
        fetched = sum;
    }

    /** Frees these slots of a word. */
    public void free(int word, long bits) {
        prepareToFree(word, bits);
        for (; bits != 0; bits &= bits - 1) free(64 * word + Long.numberOfTrailingZeros(bits));
    }

    public void free(int slot) {
        long entry = slots.get(slot);
        check((entry & (Slots.LIVE | Slots.FROZEN)) == Slots.LIVE, "T4: what is freed is live and not moving");
        beforeChange(slot);
        layoutVersion++;
        pages.free(entry >>> Slots.PLACE_SHIFT);
        slots.vacate(slot);
    }

    private void beforeChange(int slot) {
        if (snapshot != null) snapshot.save(slot);
        if (changeListener != null) changeListener.accept(slot);
    }

    /** The listener is told of each slot that is about to change in any way, and must not touch the heap. */
    public void listenForChanges(@Nullable IntConsumer listener) {
        changeListener = listener;
    }

    /** That of the objects which it makes now. */
    public int era() {
        return baseGeneration >>> Refs.COUNT_BITS;
    }

    /** H2. From now on every new object's generation is above this, whatever its slot has had. It never falls. */
    public void raiseBaseGeneration(int generation) {
        if (generation >>> Refs.GENERATION_BITS != 0) throw new MalformedException("a generation of " + generation);
        baseGeneration = Math.max(baseGeneration, generation);
    }

    public int objects() {
        return slots.liveCount();
    }

    public long blanks() {
        return (long) slots.liveCount() - pages.usedCells();
    }

    public long allocated() {
        return allocated;
    }

    /** What the shard takes. It is the same on every member, so a limit on it refuses the same requests on each. */
    public long bytes() {
        return pages.usedBytes()
                + (long) Slots.BYTES * slots.liveCount()
                + ObjectLayout.BLANK_BYTES * blanks()
                + extraBytes;
    }

    /** What a checkpoint has besides {@link #bytes}. A slot is never given back, since it has a generation (H1, H6). */
    public long freeSlotBytes() {
        return slots.freeBytes();
    }

    /** M2: what the shard keeps besides objects, and is to count against its limit as they do. */
    public void setExtraBytes(long bytes) {
        extraBytes = bytes;
    }

    public boolean hasRoomToCreate(long limitBytes) {
        return bytes() + Slots.BYTES + ObjectLayout.BLANK_BYTES <= limitBytes && !slots.isExhausted();
    }

    /** Whether so many more objects can be given references. */
    public boolean hasFreeSlots(int count) {
        return slots.usable() >= count;
    }

    /** What an image of this size would add to {@link #bytes}, in place of the object's. It may be negative. */
    public int growth(int slot, int size) {
        return Pages.cellBytes(size) - (cellBytes(slot) == 0 ? ObjectLayout.BLANK_BYTES : cellBytes(slot));
    }

    /** An object that does not grow always has room, and nor does a blank grow within its claim (X2). */
    public boolean hasRoomToReplace(int slot, int size, long limitBytes) {
        int growth = growth(slot, size);
        return growth <= 0 || bytes() + growth <= limitBytes;
    }

    public long residentBytes() {
        return pages.residentBytes() + slots.residentBytes() + large.sizeBytes() + extraBytes;
    }

    public boolean wantsCompaction() {
        return compactionCursor >= 0 || pages.wantsCompaction();
    }

    /** Moves a slice of objects out of sparse pages. */
    public void compact() {
        if (compactionCursor < 0) {
            pages.beginCompaction();
            compactionCursor = 0;
        }
        if (!pages.chooseSparse()) return;
        layoutVersion++;
        for (int cost = 0; cost < COMPACTION_SLICE_BYTES && compactionCursor < slots.end(); compactionCursor++) {
            long from = place(compactionCursor);
            cost += 32;
            if (!pages.isEvacuating(from)) continue;
            int cellBytes = pages.cellBytesAt(from);
            long to = pages.allocate(cellBytes);
            Memory.copy(pages.address(from), pages.address(to), cellBytes);
            slots.put(compactionCursor, slots.get(compactionCursor) & Slots.REPLICATED | to << Slots.PLACE_SHIFT);
            pages.free(from);
            cost += cellBytes;
        }
        if (compactionCursor == slots.end()) {
            compactionCursor = -1;
            pages.endCompaction();
        }
    }

    /** What a checkpoint needs before any slot. */
    public void writeHead(Writer out) {
        slots.writeHead(out.i32(baseGeneration).i64(allocated));
    }

    public void readHead(Reader in) {
        raiseBaseGeneration(in.i32());
        allocated = in.i64();
        slots.readHead(in);
    }

    /** {@code slot:i32 entry:i32 [image]}. Free slots are written too, for their generations. */
    public void writeSlot(int slot, Writer out) {
        long entry = slots.get(slot);
        out.i32(slot).i32((int) (entry & Slots.REPLICATED));
        if ((entry & Slots.LIVE) != 0) copyImage(slot, out);
    }

    /** Every slot, at one go. The bytes are the same on members that have applied the same entries. */
    public void writeSlots(Writer out) {
        new HeapSnapshot(this, slots).write(out, Integer.MAX_VALUE - out.length());
    }

    /** Reads one slot, or the free ones of a word. */
    public void readSlot(Reader in) {
        int slot = in.i32();
        if (slot < 0) {
            slots.readShared(~slot, in);
            return;
        }
        long entry = in.i32() & Slots.REPLICATED;
        if (slot >= slots.end() || slots.live.get(slot)) throw new MalformedException("bad slot " + slot);
        slots.restore(slot, entry);
        if ((entry & Slots.LIVE) == 0) return;
        replace(slot, in.array(), in.position(), ObjectLayout.skip(in));
    }

    /** Begins a heap that goes on from another's references. Each of its slots is then to be adopted once. */
    public void inherit(int slotCount, int baseGeneration) {
        check(slots.end() == 0 && slotCount <= Refs.MAX_SLOTS, "only an empty heap inherits slots");
        raiseBaseGeneration(baseGeneration);
        slots.extendTo(slotCount);
    }

    /** Makes a blank object that has this very reference. */
    public void adopt(long ref) {
        check(isLocal(ref) && slots.get(Refs.slot(ref)) == 0, "H1: a slot is adopted once");
        slots.restore(Refs.slot(ref), Refs.generation(ref) | Slots.LIVE);
        allocated++;
    }

    /** H1: the slot is free, and will give out only later generations than this. */
    public void adoptFree(int slot, int generation) {
        check(slots.get(slot) == 0, "H1: a slot is adopted once");
        slots.restore(slot, generation & Slots.GENERATION);
    }

    /** One past the highest slot ever used. */
    public int slotCount() {
        return slots.end();
    }

    /** Starts a snapshot of every slot as it is now, in place of any other. */
    public HeapSnapshot beginSnapshot() {
        if (snapshot != null) snapshot.abandon();
        snapshot = new HeapSnapshot(this, slots);
        return snapshot;
    }

    public boolean isInSnapshot() {
        return snapshot != null;
    }

    void end(HeapSnapshot ended) {
        if (snapshot == ended) snapshot = null;
    }

    public void close() {
        if (snapshot != null) snapshot.abandon();
        layoutVersion++;
        pages.close();
        slots.close();
    }
}
