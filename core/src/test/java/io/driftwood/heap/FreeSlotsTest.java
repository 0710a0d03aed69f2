package io.driftwood.heap;

import static io.driftwood.heap.RunsTest.contents;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** H6: free slots take little of a checkpoint, and a member that loads one gives out the same references as the others. */
class FreeSlotsTest {
    private SplittableRandom random = new SplittableRandom(1);
    private final List<Long> held = new ArrayList<>();
    private final Set<Long> given = new HashSet<>();
    private final Heap heap = new Heap(1);

    /** What has been done to the heap since the latest checkpoint began. */
    private final List<Consumer<Heap>> log = new ArrayList<>();

    @AfterEach
    void close() {
        heap.close();
    }

    @Test
    void theyTakeLittleWhateverTheirGenerationsAndHoweverSurvivorsAreScattered() {
        for (int round = 0; round < 10; round++) {
            resize(50_000);
            resize(round < 9 ? 25_000 : 1000);
        }
        Writer all = new Writer();
        heap.writeSlots(all);
        long freeBytes = all.length() - 16L * held.size();
        assertTrue(freeBytes <= heap.freeSlotBytes(), freeBytes + " bytes, of " + heap.freeSlotBytes() + " foreseen");
        assertTrue(heap.freeSlotBytes() < heap.slotCount() / 3, heap.freeSlotBytes() + " bytes");
    }

    @Test
    void aMemberThatLoadsACheckpointGivesOutTheSameReferencesAndNoneTwice() {
        for (int round = 0; round < 100; round++) {
            FreeSlotsTest run = new FreeSlotsTest();
            run.random = new SplittableRandom(round);
            for (int checkpoint = 0; checkpoint < 8; checkpoint++) run.checkpointAndReplay();
            run.close();
        }
    }

    private void checkpointAndReplay() {
        log.clear();
        Writer out = new Writer();
        heap.writeHead(out);
        for (HeapSnapshot snapshot = heap.beginSnapshot(); snapshot.write(out, 100); ) change(40);
        for (int i = 0; i < 5; i++) change(300);

        Heap copy = new Heap(1);
        RunsTest.load(out, copy);
        log.forEach(change -> change.accept(copy));
        assertArrayEquals(contents(heap), contents(copy));
        copy.close();
    }

    @Test
    void objectsThatComeAndGoAgeAWordOnlyOnceForAllItsSlots() {
        for (int i = 0; i < 640; i++) heap.free(Refs.slot(heap.create()));
        assertEquals(Refs.of(1, 0, 11), heap.create());
    }

    @Test
    void aRetiredWordIsNeitherUsedAgainNorRetiresOthers() {
        resize(640);
        resize(0);
        for (int generation = 2; generation < 1 << Refs.COUNT_BITS; generation++)
            heap.free(0, heap.lease(1, 64).mask());
        resize(576);
        assertEquals(640, heap.slotCount());
        for (int checkpoint = 0; checkpoint < 8; checkpoint++) {
            checkpointAndReplay();
            assertEquals(0, heap.live().word(0));
        }
    }

    private void change(int most) {
        resize(Math.max(0, held.size() + random.nextInt(-most, most)));
    }

    private void resize(int objects) {
        while (held.size() < objects) {
            long ref = heap.create();
            assertTrue(given.add(ref), "H1");
            held.add(ref);
            log.add(copy -> assertEquals(ref, copy.create()));
        }
        while (held.size() > objects) {
            long ref = held.set(random.nextInt(held.size()), held.getLast());
            held.removeLast();
            run(each -> each.free(Refs.slot(ref)));
        }
    }

    private void run(Consumer<Heap> change) {
        change.accept(heap);
        log.add(change);
    }
}
