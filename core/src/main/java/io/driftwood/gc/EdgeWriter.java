package io.driftwood.gc;

import io.driftwood.heap.Heap;
import io.driftwood.heap.UndoLog;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * L6: the only way for an edge to go. Each change here first tells the {@link SatbBarrier} of the edges that it cuts, and
 * of no others, or a small write to a wide object would fill the remote SATB queue. {@code ArchitectureTest} keeps every
 * other class from setting a reference, replacing an image or freeing an object.
 */
public final class EdgeWriter {
    private static final int PIECE_REFS = 4096;

    /** G16: a write that cuts one in so many of a wide object's references has the rest queued too, and later ones cost nothing. */
    private static final int FINISHING_PART = 8;

    /** So many nulls, and also the image of an object with no fields. */
    private static final byte[] ZEROS = new byte[Long.BYTES * PIECE_REFS];

    /** Some of the references of a wide object that is about to change. */
    private final Writer piece = new Writer();

    private final Heap heap;
    private final SatbBarrier barrier;

    public EdgeWriter(Heap heap, SatbBarrier barrier) {
        this.heap = heap;
        this.barrier = barrier;
    }

    public void setRef(int slot, int field, long ref) {
        barrier.onDelete(slot, heap.getRef(slot, field));
        heap.setRef(slot, field, ref);
    }

    public void setRef(UndoLog undo, int slot, int field, long ref) {
        barrier.onDelete(slot, heap.getRef(slot, field));
        undo.setRef(slot, field, ref);
    }

    public void replace(int slot, byte[] image, int at, int size) {
        cutAllBut(slot, image, at);
        heap.replace(slot, image, at, size);
    }

    public void replace(UndoLog undo, int slot, byte[] image, int at, int size) {
        cutAllBut(slot, image, at);
        undo.replace(slot, image, at, size);
    }

    public void free(int slot) {
        free(slot >>> 6, 1L << slot);
    }

    /**
     * What is garbage to one trace may be on the other's only path to a live object: a program may have read a field
     * since that trace's snapshot, and stored it in an object that is never scanned.
     */
    public void free(int word, long bits) {
        for (long left = bits; left != 0; left &= left - 1) {
            int slot = 64 * word + Long.numberOfTrailingZeros(left);
            if (barrier.watches(slot)) cutAll(slot);
        }
        heap.free(word, bits);
    }

    /** As {@link #free(int, long)}, without reading the objects. The mark is over by now, and a local trace has to give up. */
    public void sweep(int word, long bits) {
        barrier.onUnseenDeletes();
        heap.free(word, bits);
    }

    /**
     * X5: gives the references of an image that is to replace an object's, and that object can't change meanwhile. Most of
     * those that it has already are left out, since it keeps them itself.
     */
    public void forEachNewRef(long object, byte[] image, int at, LongConsumer each) {
        int count = ObjectLayout.refs(Bytes.i64(image, at));
        int slot = Refs.slot(object);
        KeptRefs kept = heap.contains(object)
                ? new KeptRefs(field -> heap.getRef(slot, field), refCount(slot), count, Integer.MAX_VALUE)
                : null;
        for (int field = count - 1; field >= 0; field--) {
            long ref = refIn(image, at, field);
            if (ref != Refs.NULL && (kept == null || !kept.has(field, ref))) each.accept(ref);
        }
    }

    private void cutAll(int slot) {
        int had = refCount(slot);
        if (Tracer.scansInPieces(had)) cutWide(slot, ZEROS, 0);
        else for (int field = had - 1; field >= 0; field--) barrier.onDelete(slot, had, heap.getRef(slot, field));
    }

    private void cutAllBut(int slot, byte[] image, int at) {
        if (!barrier.watches(slot)) return;
        int had = refCount(slot);
        int has = ObjectLayout.refs(Bytes.i64(image, at));
        // L7: a trace reads all of an object's fields at one instant, so an edge can't move to behind it.
        if (Tracer.scansInPieces(had)) {
            cutWide(slot, image, at);
            return;
        }
        // A table's edges shift when an entry comes or goes.
        int shift = has - had;
        heap.copy(slot, ObjectLayout.refOffset(0), Long.BYTES * had, piece.truncate(0));
        for (int field = had - 1; field >= 0; field--) {
            long ref = Bytes.i64(piece.array(), Long.BYTES * field);
            if (ref != refIn(image, at, field) && ref != refIn(image, at, field + shift))
                barrier.onDelete(slot, had, ref);
        }
    }

    /** Passes over each run of references that stay at one step. G11: when the steps run out, the rest are cut unread. */
    private void cutWide(int slot, byte[] image, int at) {
        int had = refCount(slot);
        int has = ObjectLayout.refs(Bytes.i64(image, at));
        KeptRefs kept = new KeptRefs(field -> refIn(image, at, field), has, had, barrier.maxSamples());
        int steps = barrier.maxComparisons();
        int keptCount = 0;
        int keptEnd = 0;
        for (int field = 0; field < had; ) {
            int count = copyPiece(slot, field, had);
            int done = steps > 0 ? 0 : count;
            if (done > 0) barrier.onDeleteUnread(slot, piece.array(), count);
            for (; done < count && steps > 0; steps--) {
                long ref = Bytes.i64(piece.array(), Long.BYTES * done);
                if (kept.has(field + done, ref)) {
                    int run = runOfKept(done, image, at, field + done, kept.shift());
                    done += run;
                    keptCount += run;
                    keptEnd = field + done;
                } else {
                    barrier.onDelete(slot, had, ref);
                    done++;
                }
            }
            field += done;
        }
        if (had - keptCount >= had / FINISHING_PART && barrier.canFinish(slot)) finish(slot, keptEnd);
    }

    /** G16: queues the references before this field too. All the later ones have been cut. */
    private void finish(int slot, int end) {
        for (int field = 0; field < end; field += PIECE_REFS) {
            int count = copyPiece(slot, field, end);
            barrier.onScanUnread(piece.array(), count);
        }
        barrier.finish(slot);
    }

    private int copyPiece(int slot, int field, int end) {
        int count = Math.min(PIECE_REFS, end - field);
        heap.copy(slot, ObjectLayout.refOffset(field), Long.BYTES * count, piece.truncate(0));
        return count;
    }

    /** How many of the piece's references in a row are null, or are in the image at their own fields, or are there shifted. */
    private int runOfKept(int from, byte[] image, int at, int field, int shift) {
        int nulls = sameRefs(from, ZEROS, 0, ZEROS.length);
        return Math.max(nulls, Math.max(runIn(from, image, at, field), runIn(from, image, at, field + shift)));
    }

    private int runIn(int from, byte[] image, int at, int field) {
        int has = ObjectLayout.refs(Bytes.i64(image, at));
        if (field < 0 || field >= has) return 0;
        return sameRefs(from, image, at + ObjectLayout.refOffset(field), at + ObjectLayout.refOffset(has));
    }

    private int sameRefs(int from, byte[] other, int start, int end) {
        int bytes = Arrays.mismatch(piece.array(), Long.BYTES * from, piece.length(), other, start, end);
        return (bytes < 0 ? end - start : bytes) / Long.BYTES;
    }

    private int refCount(int slot) {
        return ObjectLayout.refs(heap.header(slot));
    }

    private static long refIn(byte[] image, int at, int field) {
        boolean exists = field >= 0 && field < ObjectLayout.refs(Bytes.i64(image, at));
        return exists ? Bytes.i64(image, at + ObjectLayout.refOffset(field)) : Refs.NULL;
    }
}
