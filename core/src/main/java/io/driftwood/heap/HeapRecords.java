package io.driftwood.heap;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.Writer;

/**
 * A heap's words and objects in a checkpoint. A record begins with {@code | kind: 6 | number: 26 |}, and each word's
 * own record comes before any of its objects.
 *
 * <pre>
 * OBJECT  slot  tag:i32 image                          the tag's class is that of its cell, or 0 if it has none
 * TABLE   word  tag:i32 frozen:i64
 * RUN     word  tag:i32 frozen:i64                     the same, of a word that was worth a run to the writer
 * CELLS   word  class:u8 slots:i64 (generation:i32 image padding)...       as they lie in a run
 * ORIGIN  slot  id:i64                                 of an object that has migrated here; from protocol version 10
 * </pre>
 */
final class HeapRecords {
    static final int WORD_BYTES = 16;
    static final int ORIGIN_BYTES = 12;

    /** Where the image begins in an OBJECT record. */
    static final int IMAGE_OFFSET = 8;

    /** Fewer would take more bytes in a CELLS record than they count for in {@link Heap#bytes}. */
    static final int MIN_CELLS = 4;

    private static final int OBJECT = 0;
    private static final int TABLE = Refs.MAX_SLOTS;
    private static final int RUN = 2 * Refs.MAX_SLOTS;
    private static final int CELLS = 3 * Refs.MAX_SLOTS;
    private static final int ORIGIN = 4 * Refs.MAX_SLOTS;

    private final HeapGate gate;
    private final Words words;
    private final SlotAllocator slots;
    private final Bitmap live;
    private final Cells cells;
    private final HeapTally tally;
    private final Bitmap frozen;
    private final MigrantIds origins;

    HeapRecords(
            HeapGate gate,
            Words words,
            SlotAllocator slots,
            Cells cells,
            HeapTally tally,
            Bitmap frozen,
            MigrantIds origins) {
        this.gate = gate;
        this.origins = origins;
        this.words = words;
        this.slots = slots;
        this.live = slots.live;
        this.cells = cells;
        this.tally = tally;
        this.frozen = frozen;
    }

    /** In the one form that does not depend on where this member keeps its objects. */
    void writeAll(Writer out) {
        for (int word = 0; word < words.count(); word++) {
            writeWord(word, false, out);
            for (long bits = live.word(word); bits != 0; bits &= bits - 1)
                writeObject(64 * word + Long.numberOfTrailingZeros(bits), out);
        }
    }

    void writeWord(int word, Writer out) {
        writeWord(word, cells.room(word) != Cells.NO_ROOM && live.word(word) != 0, out);
    }

    private void writeWord(int word, boolean hasRun, Writer out) {
        out.i32((hasRun ? RUN : TABLE) | word).i32(slots.tag(word)).i64(frozen.word(word));
        for (long bits = origins.in(word); bits != 0; bits &= bits - 1) {
            int slot = 64 * word + Long.numberOfTrailingZeros(bits);
            out.i32(ORIGIN | slot).i64(origins.get(slot));
        }
    }

    void writeObject(int slot, Writer out) {
        cells.writeBlanks(slot >>> 6);
        int size = cells.size(slot);
        int sizeClass = size == Cells.NO_ROOM ? SizeClasses.UNSIZED : SizeClasses.of(size);
        StoredImages.copy(cells.image(slot), out.i32(OBJECT | slot).i32(Tags.of(sizeClass, cells.generation(slot))));
    }

    /** The slots are direct, and none is a blank, whose padding could be anything. */
    void writeCells(int word, long bits, Writer out) {
        int stride = Tags.BYTES + cells.room(word);
        out.i32(CELLS | word).u8(SizeClasses.of(cells.room(word))).i64(bits);
        int at = out.reserve(stride * Long.bitCount(bits));
        while (bits != 0) {
            int first = Long.numberOfTrailingZeros(bits);
            int bytes = stride * Long.numberOfTrailingZeros(~(bits >>> first));
            Memory.copyOut(cells.cell(64 * word + first), out.array(), at, bytes);
            at += bytes;
            // The carry clears the lowest stretch of ones.
            bits &= bits + (1L << first);
        }
    }

    /** @param wanted of its word's slots, those whose objects are to be restored */
    void read(Reader in, long wanted) {
        int head = in.i32();
        int number = head & (Refs.MAX_SLOTS - 1);
        switch (head - number) {
            case OBJECT -> {
                int tag = in.i32();
                int room = room(Tags.sizeClass(tag));
                int at = in.position();
                int size = ObjectLayout.skip(in);
                if ((wanted & (1L << number)) != 0)
                    restoreObject(number, Tags.generation(tag), room, in.array(), at, size);
            }
            case TABLE, RUN -> {
                int tag = in.i32();
                int room = room(Tags.sizeClass(tag));
                restoreWord(number, tag, in.i64(), head - number == RUN ? room : Cells.NO_ROOM);
            }
            case CELLS -> readCells(number, room(in.u8()), in.i64(), in, wanted);
            case ORIGIN -> origins.set(number, in.i64());
            default -> throw noRecord(head);
        }
    }

    private static MalformedException noRecord(int head) {
        return new MalformedException("no record of a heap begins with " + head);
    }

    /** What a record says of where objects are. A paged heap never migrates any, so it has no use for what is frozen, or for origins. */
    static final class Outline {
        int word;
        /** Those whose objects it has. */
        long slots;

        boolean isOfWord;
        int tag;

        /** What each slot takes at the record's end, if it is of cells, and otherwise 0. */
        int stride;

        /** Moves past the record. */
        void read(Reader in) {
            int head = in.i32();
            int number = head & (Refs.MAX_SLOTS - 1);
            int kind = head - number;
            word = kind == OBJECT || kind == ORIGIN ? number >>> 6 : number;
            isOfWord = kind == TABLE || kind == RUN;
            slots = 0;
            stride = 0;
            switch (kind) {
                case OBJECT -> {
                    slots = 1L << number;
                    in.skip(Tags.BYTES);
                    ObjectLayout.skip(in);
                }
                case TABLE, RUN -> {
                    tag = in.i32();
                    in.skip(Long.BYTES);
                }
                case CELLS -> {
                    stride = Tags.BYTES + room(in.u8());
                    slots = in.i64();
                    in.skip(stride * Long.bitCount(slots));
                }
                case ORIGIN -> in.skip(Long.BYTES);
                default -> throw noRecord(head);
            }
        }
    }

    /** @param present the slots whose cells come next */
    void readCells(int word, int room, long present, Reader in, long wanted) {
        for (long bits = present; bits != 0; bits &= bits - 1) {
            if ((Long.lowestOneBit(bits) & wanted) == 0) {
                in.skip(Tags.BYTES + room);
                continue;
            }
            int generation = in.i32();
            int at = in.position();
            int size = ObjectLayout.skip(in);
            if (size > room || word >= words.count()) throw new MalformedException("a bad cell in word " + word);
            in.skip(room - size);
            restoreObject(64 * word + Long.numberOfTrailingZeros(bits), generation, room, in.array(), at, size);
        }
    }

    void restoreTag(int word, int tag) {
        gate.close();
        if (word >= words.count() || slots.tag(word) != 0) throw new MalformedException("bad word " + word);
        slots.restoreTag(word, tag);
    }

    private void restoreWord(int word, int tag, long frozenBits, int room) {
        restoreTag(word, tag);
        if (frozenBits != 0) frozen.setWord(word, frozenBits);
        if (room != Cells.NO_ROOM) cells.rebuild(word, room);
    }

    /** @param leasedRoom the size of its cell, if that has a class */
    void restoreObject(int slot, int generation, int leasedRoom, byte[] image, int at, int size) {
        gate.close();
        int word = slot >>> 6;
        if (slot >= slots.end() || live.get(slot) || generation < 0 || generation > Tags.generation(slots.tag(word)))
            throw new MalformedException("bad slot " + slot);
        boolean isBlank = ObjectLayout.type(Bytes.i64(image, at)) == ObjectLayout.BLANK;
        int room = isBlank && leasedRoom == Cells.NO_ROOM ? leasedRoom : Math.max(leasedRoom, Pages.cellBytes(size));
        if (!cells.hasAny(word)) cells.rebuild(word, Cells.NO_ROOM);
        long address = cells.place(slot, generation, room);
        if (room != Cells.NO_ROOM) StoredImages.put(address, room, image, at, size);
        slots.restore(slot, generation);
        tally.add(word, 1L << slot, isBlank ? 1L << slot : 0, room);
    }

    private static int room(int sizeClass) {
        if (!SizeClasses.isValid(sizeClass)) throw new MalformedException("there is no size class " + sizeClass);
        return SizeClasses.cellBytes(sizeClass);
    }
}
