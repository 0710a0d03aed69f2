package io.driftwood.gc;

import io.driftwood.heap.Heap;
import io.driftwood.heap.UndoLog;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;

/**
 * L6: the only way for an edge to go. Each change here first tells the {@link SatbBarrier} of the edges that it cuts, and
 * of no others, or a small write to a wide object would fill the remote SATB queue. {@code ArchitectureTest} keeps every
 * other class from setting a reference, replacing an image or freeing an object.
 */
public final class EdgeWriter {
    private static final byte[] SPENT = new Writer()
            .i64(ObjectLayout.header(ObjectLayout.BEFORE_IMAGE, 0, 0, 0))
            .toArray();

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

    /**
     * What is garbage to one trace may be on the other's only path to a live object: a program may have read a field
     * since that trace's snapshot, and stored it in an object that is never scanned.
     */
    public void free(int slot) {
        if (barrier.watches(slot)) cutAll(slot);
        heap.free(slot);
    }

    /** X5: empties a before-image. Its object must still be as the prepare left it, or be gone. */
    public void spend(int beforeImage, long object) {
        int shared = heap.contains(object) ? refCount(Refs.slot(object)) : 0;
        int had = refCount(beforeImage);
        KeptRefs kept = Tracer.scansInPieces(had)
                ? new KeptRefs(field -> heap.getRef(Refs.slot(object), field), shared, had)
                : null;
        for (int field = barrier.watches(beforeImage) ? had - 1 : -1; field >= 0; field--) {
            long ref = heap.getRef(beforeImage, field);
            // After an abort the others are in an object that the mark may have passed. This one has been there all
            // along.
            boolean stays = kept != null
                    ? kept.has(field, ref)
                    : field < shared && heap.getRef(Refs.slot(object), field) == ref;
            // G8: a local one may have been marked from here alone, and a mark that came for it since was not logged.
            if (!stays || heap.isLocal(ref)) barrier.onDelete(beforeImage, had, ref);
        }
        heap.replace(beforeImage, SPENT, 0, SPENT.length);
    }

    private void cutAll(int slot) {
        int had = refCount(slot);
        for (int field = had - 1; field >= 0; field--) barrier.onDelete(slot, had, heap.getRef(slot, field));
    }

    private void cutAllBut(int slot, byte[] image, int at) {
        if (!barrier.watches(slot)) return;
        int had = refCount(slot);
        int has = ObjectLayout.refs(Bytes.i64(image, at));
        // L7: a trace reads all of an object's fields at one instant, so an edge can't move to behind it.
        if (Tracer.scansInPieces(had)) {
            KeptRefs kept = new KeptRefs(field -> Bytes.i64(image, at + ObjectLayout.refOffset(field)), has, had);
            for (int field = had - 1; field >= 0; field--) {
                long ref = heap.getRef(slot, field);
                if (!kept.has(field, ref)) barrier.onDelete(slot, had, ref);
            }
            return;
        }
        // A table's edges shift when an entry comes or goes.
        int shift = has - had;
        for (int field = had - 1; field >= 0; field--) {
            long ref = heap.getRef(slot, field);
            if (ref != refIn(image, at, field) && ref != refIn(image, at, field + shift))
                barrier.onDelete(slot, had, ref);
        }
    }

    private int refCount(int slot) {
        return ObjectLayout.refs(heap.header(slot));
    }

    private static long refIn(byte[] image, int at, int field) {
        boolean exists = field >= 0 && field < ObjectLayout.refs(Bytes.i64(image, at));
        return exists ? Bytes.i64(image, at + ObjectLayout.refOffset(field)) : Refs.NULL;
    }
}
