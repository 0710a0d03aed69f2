package io.driftwood.heap;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.Reader;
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
        Reader in = Reader.of(out.toArray());
        copy.readHead(in);
        while (in.hasMore()) copy.readSlot(in);
        log.forEach(change -> change.accept(copy));
        assertArrayEquals(contents(heap), contents(copy));
        copy.close();
    }

    @Test
    void anObjectThatComesAndGoesDoesNotAgeItsNeighbours() {
        resize(640);
        resize(0);
        for (int i = 0; i < 1000; i++) heap.free(Refs.slot(heap.create()));
        resize(600);
        assertEquals(1, held.stream().filter(ref -> Refs.generation(ref) > 3).count());
    }

    @Test
    void aRetiredSlotIsNeitherUsedAgainNorRetiresOthers() {
        resize(640);
        resize(0);
        long first = heap.create();
        heap.free(Refs.slot(first));
        for (int i = 0; i < 1 << Refs.COUNT_BITS; i++) heap.free(Refs.slot(heap.create()));
        for (int checkpoint = 0; checkpoint < 8; checkpoint++) {
            checkpointAndReplay();
            assertFalse(heap.live().get(Refs.slot(first)));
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

    private static byte[] contents(Heap of) {
        Writer all = new Writer();
        of.writeHead(all);
        of.writeSlots(all);
        return all.toArray();
    }
}
