package io.driftwood.shard;

import io.driftwood.gc.shard.ShardCollector;
import io.driftwood.heap.Heap;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;

/** T4: what a shard keeps in place of the objects that have migrated from it. */
final class Forwarders {
    private final Heap heap;
    private final ShardCollector collector;

    /** Whether some may lead to copies that have no ids, until a {@link MigrantCensus} has ended. It is replicated. */
    boolean needsCensus;

    Forwarders(Heap heap, ShardCollector collector) {
        this.heap = heap;
        this.collector = collector;
    }

    /** Null unless the reference names a forwarder. */
    long targetOf(long ref) {
        boolean isForwarder = heap.contains(ref) && heap.type(Refs.slot(ref)) == ObjectLayout.FORWARDER;
        return isForwarder ? heap.getRef(Refs.slot(ref), 0) : Refs.NULL;
    }

    /** Turns an object into a forwarder. */
    void forward(int slot, long copy) {
        Writer image = new Writer()
                .i64(ObjectLayout.header(ObjectLayout.FORWARDER, 1, 0, 0))
                .i64(copy);
        // G1. The copy may have been allocated since TRACE, and then only the barrier leads the mark to the body's
        // targets.
        collector.edges().replace(slot, image.array(), 0, image.length());
        heap.setOrigin(slot, Refs.NULL);
    }

    /** A compare-and-set, so that a late repeat cannot undo a later move's shortening. */
    void shorten(long home, long from, long to) {
        if (from != Refs.NULL && targetOf(home) == from) collector.edges().setRef(Refs.slot(home), 0, to);
    }

    /**
     * T7. In a founding, makes an id lead to a copy whose move was committed.
     *
     * @param isLatest whether the copy's shard has lost nothing, so that the object can't have moved on from there
     * @param hasLost whether this shard may have lost writes. If not, an id that it lacks is garbage
     * @param isEmptied whether it has lost everything
     */
    void relink(long id, long copy, boolean isLatest, boolean hasLost, boolean isEmptied) {
        int slot = Refs.slot(id);
        if (targetOf(id) != Refs.NULL) {
            if (isLatest) shorten(id, targetOf(id), copy);
        } else if (hasLost && heap.contains(id)) {
            // This state is from before the object left.
            if (heap.type(slot) <= ObjectLayout.MAX_USER_TYPE || heap.isBlank(id)) forward(slot, copy);
        } else if (hasLost && heap.isLost(id) && vacate(id, isEmptied)) {
            heap.adoption().reinstate(id);
            forward(slot, copy);
        }
    }

    /**
     * An emptied shard has only what has been relinked, and of two ids with one slot the earlier had been freed. Any other shard
     * keeps its object, which may be the only way to much else in the state that it has gone back to.
     */
    private boolean vacate(long id, boolean isEmptied) {
        int slot = Refs.slot(id);
        if (!heap.live().get(slot)) return true;
        if (!isEmptied || Refs.generation(heap.refAt(slot)) > Refs.generation(id)) return false;
        collector.edges().free(slot);
        return true;
    }
}
