package io.driftwood.gc;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.heap.Heap;
import io.driftwood.wire.Refs;
import org.jspecify.annotations.Nullable;

/**
 * G1: Yuasa's deletion barrier, which keeps the snapshot at the beginning (SATB). During a mark, a reference that is
 * overwritten is recorded. Without it a program could copy the only reference out of an unscanned object, after its
 * report, and then erase the original.
 *
 * <p>Ours differs in two ways. It runs on every member, as part of applying the log, so what it records outlives the
 * leader. And it spares a holder that has been scanned only once the log says so, because mark bits die with the leader.
 */
public final class SatbBarrier {
    /** Stands for the holder of a pin. No object has this slot. */
    private static final int PIN = Refs.MAX_SLOTS;

    private static final int FEW_REFS = 32;

    private final Heap heap;
    private final CycleState state;
    private @Nullable Listener leader;

    /** The traces that only a leader runs. */
    public interface Listener {
        /** Any reference has been deleted, in a cycle or not. */
        void onDelete(long ref);

        /** The same for one of many that go in one piece of work. It must cost no look at the heap (promise 5). */
        void onDeleteOfMany(long ref);

        /** References have been deleted, and nobody will say which. */
        void onUnseenDeletes();

        /** Whether it has any use for {@link #onDelete} just now. */
        boolean isTracingLocally();

        void onMarkRoot(int slot);
    }

    public SatbBarrier(Heap heap, CycleState state) {
        this.heap = heap;
        this.state = state;
    }

    public void setListener(@Nullable Listener listener) {
        leader = listener;
    }

    /** Whether either trace must hear of the edges that this object loses. */
    boolean watches(int holder) {
        return isActiveFor(holder) || (leader != null && leader.isTracingLocally());
    }

    /** The object in this slot is about to lose the reference. */
    void onDelete(int holder, long ref) {
        if (ref == Refs.NULL) return;
        if (leader != null) leader.onDelete(ref);
        if (isActiveFor(holder)) enqueue(ref);
    }

    /** The same in a pass over all of an object's references, of which it has so many. */
    void onDelete(int holder, int refs, long ref) {
        if (refs <= FEW_REFS) {
            onDelete(holder, ref);
        } else if (ref != Refs.NULL) {
            if (leader != null) leader.onDeleteOfMany(ref);
            if (isActiveFor(holder)) enqueue(ref);
        }
    }

    void onUnseenDeletes() {
        check(!state.phase().isMarking(), "G1: a mark hears of every edge that goes");
        if (leader != null) leader.onUnseenDeletes();
    }

    /** G11: the same for the first so many in the array. It only copies them, so a local trace has to give up. */
    void onDeleteUnread(int holder, byte[] refs, int count) {
        if (leader != null) leader.onUnseenDeletes();
        if (isActiveFor(holder)) state.enqueueUnsorted(refs, count);
    }

    /** G16: whether {@link #finish} would spare the holder. */
    boolean canFinish(int holder) {
        return state.canFinishByBarrier() && isActiveFor(holder);
    }

    /** G16: takes references that the holder keeps, in place of a scan. */
    void onScanUnread(byte[] refs, int count) {
        state.enqueueUnsorted(refs, count);
    }

    /** G16: every reference that the holder has has been queued. */
    void finish(int holder) {
        // G7: they may have overflowed the queue.
        if (canFinish(holder)) state.finished().set(holder);
    }

    int maxComparisons() {
        return state.maxComparisons();
    }

    int maxSamples() {
        return state.maxSamples();
    }

    public void onUnpin(long ref) {
        onDelete(PIN, ref);
    }

    /**
     * X3: as {@link #onUnpin}, for a reference in the outbox. All that is there is exported, and is taken as a root at TRACE,
     * and what comes later is like the field of an object that was allocated black. That leaves only this gap: the destination
     * may have begun to trace, and have passed the blank, before the object was delivered.
     */
    public void onEndOfTransit(long ref) {
        if (watchesTransit()) enqueueTransit(ref);
    }

    /** Whether {@link #onEndOfTransit} has anything to do just now. */
    public boolean watchesTransit() {
        return state.phase() == Phase.BARRIER_ON;
    }

    /** As {@link #enqueue}, for a reference that is or was pinned while in transit. */
    public void enqueueTransit(long ref) {
        state.makeRoomForTransit();
        // G11: these come all at once, and each mark root would cost a cache miss.
        if (heap.isLocal(ref)) state.enqueueUnsorted(ref);
        else enqueue(ref);
    }

    /** A holder that was allocated black is never scanned, and holds only what a program could reach after its report. */
    boolean isActiveFor(int holder) {
        if (state.isSpared(holder)) return false;
        return state.phase().isMarking() && !state.allocatedBlack().get(holder);
    }

    /** Makes a local object a mark root, or queues a remote one for its shard. */
    public void enqueue(long ref) {
        if (!state.phase().isMarking()) return;
        if (!heap.isLocal(ref)) {
            state.enqueueRemote(ref);
        } else if (Refs.slot(ref) < heap.slotCount()) {
            // G8: by slot, whatever the generation, since that is how the marker followed the edge.
            addMarkRoot(Refs.slot(ref));
        }
    }

    /** G4: a mark that has come through the log goes the same way. */
    public void addMarkRoot(int slot) {
        // The leader has heard of it then, and would only queue it again during a loan.
        if (state.markRoots().get(slot)) return;
        state.markRoots().set(slot);
        if (leader != null) leader.onMarkRoot(slot);
    }
}
