package io.driftwood.heap;

import io.driftwood.wire.Writer;
import java.util.TreeMap;

/**
 * A copy-on-write snapshot: the heap at one instant, written out while it goes on changing. A cursor walks the slots, and a slot ahead of the
 * cursor that is about to change is copied out first. So each slot is written once, in no fixed order.
 *
 * <p>M4. Of a large object only the words that change are saved, or a request of a few bytes could have megabytes copied.
 */
public final class HeapSnapshot {
    private static final int MAX_SMALL_BYTES = 1024;

    /** Past this, the objects that have saved words are written first. */
    private static final int MAX_WAITING_WORD_BYTES = 8 << 20;

    private final Heap heap;
    private final Slots slots;
    private final int end;

    // H6, as it stood at the snapshot's instant.
    private final int unsharedWord;

    private final Bitmap savedEarly = new Bitmap();
    private final CopyOnWriteBuffer copies = new CopyOnWriteBuffer();
    private final long[] ahead = new long[64];
    private final TreeMap<Integer, SavedWords> words = new TreeMap<>();
    private long wordBytes;
    private int cursor;

    HeapSnapshot(Heap heap, Slots slots) {
        this.heap = heap;
        this.slots = slots;
        this.end = slots.end();
        this.unsharedWord = slots.cursorWord();
    }

    void save(int slot) {
        // H6: to use one slot may raise the generations of the word's others, even if that one is newer than the
        // snapshot.
        if (unwrittenFree(slot >>> 6) != 0) writeFree(slot >>> 6, copies.next());
        if (!isUnwritten(slot)) return;
        savedEarly.set(slot);
        writeAsItWas(slot, copies.next());
    }

    /** @param offset in the object's image, or {@link SavedWords#ENTRY} */
    void saveWord(int slot, int offset, long old) {
        if (!isUnwritten(slot)) return;
        int objectBytes = heap.cellBytes(slot);
        SavedWords saved = objectBytes > MAX_SMALL_BYTES ? words.get(slot) : null;
        if (objectBytes <= MAX_SMALL_BYTES || (saved != null && saved.sizeBytes() > objectBytes / 4)) {
            save(slot);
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

    private boolean isUnwritten(int slot) {
        return slot >= cursor && slot < end && !savedEarly.get(slot);
    }

    /** These were free at the start too, since a slot is written before it is freed. */
    private long unwrittenFree(int word) {
        long unpassed = Bitmap.below(word, end) & ~Bitmap.below(word, cursor);
        return unpassed == 0 ? 0 : unpassed & slots.freeIn(word) & ~savedEarly.word(word);
    }

    private void writeFree(int word, Writer out) {
        long bits = unwrittenFree(word);
        if (bits == 0) return;
        savedEarly.setWord(word, savedEarly.word(word) | bits);
        if (word != unsharedWord && Long.bitCount(bits) > 1) slots.writeShared(word, bits, out);
        else for (; bits != 0; bits &= bits - 1) heap.writeSlot(64 * word + Long.numberOfTrailingZeros(bits), out);
    }

    private void writeAsItWas(int slot, Writer out) {
        int imageAt = out.length() + 2 * Integer.BYTES;
        heap.writeSlot(slot, out);
        SavedWords saved = words.isEmpty() || heap.cellBytes(slot) <= MAX_SMALL_BYTES ? null : words.remove(slot);
        if (saved == null) return;
        saved.undoIn(out.array(), imageAt);
        wordBytes -= saved.sizeBytes();
    }

    /** Appends whole slots, and returns whether any are left. */
    public boolean write(Writer out, int targetBytes) {
        int stop = out.length() + targetBytes;
        while (copies.bytes() > 0 && out.length() < stop) copies.moveTo(out);
        while (wordBytes > MAX_WAITING_WORD_BYTES && out.length() < stop) {
            savedEarly.set(words.firstKey());
            writeAsItWas(words.firstKey(), out);
        }
        // Free slots take next to no bytes, but as long as others.
        long last = Math.min(end, cursor + 64L + targetBytes / Slots.BYTES);
        for (; cursor < last && out.length() < stop; cursor++) {
            if (cursor % ahead.length == 0) {
                fetchAhead();
                writeFree(cursor >>> 6, out);
            }
            if (!savedEarly.get(cursor)) writeAsItWas(cursor, out);
        }
        if (cursor < end || copies.bytes() > 0) return true;
        abandon();
        return false;
    }

    void fetch(int word, long bits) {
        if (64 * word < cursor) return;
        int count = 0;
        for (; bits != 0; bits &= bits - 1) ahead[count++] = 64L * word + Long.numberOfTrailingZeros(bits);
        heap.fetchSlots(ahead, count);
    }

    private void fetchAhead() {
        int count = Math.min(ahead.length, end - cursor);
        for (int i = 0; i < count; i++) ahead[i] = cursor + (long) i;
        heap.fetchSlots(ahead, count);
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
