package io.driftwood.gc;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.heap.Heap;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** L6, L7: the barrier hears of every edge that a wide object loses, and of few that only shift. */
class ShiftedEdgesTest {
    private static final int WIDTH = 20_000;

    private final Heap heap = new Heap(1);
    private final CycleState state = new CycleState(heap, 1 << 20);
    private final EdgeWriter edges = new EdgeWriter(heap, new SatbBarrier(heap, state));
    private final Random random = new Random(1);
    private int nextSlot;

    @AfterEach
    void close() {
        heap.close();
    }

    @Test
    void whateverRunsComeGoOrMove() {
        for (int round = 0; round < 200; round++) {
            List<Long> before = fresh(WIDTH);
            List<Long> after = new ArrayList<>(before);
            int edits = 1 + random.nextInt(8);
            for (int i = 0; i < edits; i++) edit(after);
            Set<Long> lost = new HashSet<>(before);
            after.forEach(lost::remove);

            Set<Long> told = round % 2 == 0 ? toldByReplacing(before, after) : pinnedByPreparing(before, after);
            assertTrue(told.containsAll(lost), "round " + round);
            assertTrue(told.size() <= lost.size() + 100 * edits, told.size() + " told, of " + lost.size() + " lost");
        }
    }

    private void edit(List<Long> fields) {
        int from = random.nextInt(fields.size() / 2);
        int count = 1 + random.nextInt(1 << random.nextInt(10));
        switch (random.nextInt(4)) {
            case 0 -> fields.subList(from, from + count).clear();
            case 1 -> fields.addAll(from, fresh(count));
            case 2 -> fields.addAll(from, Collections.nCopies(count, Refs.NULL));
            default -> Collections.rotate(fields.subList(from, fields.size()), count);
        }
    }

    private List<Long> fresh(int count) {
        List<Long> refs = new ArrayList<>();
        for (int i = 0; i < count; i++) refs.add(Refs.of(2, nextSlot++, 1));
        return refs;
    }

    private Set<Long> toldByReplacing(List<Long> before, List<Long> after) {
        int slot = Refs.slot(allocate(before));
        byte[] image = image(after);
        return toldBy(() -> edges.replace(slot, image, 0, image.length));
    }

    /** X5: the same search finds what a prepared image has that its object lacks. */
    private Set<Long> pinnedByPreparing(List<Long> prepared, List<Long> present) {
        Set<Long> pinned = new HashSet<>();
        edges.forEachNewRef(allocate(present), image(prepared), 0, pinned::add);
        return pinned;
    }

    private Set<Long> toldBy(Runnable change) {
        state.barrierOn(new GcCommand.BarrierOn(state.cycle() + 1, OutageBoundary.NONE, new int[] {1, 2}));
        change.run();
        Set<Long> told = new HashSet<>();
        for (long at = 0; at < state.remoteSatb().end(); at++)
            told.add(state.remoteSatb().get(at));
        return told;
    }

    private long allocate(List<Long> fields) {
        long ref = heap.create();
        byte[] image = image(fields);
        heap.replace(Refs.slot(ref), image, 0, image.length);
        return ref;
    }

    private static byte[] image(List<Long> fields) {
        Writer image = new Writer().i64(ObjectLayout.header(0, fields.size(), 0, 0));
        fields.forEach(image::i64);
        return image.toArray();
    }
}
