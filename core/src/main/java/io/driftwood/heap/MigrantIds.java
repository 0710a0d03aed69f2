package io.driftwood.heap;

/**
 * T7: the ids of the objects that have migrated here. Only a salvage needs them, so they lie apart from the objects, and a heap
 * to which nothing has migrated pays nothing.
 */
final class MigrantIds {
    private final Bitmap slots = new Bitmap();
    private final SlotWords ids = new SlotWords();
    private long count;

    long in(int word) {
        return slots.word(word);
    }

    /** Zero if the slot has none. */
    long get(int slot) {
        return slots.get(slot) ? ids.get(slot) : 0;
    }

    void set(int slot, long id) {
        forget(slot >>> 6, 1L << slot);
        if (id == 0) return;
        count++;
        slots.set(slot);
        ids.set(slot, id);
    }

    void forget(int word, long bits) {
        long known = count == 0 ? 0 : slots.word(word) & bits;
        if (known == 0) return;
        slots.clearAll(word, known);
        count -= Long.bitCount(known);
    }

    long count() {
        return count;
    }

    long residentBytes() {
        return slots.sizeBytes() + ids.sizeBytes();
    }

    void close() {
        ids.clear();
    }
}
