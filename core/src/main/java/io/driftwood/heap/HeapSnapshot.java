package io.driftwood.heap;

import io.driftwood.wire.Writer;
import java.util.TreeMap;

/**
 * A copy-on-write snapshot: the heap at one instant, written out while it goes on changing. A cursor walks the words,
 * and an object ahead of the cursor that is about to change is copied out first. So each is written once, in no fixed order.
 *
 * <p>A sweep copies nothing that lies in a run. The snapshot remembers which of the word's slots it still owes, and
 * finds those objects in their cells later, unless it is told first that the cells are wanted.
 *
 * <p>M4. Of a large object only the words that change are saved, or a request of a few bytes could have megabytes copied.
 */
public final class HeapSnapshot {
    private static final int MAX_SMALL_BYTES = 1024;

    private static final int USUAL_OBJECT_BYTES = 64;

    /** Past this, the objects that have saved words are written first. */
    private static final int MAX_WAITING_WORD_BYTES = 8 << 20;

    private final Heap heap;
    private final Cells cells;
    private final HeapRecords records;
    private final int endWord;

    /** The words ahead of the cursor whose own records have been written. The others have not changed. */
    private final Bitmap begun = new Bitmap();

    /** Of those words, the slots that were live at the instant, and have not been written. */
    private final Bitmap owed = new Bitmap();

    private final CopyOnWriteBuffer copies = new CopyOnWriteBuffer();
    private final long[] ahead = new long[64];
    private final TreeMap<Integer, SavedWords> words = new TreeMap<>();
    private long wordBytes;
    private int cursor;

    HeapSnapshot(Heap heap, Cells cells, HeapRecords records) {
        this.heap = heap;
        this.cells = cells;
        this.records = records;
        this.endWord = heap.words();
    }

    /** Something in this word is about to change, and so are the cells of these slots, if any. */
    void save(int word, long bits) {
        long due = owedIn(word) & bits;
        if (due != 0) writeOwed(word, due, copies.next());
    }

    private long owedIn(int word) {
        if (word < cursor || word >= endWord) return 0;
        if (!begun.get(word)) {
            begun.set(word);
            owed.setWord(word, heap.live().word(word));
            records.writeWord(word, copies.next());
        }
        return owed.word(word);
    }

    /** @param offset in the object's image */
    void saveWord(int slot, int offset, long old) {
        if ((owedIn(slot >>> 6) & (1L << slot)) == 0) return;
        int objectBytes = cells.size(slot);
        SavedWords saved = objectBytes > MAX_SMALL_BYTES ? words.get(slot) : null;
        if (objectBytes <= MAX_SMALL_BYTES || (saved != null && saved.sizeBytes() > objectBytes / 4)) {
            save(slot >>> 6, 1L << slot);
            return;
        }
        if (saved == null) {
            saved = new SavedWords();
            words.put(slot, saved);
        } else {
            wordBytes -= saved.sizeBytes();
        }
        saved.add(offset, old);
        wordBytes += saved.sizeBytes();
    }

    private void writeOwed(int word, long bits, Writer out) {
        owed.clearAll(word, bits);
        writeObjects(word, bits, out);
    }

    private void writeObjects(int word, long bits, Writer out) {
        long inRun = bits & ~cells.indirect(word) & ~heap.blanksIn(word);
        if (Long.bitCount(inRun) >= HeapRecords.MIN_CELLS) {
            records.writeCells(word, inRun, out);
            bits &= ~inRun;
        }
        fetch(word, bits & cells.indirect(word));
        for (; bits != 0; bits &= bits - 1) writeAsItWas(64 * word + Long.numberOfTrailingZeros(bits), out);
    }

    private void fetch(int word, long bits) {
        int count = 0;
        for (; bits != 0; bits &= bits - 1) ahead[count++] = 64L * word + Long.numberOfTrailingZeros(bits);
        cells.locate(ahead, count);
    }

    private void writeAsItWas(int slot, Writer out) {
        int imageAt = out.length() + HeapRecords.IMAGE_OFFSET;
        records.writeObject(slot, out);
        SavedWords saved = words.isEmpty() || cells.size(slot) <= MAX_SMALL_BYTES ? null : words.remove(slot);
        if (saved == null) return;
        saved.undoIn(out.array(), imageAt);
        wordBytes -= saved.sizeBytes();
    }

    /** Appends whole records, and returns whether any are left. */
    public boolean write(Writer out, int targetBytes) {
        int stop = out.length() + targetBytes;
        // The copies go first, since a word's record may be among them, and must come before its objects.
        while (copies.bytes() > 0 && out.length() < stop) copies.moveTo(out);
        while (wordBytes > MAX_WAITING_WORD_BYTES && out.length() < stop) {
            int slot = words.firstKey();
            writeOwed(slot >>> 6, 1L << slot, out);
        }
        while (cursor < endWord && out.length() < stop) writeAtCursor(out, stop - out.length());
        if (cursor < endWord || copies.bytes() > 0) return true;
        abandon();
        return false;
    }

    /** Writes what fits of a word, and of its large objects only one, since they may come to 128 MiB. */
    private void writeAtCursor(Writer out, int roomBytes) {
        boolean isBegun = begun.get(cursor);
        if (!isBegun) records.writeWord(cursor, out);
        long bits = isBegun ? owed.word(cursor) : heap.live().word(cursor);
        long large = bits & heap.largeIn(cursor);
        int most = 1 + roomBytes / Math.max(cells.room(cursor), USUAL_OBJECT_BYTES);
        long later = (large & (large - 1)) | (bits & ~Bitmap.lowest(bits, most));
        writeObjects(cursor, bits & ~later, out);
        if (later == 0) {
            cursor++;
        } else {
            begun.set(cursor);
            owed.setWord(cursor, later);
        }
    }

    public int backlogBytes() {
        return (int) Math.min(copies.bytes() + wordBytes, Integer.MAX_VALUE);
    }

    public void abandon() {
        copies.clear();
        words.clear();
        wordBytes = 0;
        heap.end(this);
    }
}
