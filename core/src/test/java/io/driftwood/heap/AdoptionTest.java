package io.driftwood.heap;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AdoptionTest {
    private final Heap heap = new Heap(1);
    private final List<Heap> all = new ArrayList<>(List.of(heap));

    @AfterEach
    void close() {
        all.forEach(Heap::close);
    }

    @Test
    void h9RestoredHeapsRepeatNeitherTheFormersReferencesNorEachOthers() {
        churn(heap, 100_000);
        Heap one = restored(12_345);
        Heap other = restored(54_321);
        Set<Long> given = churn(heap, 1000);
        given.addAll(churn(one, 1000));
        given.addAll(churn(other, 1000));
        assertEquals(3000, given.size());
    }

    /** Only the cluster in an id tells these apart (H11). */
    @Test
    void h9ASlotThatWasUsedVeryOftenAfterTheBackupDoesRepeatAReference() {
        Heap one = restored(0);
        assertFalse(Collections.disjoint(churn(heap, 70_000), churn(one, 10)));
    }

    @Test
    void noNumberOfRestoresUsesUpAnEra() {
        for (int restore = 0; restore < 1000; restore++) heap.adoption().skipGenerations(-1);
        assertTrue(Refs.generation(heap.create()) <= 1 << (Refs.COUNT_BITS - 1));
    }

    @Test
    void t7AMemberThatLoadsACheckpointAgreesOnOriginsAndOnWhatIsAllocatedNext() {
        heap.raiseBaseGeneration(1 << Refs.COUNT_BITS);
        long lost = Refs.of(1, 1000, 7);
        heap.adoption().reinstate(lost);
        heap.setOrigin(1000, Refs.of(2, 3, 4));
        Heap loaded = copy();
        assertTrue(loaded.contains(lost));
        assertEquals(Refs.of(2, 3, 4), loaded.origin(1000));
        for (int i = 0; i < 2000; i++) assertEquals(heap.create(), loaded.create());
        loaded.free(1000);
        assertEquals(Refs.NULL, loaded.origin(1000));
    }

    /** Fills a word and frees it, so many times. Returns the references that its first slot had. */
    private static Set<Long> churn(Heap heap, int rounds) {
        Set<Long> given = new HashSet<>();
        for (int i = 0; i < 64 * rounds; i++) {
            long ref = heap.create();
            if (Refs.slot(ref) == 0) given.add(ref);
            heap.free(Refs.slot(ref));
        }
        return given;
    }

    private Heap restored(long luck) {
        Heap restored = copy();
        restored.adoption().skipGenerations(luck);
        return restored;
    }

    private Heap copy() {
        Writer out = new Writer();
        heap.writeHead(out);
        heap.writeSlots(out);
        Heap copy = new Heap(1);
        all.add(copy);
        Reader in = Reader.of(out.toArray());
        copy.readHead(in);
        while (in.hasMore()) copy.readRecord(in);
        return copy;
    }
}
