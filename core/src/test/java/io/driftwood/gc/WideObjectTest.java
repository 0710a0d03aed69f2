package io.driftwood.gc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.heap.Heap;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Promise 5: what is done at one go when the widest object is freed. */
class WideObjectTest implements SatbBarrier.Listener {
    /** About a millisecond's worth. */
    private static final int MAX_MARK_ROOTS = 1 << 16;

    private final Heap heap = new Heap(1);
    private final CycleState state = new CycleState(heap, 1 << 20);
    private final SatbBarrier barrier = new SatbBarrier(heap, state);
    private int lookedUp;
    private int noted;
    private int markRoots;

    @AfterEach
    void close() {
        heap.close();
    }

    @Test
    void aLocalTraceOnlyNotesItsEdges() {
        free(makeWidest());
        assertEquals(0, lookedUp);
        assertEquals(ObjectLayout.MAX_REFS, noted);
    }

    @Test
    void theGlobalBarrierTakesItInPieces() {
        int widest = makeWidest();
        state.barrierOn(new GcCommand.BarrierOn(1, OutageBoundary.NONE, new int[] {1}));
        free(widest);
        assertTrue(markRoots <= MAX_MARK_ROOTS, markRoots + " at one go");
        assertEquals(heap.slotCount(), state.markRoots().next(0, heap.slotCount()), "nor does a follower set any");
        assertEquals(ObjectLayout.MAX_REFS, state.unsortedCuts().size());
    }

    private int makeWidest() {
        Writer image = new Writer().i64(ObjectLayout.header(0, ObjectLayout.MAX_REFS, 0, 0));
        for (int field = 0; field < ObjectLayout.MAX_REFS; field++) image.i64(heap.create());
        int slot = Refs.slot(heap.create());
        heap.replace(slot, image.array(), 0, image.length());
        return slot;
    }

    private void free(int slot) {
        barrier.setListener(this);
        new EdgeWriter(heap, barrier).free(slot);
    }

    @Override
    public void onDelete(long ref) {
        lookedUp++;
    }

    @Override
    public void onDeleteOfMany(long ref) {
        noted++;
    }

    @Override
    public void onUnseenDeletes() {}

    @Override
    public boolean isTracingLocally() {
        return true;
    }

    @Override
    public void onMarkRoot(int slot) {
        markRoots++;
    }
}
