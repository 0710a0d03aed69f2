package io.driftwood.heap;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RefWord;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects that are leased by the word, lie in runs, and are freed by bitmap. */
class RunsTest {
    private final Heap heap = new Heap(1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final TreeMap<Long, byte[]> expected = new TreeMap<>();
    private final Set<Long> given = new HashSet<>();

    /** What has been done to the heap since the latest checkpoint began. */
    private final List<Consumer<Heap>> log = new ArrayList<>();

    @AfterEach
    void close() {
        heap.close();
    }

    @Test
    void aBlankCountsForItsCellAndIsFilledOnce() {
        RefWord leased = heap.lease(SizeClasses.of(72), 10);
        assertEquals(10, leased.count());
        assertEquals(800, heap.bytes());
        long ref = leased.ref(1, 3);
        assertEquals(72, heap.blankRoom(ref));
        for (long other : new long[] {ref + 1, leased.ref(2, 3), leased.ref(1, 10), -1, Refs.NULL})
            assertEquals(-1, heap.blankRoom(other));
        byte[] smaller = image(30);
        heap.fill(Refs.slot(ref), smaller, 0, smaller.length);
        assertEquals(800, heap.bytes());
        assertEquals(720, heap.blankBytes());
        assertEquals(-1, heap.blankRoom(ref));
        assertThrows(HeapAccessException.class, () -> heap.fill(Refs.slot(ref), smaller, 0, smaller.length));
        heap.free(leased.word(), leased.mask());
        assertEquals(List.of(0L, 0L, 0L), List.of(heap.bytes(), heap.blankBytes(), heap.blanks()));
    }

    @ParameterizedTest
    @ValueSource(ints = {24, 64, 200})
    void aSmallObjectTakesAtMost84BytesAfterLongChurnWhateverSizeCameBefore(int formerBytes) {
        try (Churn churn = new Churn(20_000, formerBytes)) {
            churn.cycles(20);
            churn.setFieldBytes(64);
            churn.cycles(150);
            churn.audit();
            double each = (double) churn.heap.residentBytes() / churn.heap.objects();
            assertTrue(each <= 84, each + " bytes");
        }
    }

    @Test
    void memoryFollowsWhatIsCountedWhenTheMixtureOfSizesChanges() {
        try (Churn churn = new Churn(20_000, 16)) {
            long peakBytes = 0;
            for (int fieldBytes : new int[] {40, 64, 200, 120, 400, 600, 504, 64}) {
                churn.setFieldBytes(fieldBytes);
                for (int cycle = 0; cycle < 20; cycle++) {
                    churn.cycles(1);
                    peakBytes = Math.max(peakBytes, churn.heap.bytes());
                    long residentBytes = churn.heap.residentBytes() - (2 << 20);
                    assertTrue(residentBytes < 1.25 * (double) peakBytes, residentBytes + " for " + peakBytes);
                    assertTrue(residentBytes < 2 * churn.heap.bytes(), residentBytes + " for " + churn.heap.bytes());
                }
                churn.audit();
            }
        }
    }

    /** A few dense runs keep most pages, while the objects of the sparse ones are copied out of them. */
    @ParameterizedTest
    @CsvSource({"72, 60", "120, 35", "40, 40"})
    void aCompactionTakesLittleMoreMemoryWhileItRuns(int imageBytes, int freedPercent) {
        long limitBytes = 128 << 20;
        fillUpTo(limitBytes, image(imageBytes));
        for (int slot = 0; slot < heap.slotCount(); slot++)
            if (slot / 64 % 8 != 0 && random.nextInt(100) < freedPercent) heap.free(slot);
        long mostBytes = fillUpTo(limitBytes, image(60_000));
        assertTrue(
                mostBytes < 1.4 * (double) limitBytes, (double) mostBytes / (double) limitBytes + " times the limit");
    }

    /** Compacts whenever that is needed, and returns the most memory that the heap took meanwhile. */
    private long fillUpTo(long limitBytes, byte[] image) {
        long mostBytes = 0;
        while (heap.needsCompaction() || heap.bytes() < limitBytes) {
            if (heap.needsCompaction()) heap.compact();
            else heap.fill(Refs.slot(heap.create(SizeClasses.of(image.length))), image, 0, image.length);
            mostBytes = Math.max(mostBytes, heap.residentBytes());
        }
        return mostBytes;
    }

    @Test
    void aSweepUnderACheckpointCopiesNoObject() {
        try (Churn churn = new Churn(10_000, 64)) {
            churn.cycles(2);
            byte[] before = contents(churn.heap);
            Writer out = new Writer();
            churn.heap.writeHead(out);
            HeapSnapshot snapshot = churn.heap.beginSnapshot();
            churn.mark();
            churn.sweep();
            assertTrue(snapshot.backlogBytes() <= churn.heap.freeSlotBytes(), snapshot.backlogBytes() + " bytes");
            while (snapshot.write(out, 10_000)) for (int i = 0; i < 20; i++) churn.replan(churn.nextOrder());
            load(out, heap);
            assertArrayEquals(before, contents(heap));
        }
    }

    @Test
    void membersAgreeWheneverTheyCompactAndWhateverCheckpointTheyLoad() {
        for (int round = 0; round < 150; round++) {
            log.clear();
            byte[] before = contents(heap);
            long foreseenBytes = heap.bytes() + heap.freeSlotBytes();
            Writer out = new Writer();
            heap.writeHead(out);
            int headBytes = out.length();
            // The heap grows and shrinks in turn, so that words change their classes.
            int leasePercent = round % 30 < 20 ? 30 : 2;
            for (HeapSnapshot snapshot = heap.beginSnapshot(); snapshot.write(out, 100_000); ) change(leasePercent);
            change(leasePercent);
            assertTrue(out.length() - headBytes <= foreseenBytes, "a checkpoint is no larger than the disk was told");

            Heap other = new Heap(1);
            load(out, other);
            assertArrayEquals(before, contents(other));
            for (Consumer<Heap> change : log) {
                change.accept(other);
                if (random.nextInt(50) == 0) other.compact();
            }
            assertArrayEquals(contents(heap), contents(other));
            assertHasExpected(other);
            other.close();
        }
    }

    @Test
    void aPagedHeapHasJustTheObjectsOfItsCheckpointHoweverThatWasWritten() {
        for (int round = 0; round < 60; round++) {
            var before = new TreeMap<>(expected);
            try (var paged = new PagedCopy(heap, () -> change(expected.size() < 3000 ? 30 : 2))) {
                for (int pass = 0; pass < 2; pass++) {
                    for (long ref : given) assertArrayEquals(before.get(ref), paged.imageOf(ref), Refs.format(ref));
                    paged.pager.evictAll();
                    assertEquals(0, paged.heap.objects());
                }
            }
        }
    }

    @Test
    void anInheritedWordMayHaveAnyMixtureOfSizesAndGenerations() {
        heap.adoption().inherit(1000, 0);
        int[] generations = random.ints(1000, 1, 5000).toArray();
        for (int slot = 999; slot >= 0; slot--) {
            long ref = Refs.of(1, slot, generations[slot]);
            if (random.nextBoolean()) {
                heap.adoption().adoptFree(slot, generations[slot]);
            } else {
                heap.adoption().adopt(ref);
                replace(ref, image(12 + random.nextInt(900)));
            }
        }
        for (int i = 0; i < 1000; i++) {
            long ref = heap.create();
            assertTrue(Refs.slot(ref) >= 1000 || Refs.generation(ref) > generations[Refs.slot(ref)], "H1");
            expected.put(ref, StoredImages.BLANK);
        }
        assertHasExpected(heap);
    }

    @Test
    void aSlotThatHasBeenUsedAgainIsNoSurvivor() {
        RefWord old = heap.lease(3, 64);
        heap.free(0, 0xFFF);
        assertEquals(new RefWord(0, 2, 0xF), heap.lease(3, 4));
        assertEquals(~0xFFFL, heap.survivorsOf(old));
    }

    @Test
    void aListenerHearsOfEachSlotThatASweepFrees() {
        heap.lease(3, 64);
        List<Integer> told = new ArrayList<>();
        heap.listenForChanges(told::add);
        heap.free(0, 0b10110);
        assertEquals(List.of(1, 2, 4), told);
    }

    @Test
    void aNewEraClosesTheWordsThatAreOpen() {
        long old = heap.create(3);
        heap.raiseBaseGeneration(1 << Refs.COUNT_BITS);
        assertEquals(List.of(0, 1), List.of(Refs.era(old), Refs.era(heap.create(3))));
    }

    private void change(int leasePercent) {
        for (int i = 0; i < 10; i++) {
            Long ref = expected.ceilingKey(Refs.of(1, random.nextInt(heap.slotCount() + 1), 0));
            int choice = random.nextInt(100);
            if (ref == null || choice < leasePercent) lease();
            else if (choice < 60) sweep(Refs.slot(ref) >>> 6);
            else if (choice < 85) replace(ref, image(12 + random.nextInt(1 << random.nextInt(12))));
            else heap.compact();
        }
    }

    private void lease() {
        int sizeClass = random.nextInt(random.nextBoolean() ? 4 : SizeClasses.COUNT);
        int most = 1 + random.nextInt(100);
        RefWord leased = heap.lease(sizeClass, most);
        log.add(other -> assertEquals(leased, other.lease(sizeClass, most)));
        for (long bits = leased.mask(); bits != 0; bits &= bits - 1) {
            long ref = leased.ref(1, Long.numberOfTrailingZeros(bits));
            assertTrue(given.add(ref), "H1");
            expected.put(ref, StoredImages.BLANK);
            if (random.nextInt(5) > 0) replace(ref, image(Math.max(12, heap.blankRoom(ref) - random.nextInt(12))));
        }
    }

    private void sweep(int word) {
        long garbage = heap.live().word(word) & (random.nextInt(20) == 0 ? -1 : random.nextLong());
        List<Long> refs = new ArrayList<>();
        for (long bits = garbage; bits != 0; bits &= bits - 1)
            refs.add(heap.refAt(64 * word + Long.numberOfTrailingZeros(bits)));
        run(each -> each.free(word, garbage));
        refs.forEach(expected::remove);
        assertFalse(refs.stream().anyMatch(heap::contains));
    }

    private void replace(long ref, byte[] image) {
        long foreseenBytes = heap.bytes() + heap.growth(Refs.slot(ref), image.length);
        run(each -> each.replace(Refs.slot(ref), image, 0, image.length));
        assertEquals(foreseenBytes, heap.bytes());
        expected.put(ref, image);
    }

    private void run(Consumer<Heap> change) {
        change.accept(heap);
        log.add(change);
    }

    private byte[] image(int size) {
        byte[] blob = new byte[size - 12];
        random.nextBytes(blob);
        return new Writer()
                .i64(ObjectLayout.header(1, 0, 0, 1))
                .i32(blob.length)
                .raw(blob, 0, blob.length)
                .toArray();
    }

    private void assertHasExpected(Heap member) {
        assertEquals(expected.size(), member.objects());
        for (Map.Entry<Long, byte[]> object : expected.entrySet()) {
            assertTrue(member.contains(object.getKey()));
            assertTrue(member.hasImage(Refs.slot(object.getKey()), object.getValue(), 0, object.getValue().length));
        }
    }

    static void load(Writer checkpoint, Heap into) {
        Reader in = Reader.of(checkpoint.toArray());
        into.readHead(in);
        while (in.hasMore()) into.readRecord(in);
    }

    /** All that is replicated. */
    static byte[] contents(Heap of) {
        Writer all = new Writer().i64(of.bytes()).i64(of.blankBytes()).i64(of.blanks());
        of.writeHead(all);
        of.writeSlots(all);
        return all.toArray();
    }
}
