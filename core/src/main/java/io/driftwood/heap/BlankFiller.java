package io.driftwood.heap;

import io.driftwood.wire.Refs;

/**
 * Checks and fills blanks a word at a time. A program uses its blanks in the order in which they were leased, so most of a commit's
 * share a word. This remembers the latest, and knows its blanks by one mask.
 *
 * <p>It knows only those that lie in a run, and have their word's generation. That is nearly all, and the {@link Heap} does the rest.
 */
public final class BlankFiller {
    /** The bits of a reference that tell the slots of a word apart. */
    private static final long IN_WORD = 63L << Refs.GENERATION_BITS;

    private final Heap heap;
    private final Words words;
    private final HeapTally tally;

    // Of the latest word. They hold only while the heap's layout has this version (H3).
    private long layoutVersion = -1;
    private long firstRef;
    private long blanks;
    private long record;
    private long firstCell;
    private int room;

    BlankFiller(Heap heap, Words words, HeapTally tally) {
        this.heap = heap;
        this.words = words;
        this.tally = tally;
    }

    /** Whether the reference, which may be any 64 bits, is known to be a blank without a look at the heap. */
    public boolean knows(long ref) {
        return (ref & ~IN_WORD) == firstRef && ((blanks >>> Refs.slot(ref)) & 1) != 0 && layoutVersion == heap.layoutVersion();
    }

    /** Whether it is a blank that an image of this size can be put straight into. */
    public boolean fits(long ref, int size) {
        return (knows(ref) || turnTo(ref)) && size <= room;
    }

    private long cell(long ref) {
        return firstCell + (long) (Tags.BYTES + room) * (Refs.slot(ref) & 63);
    }

    private boolean turnTo(long ref) {
        int word = Refs.slot(ref) >>> 6;
        if (word >= words.count()) return false;
        record = words.record(word);
        long geometry = Memory.getLong(record + Words.GEOMETRY);
        firstRef = Refs.of(heap.shard(), 64 * word, Tags.generation(Memory.getInt(record + Words.TAG)));
        blanks = Memory.getLong(record + Words.BLANK) & ~Memory.getLong(record + Words.WRITTEN);
        firstCell = Cells.cell(geometry, 0);
        room = Cells.roomIn(geometry);
        layoutVersion = heap.layoutVersion();
        return knows(ref);
    }

    /** Gives such a blank its image. If it is not one, nothing changes, and this returns false. */
    public boolean fill(long ref, byte[] image, int at, int size) {
        if (!(knows(ref) || turnTo(ref)) || size > room || StoredImages.isBlank(image, at, size)) return false;
        long bit = 1L << Refs.slot(ref);
        heap.beforeChange(Refs.slot(ref) >>> 6, bit, bit);
        layoutVersion = heap.layoutVersion();
        blanks &= ~bit;
        Memory.putLong(record + Words.WRITTEN, Memory.getLong(record + Words.WRITTEN) | bit);
        Memory.putLong(record + Words.BLANK, Memory.getLong(record + Words.BLANK) & ~bit);
        tally.addBlanks(-1, room);
        long cell = cell(ref);
        Memory.putInt(cell, Refs.generation(ref));
        StoredImages.put(cell + Tags.BYTES, room, image, at, size);
        return true;
    }
}
