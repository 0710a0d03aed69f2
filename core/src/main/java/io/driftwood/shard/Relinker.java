package io.driftwood.shard;

import io.driftwood.gc.EdgeWriter;
import io.driftwood.heap.ForwarderLayout;
import io.driftwood.heap.Heap;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.SortedMap;
import java.util.TreeMap;

/** T7: rebuilds a birthplace's forwarders in a founding, while no program and no cycle runs. */
final class Relinker {
    private final ShardState state;
    private final Heap heap;
    private final Forwarders forwarders;
    private final EdgeWriter edges;

    Relinker(ShardState state) {
        this.state = state;
        heap = state.heap;
        forwarders = state.forwarders;
        edges = state.collector.edges();
    }

    /**
     * Makes an id lead to a copy whose move was committed.
     *
     * @param isLatest whether the copy's shard has lost nothing, so that the object can't have moved on from there
     * @param hasLost whether this shard may have lost writes. If not, an id that it lacks is garbage
     */
    void relink(long id, long copy, boolean isLatest, boolean hasLost) {
        int slot = Refs.slot(id);
        if (forwarders.targetOf(id) != Refs.NULL) {
            if (isLatest) forwarders.shorten(id, forwarders.targetOf(id), copy);
        } else if (hasLost && heap.contains(id)) {
            // This state is from before the object left.
            if (heap.type(slot) <= ObjectLayout.MAX_USER_TYPE || heap.isBlank(id)) forwarders.forward(slot, copy);
        } else if (hasLost && heap.isLost(id) && makeWayFor(id)) {
            SortedMap<Long, Long> targets = targetsAt(slot);
            targets.put(id, copy);
            put(slot, targets);
        }
    }

    /** Frees a blank, or one id of a forwarder. */
    void prune(long ref) {
        SortedMap<Long, Long> targets = targetsAt(Refs.slot(ref));
        targets.remove(ref);
        put(Refs.slot(ref), targets);
    }

    /** Returns whether the id's slot is now free, or has a forwarder that it can share. */
    private boolean makeWayFor(long id) {
        int slot = Refs.slot(id);
        // An earlier salvage may have left both ids alive, so neither displaces the other.
        if (!heap.live().get(slot) || heap.type(slot) == ObjectLayout.FORWARDER) return true;
        long occupant = heap.refAt(slot);
        long origin = heap.origin(slot);
        if (Refs.era(occupant) == heap.era() && heap.isLocal(origin) && canMove(slot)) {
            // It has only just made way elsewhere, so nothing but its forwarder can lead to it.
            forwarders.shorten(origin, occupant, copyOf(slot, origin));
            edges.free(slot);
        } else if (Refs.generation(occupant) > Refs.generation(id)) {
            // The id had been freed before this object was made.
            return false;
        } else if (heap.isBlank(occupant)) {
            // Nothing will ever fill it.
            edges.free(slot);
        } else {
            // It may be the only way to much else in the state that the shard has gone back to.
            if (origin != Refs.NULL || !canMove(slot)) return false;
            forwarders.forward(slot, copyOf(slot, occupant));
        }
        return true;
    }

    /** Programs follow a forwarder to their own objects, but not to the parts of collections and channels. */
    private boolean canMove(int slot) {
        int type = heap.type(slot);
        boolean isReserved = type >= ObjectLayout.FIRST_RESERVED_TYPE && type < ObjectLayout.FIRST_DECLARED_TYPE;
        return type <= ObjectLayout.MAX_USER_TYPE && !isReserved && heap.hasFreeSlots(1);
    }

    private long copyOf(int slot, long id) {
        Writer image = new Writer();
        heap.copyImage(slot, image);
        long copy = heap.create();
        state.collector.onAllocate(Refs.slot(copy));
        edges.replace(Refs.slot(copy), image.array(), 0, image.length());
        heap.setOrigin(Refs.slot(copy), id);
        state.collector.export(copy);
        return copy;
    }

    private SortedMap<Long, Long> targetsAt(int slot) {
        boolean isForwarder = heap.live().get(slot) && heap.type(slot) == ObjectLayout.FORWARDER;
        return isForwarder ? ForwarderLayout.targetsAt(heap, slot) : new TreeMap<>();
    }

    /** Leaves the slot with a forwarder for just these ids, or free. */
    private void put(int slot, SortedMap<Long, Long> targets) {
        long first = targets.isEmpty() ? Refs.NULL : targets.firstKey();
        if (heap.live().get(slot) && heap.refAt(slot) != first) edges.free(slot);
        if (targets.isEmpty()) return;
        if (!heap.live().get(slot)) heap.adoption().reinstate(first);
        Writer image = ForwarderLayout.write(targets, new Writer());
        edges.replace(slot, image.array(), 0, image.length());
    }
}
