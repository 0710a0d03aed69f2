package io.driftwood.heap;

import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A forwarder's first reference is the target of its slot's own id. T7: after a salvage it can stand for later ids of that slot
 * too. Those are its longs, and its other references are their targets.
 */
public final class ForwarderLayout {
    private ForwarderLayout() {}

    /** The field that this id leads to, or -1 if its slot, which must exist, has no forwarder for it. */
    public static int fieldOf(Heap heap, long id) {
        int slot = Refs.slot(id);
        long header = heap.header(slot);
        if (ObjectLayout.type(header) != ObjectLayout.FORWARDER) return -1;
        for (int i = 0; i < ObjectLayout.longs(header); i++) if (heap.getLong(slot, i) == id) return i + 1;
        return heap.refAt(slot) == id ? 0 : -1;
    }

    /** Null unless the reference names a forwarder. */
    public static long targetOf(Heap heap, long id) {
        int field = heap.contains(id) ? fieldOf(heap, id) : -1;
        return field < 0 ? Refs.NULL : heap.getRef(Refs.slot(id), field);
    }

    /** Every reference that names what is in a live slot. */
    public static long[] idsAt(Heap heap, int slot) {
        long header = heap.header(slot);
        long[] ids = new long[ObjectLayout.type(header) == ObjectLayout.FORWARDER ? 1 + ObjectLayout.longs(header) : 1];
        ids[0] = heap.refAt(slot);
        for (int i = 1; i < ids.length; i++) ids[i] = heap.getLong(slot, i - 1);
        return ids;
    }

    /** The id whose reference this field of a live slot is, whatever the slot has. */
    public static long holderOf(Heap heap, int slot, int field) {
        return heap.type(slot) == ObjectLayout.FORWARDER ? idsAt(heap, slot)[field] : heap.refAt(slot);
    }

    /** Those of the forwarder in this slot, by id. */
    public static SortedMap<Long, Long> targetsAt(Heap heap, int slot) {
        SortedMap<Long, Long> targets = new TreeMap<>();
        for (long id : idsAt(heap, slot)) targets.put(id, targetOf(heap, id));
        return targets;
    }

    /** The image of a forwarder that has one id. */
    public static Writer write(long target, Writer out) {
        return out.i64(ObjectLayout.header(ObjectLayout.FORWARDER, 1, 0, 0)).i64(target);
    }

    /** @param targets by id, of which the first must be the slot's own */
    public static Writer write(SortedMap<Long, Long> targets, Writer out) {
        out.i64(ObjectLayout.header(ObjectLayout.FORWARDER, targets.size(), targets.size() - 1, 0));
        targets.values().forEach(out::i64);
        targets.keySet().stream().skip(1).forEach(out::i64);
        return out;
    }
}
