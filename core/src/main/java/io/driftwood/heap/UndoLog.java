package io.driftwood.heap;

import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Changes a heap so that the changes can be taken back: undo logging with before-images, as in a database, but only in
 * memory, since a request is over before anything else sees the heap.
 *
 * <p>H4. Each change records what it found, never what its caller says was there, and they are undone last first. So each
 * is undone on the very state that it left, whatever the sequence was. Only a slot's generation is not taken back (H1).
 */
public final class UndoLog {
    /** Buffers that have grown past this are let go when the changes end. */
    private static final int MAX_KEPT_BYTES = 256 << 10;

    private enum Change {
        CREATE,
        SET_REF,
        SET_LONG,
        SET_TYPE,
        FILL,
        REPLACE,
        OTHER
    }

    private static final Change[] CHANGES = Change.values();

    private final Heap heap;

    /** Two words for each change: {@code | field or position: 29 | change: 3 | slot: 32 |} and the old value. */
    private long[] records = new long[64];

    private int length;
    private Writer oldImages = new Writer();
    private List<Runnable> others = new ArrayList<>();

    public UndoLog(Heap heap) {
        this.heap = heap;
    }

    public long create(int sizeClass) {
        long ref = heap.create(sizeClass);
        add(Change.CREATE, Refs.slot(ref), 0, 0);
        return ref;
    }

    public void setRef(int slot, int field, long ref) {
        add(Change.SET_REF, slot, field, heap.setRef(slot, field, ref));
    }

    public void setLong(int slot, int field, long value) {
        add(Change.SET_LONG, slot, field, heap.setLong(slot, field, value));
    }

    public void setType(int slot, int type) {
        add(Change.SET_TYPE, slot, 0, heap.setType(slot, type));
    }

    public void replace(int slot, byte[] image, int at, int size) {
        // Every allocation comes here, and all blank objects are alike, so theirs is not copied.
        if (heap.type(slot) == ObjectLayout.BLANK) {
            heap.replace(slot, image, at, size);
            add(Change.FILL, slot, 0, 0);
            return;
        }
        int oldAt = oldImages.length();
        heap.copyImage(slot, oldImages);
        heap.replace(slot, image, at, size);
        add(Change.REPLACE, slot, oldAt, oldImages.length() - oldAt);
    }

    /** For a change to something other than an object. It is taken back in its turn. */
    public void onRollback(Runnable takeBack) {
        others.add(takeBack);
        add(Change.OTHER, 0, 0, 0);
    }

    private void add(Change change, int slot, int index, long old) {
        if (length == records.length) records = Arrays.copyOf(records, 2 * length);
        records[length++] = (long) index << 35 | (long) change.ordinal() << 32 | slot;
        records[length++] = old;
    }

    /** How many changes there are to take back. */
    public int size() {
        return length / 2;
    }

    public void rollBack() {
        while (length > 0) {
            long old = records[--length];
            long record = records[--length];
            int slot = (int) record;
            int index = (int) (record >>> 35);
            switch (CHANGES[(int) (record >>> 32) & 7]) {
                case CREATE -> heap.free(slot);
                case SET_REF -> heap.setRef(slot, index, old);
                case SET_LONG -> heap.setLong(slot, index, old);
                case SET_TYPE -> heap.setType(slot, (int) old);
                case FILL -> heap.replace(slot, StoredImages.BLANK, 0, StoredImages.BLANK.length);
                case REPLACE -> heap.replace(slot, oldImages.array(), index, (int) old);
                case OTHER -> others.removeLast().run();
            }
        }
    }

    /** Makes the changes so far final. */
    public void commit() {
        length = 0;
        others.clear();
        if (8 * records.length > MAX_KEPT_BYTES) {
            records = new long[64];
            others = new ArrayList<>();
        }
        oldImages = oldImages.array().length > MAX_KEPT_BYTES ? new Writer() : oldImages.truncate(0);
    }
}
