package io.driftwood.gc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.heap.Heap;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.stream.IntStream;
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
    private boolean isTraceAbandoned;

    @AfterEach
    void close() {
        heap.close();
    }

    @Test
    void aLocalTraceOnlyNotesItsEdges() {
        free(make(1000));
        assertEquals(0, lookedUp);
        assertEquals(1000, noted);
        assertFalse(isTraceAbandoned);
    }

    @Test
    void orGivesUpIfEvenThatWouldTakeLong() {
        free(make(ObjectLayout.MAX_REFS));
        assertEquals(0, lookedUp);
        assertTrue(noted <= MAX_MARK_ROOTS && isTraceAbandoned);
    }

    @Test
    void theGlobalBarrierTakesItInPieces() {
        int widest = make(ObjectLayout.MAX_REFS);
        state.barrierOn(new GcCommand.BarrierOn(1, OutageBoundary.NONE, new int[] {1}));
        free(widest);
        assertTrue(markRoots <= MAX_MARK_ROOTS, markRoots + " at one go");
        int set = IntStream.range(0, heap.words())
                .map(word -> Long.bitCount(state.markRoots().word(word)))
                .sum();
        assertEquals(markRoots, set, "nor does a follower set more");
        assertEquals(ObjectLayout.MAX_REFS - set, state.unsortedCuts().size());
    }

    private int make(int width) {
        Writer image = new Writer().i64(ObjectLayout.header(0, width, 0, 0));
        for (int field = 0; field < width; field++) image.i64(heap.create());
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
    public void onUnseenDeletes() {
        isTraceAbandoned = true;
    }

    @Override
    public boolean isTracingLocally() {
        return true;
    }

    @Override
    public void onMarkRoot(int slot) {
        markRoots++;
    }
}
