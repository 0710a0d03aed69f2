package io.driftwood.heap;

import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.SizeClasses;

/** What a heap's objects count for. It depends only on the sizes of their cells, and so is the same on every member. */
final class HeapTally {
    /** What an object counts for besides its cell: its generation, and its share of what its word has. */
    static final int SLOT_BYTES = 8;

    /** Lets a sweep weigh its garbage without looking at each small object. */
    final Bitmap large = new Bitmap();

    private final Words words;
    private long bytes;
    private long blankBytes;
    private int blanks;

    HeapTally(Words words) {
        this.words = words;
    }

    /** What an object with a cell of this size counts for. A blank that has none claims one (X2). */
    static int claim(int cellBytes) {
        return SLOT_BYTES + (cellBytes == Cells.NO_ROOM ? ObjectLayout.BLANK_BYTES : cellBytes);
    }

    long bytes() {
        return bytes;
    }

    long blankBytes() {
        return blankBytes;
    }

    int blanks() {
        return blanks;
    }

    /** These slots of a word now have cells of this size, and those among them are blanks. */
    void add(int word, long bits, long blankBits, int cellBytes) {
        bytes += (long) Long.bitCount(bits) * claim(cellBytes);
        if (cellBytes > SizeClasses.MAX_CELL_BYTES) large.setAll(word, bits);
        if (blankBits == 0) return;
        words.setBits(Words.BLANK, word, blankBits);
        addBlanks(Long.bitCount(blankBits), cellBytes);
    }

    void remove(int word, long bits, int cellBytes) {
        bytes -= (long) Long.bitCount(bits) * claim(cellBytes);
        if (cellBytes > SizeClasses.MAX_CELL_BYTES) large.clearAll(word, bits);
        long blankBits = words.get(Words.BLANK, word) & bits;
        if (blankBits == 0) return;
        words.clearBits(Words.BLANK, word, blankBits);
        addBlanks(-Long.bitCount(blankBits), cellBytes);
    }

    void addBlanks(int more, int cellBytes) {
        blanks += more;
        blankBytes += (long) more * claim(cellBytes);
    }
}
