package io.driftwood.heap;

import static io.driftwood.heap.RunsTest.contents;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.RefWord;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class HeapTest {
    private final Heap heap = new Heap(1);

    @AfterEach
    void close() {
        heap.close();
    }

    private long add(int longs, long value) {
        Writer image = new Writer().i64(ObjectLayout.header(0, 0, longs, 0));
        for (int i = 0; i < longs; i++) image.i64(value);
        long ref = heap.create(SizeClasses.of(image.length()));
        heap.replace(Refs.slot(ref), image.array(), 0, image.length());
        return ref;
    }

    @Test
    void aSmallObjectCostsUnderTwentyBytesMoreThanItsFields() {
        for (int i = 0; i < 200_000; i++) add(8, i);
        assertTrue(heap.residentBytes() / 200_000.0 < 64 + 17);
    }

    @Test
    void nothingOutsideAnObjectCanBeReadOrWritten() {
        int slot = Refs.slot(add(2, 7));
        int blank = Refs.slot(heap.create(SizeClasses.of(24)));
        int free = Refs.slot(add(2, 7));
        heap.free(free);
        byte[] lie = new Writer().i64(ObjectLayout.header(0, 0, 100, 0)).i64(0).toArray();
        byte[] backwards =
                new Writer().i64(ObjectLayout.header(0, 0, 0, 2)).i32(99).i32(0).toArray();
        byte[] empty = new byte[ObjectLayout.HEADER_BYTES];
        List<Executable> mistakes = new ArrayList<>(List.of(
                () -> heap.setRef(slot, 0, 1),
                () -> heap.setLong(blank, 0, 1),
                () -> heap.setLong(free, 0, 1),
                () -> heap.setType(blank, 0),
                () -> heap.setType(slot, ObjectLayout.BLANK),
                () -> heap.setFrozen(free, true),
                () -> heap.replace(free, empty, 0, empty.length),
                () -> heap.replace(slot, empty, 1, empty.length),
                () -> heap.replace(slot, lie, 0, lie.length),
                () -> heap.replace(slot, backwards, 0, backwards.length)));
        // Multiplied by eight, 1 << 29 wraps round to the first field.
        for (int bad : new int[] {-1, 25, 1 << 29, Integer.MAX_VALUE, Integer.MIN_VALUE}) {
            mistakes.addAll(List.of(
                    () -> heap.header(bad),
                    () -> heap.getRef(slot, bad),
                    () -> heap.getLong(slot, bad),
                    () -> heap.setLong(slot, bad, 1),
                    () -> heap.blobOffset(slot, bad),
                    () -> heap.copy(slot, bad, 0, new Writer()),
                    () -> heap.copy(slot, 0, bad, new Writer())));
        }
        mistakes.add(() -> heap.setLong(slot, 2, 1));
        byte[] before = contents(heap);
        for (Executable mistake : mistakes) assertThrows(HeapAccessException.class, mistake);
        assertArrayEquals(before, contents(heap));
    }

    @Test
    void anObjectThatWasFoundIsLookedForAgainOnceItMovesOrGoes() {
        long[] refs = new long[200_000];
        for (int i = 0; i < refs.length; i++) refs[i] = add(8, i);
        int slot = Refs.slot(refs[0]);
        assertTrue(heap.find(refs[0]));
        assertFalse(heap.find(refs[0] + 1));
        byte[] smaller =
                new Writer().i64(ObjectLayout.header(0, 0, 1, 0)).i64(-1).toArray();
        heap.replace(slot, smaller, 0, smaller.length);
        assertEquals(-1, heap.getLong(slot, 0));

        assertTrue(heap.find(refs[0]));
        heap.free(slot);
        assertFalse(heap.find(refs[0]));

        for (int i = 2; i < refs.length; i++) if (i % 64 != 1) heap.free(Refs.slot(refs[i]));
        assertTrue(heap.find(refs[65]));
        assertTrue(heap.wantsCompaction());
        while (heap.wantsCompaction()) heap.compact();
        heap.setLong(Refs.slot(refs[65]), 0, -2);
        assertTrue(heap.find(refs[1]));
        assertEquals(-2, heap.getLong(Refs.slot(refs[65]), 0));
    }

    @Test
    void fetchingTouchesNoFieldThatAnObjectLacks() {
        long[] refs = {add(2, 7), heap.create(), Refs.of(heap.shard(), 1000, 1)};
        byte[] before = contents(heap);
        FetchBatch batch = new FetchBatch(heap);
        for (int bad : new int[] {-1, 25, 1 << 27, Integer.MAX_VALUE, Integer.MIN_VALUE}) {
            for (long ref : refs) batch.add(ref, 0);
            assertEquals(2, batch.fetch());
            for (int object = 0; object < 2; object++) batch.follow(object, bad, bad, 0);
            assertEquals(0, batch.fetch());
        }
        assertArrayEquals(before, contents(heap));
    }

    @Test
    void anySequenceOfChangesIsTakenBack() {
        SplittableRandom random = new SplittableRandom(1);
        int slot = Refs.slot(add(3, 7));
        byte[] before = contents(heap);
        UndoLog undo = new UndoLog(heap);
        for (int round = 0; round < 10_000; round++) {
            for (int left = random.nextInt(12); left > 0; left--) {
                int longs = ObjectLayout.longs(heap.header(slot));
                if (longs > 0 && random.nextInt(4) == 0) undo.setType(slot, random.nextInt(9));
                if (longs > 0) undo.setLong(slot, random.nextInt(longs), random.nextLong());
                int next = random.nextInt(1 << random.nextInt(12));
                Writer image = new Writer().i64(ObjectLayout.header(next == 0 ? ObjectLayout.BLANK : 0, 0, next, 0));
                image.reserve(8 * next);
                if (random.nextBoolean()) undo.replace(slot, image.array(), 0, image.length());
            }
            undo.rollBack();
            undo.commit();
            assertArrayEquals(before, contents(heap));
        }
    }

    @Test
    void aWordIsRetiredRatherThanRepeatAGeneration() {
        for (int generation = 1; generation < 1 << Refs.COUNT_BITS; generation++) {
            assertEquals(new RefWord(0, generation, -1), heap.lease(1, 64));
            heap.free(0, -1);
        }
        assertEquals(new RefWord(1, 1, -1), heap.lease(1, 64));
        assertEquals(new RefWord(2, 1, -1), heap.lease(2, 64));
    }

    @Test
    void soIsOneWhoseObjectsAreMadeOneAtATime() {
        long first = heap.create();
        long ref = first;
        // Each generation gives out all 64 slots of the word.
        for (int i = 0; i < (64 << Refs.COUNT_BITS) + 10; i++) {
            heap.free(Refs.slot(ref));
            ref = heap.create();
            assertFalse(heap.contains(first));
        }
        assertEquals(1, Refs.slot(ref) / 64);
    }

    @Test
    void aNewEraNeverRepeatsAReferenceThatWasLost() {
        Heap ahead = new Heap(1);
        long lost = ahead.create();
        ahead.close();
        heap.raiseBaseGeneration(1 << Refs.COUNT_BITS);
        assertEquals(Refs.slot(lost), Refs.slot(heap.create()));
        assertFalse(heap.contains(lost));
    }

    @Test
    void spaceIsReusedWhenTheMixOfSizesChanges() {
        List<Long> survivors = new ArrayList<>();
        for (int longs : new int[] {3, 20, 100, 7, 2000}) {
            List<Long> batch = new ArrayList<>();
            while (heap.bytes() < 32 << 20) {
                batch.add(add(longs, survivors.size() + batch.size() / 20));
                if (heap.wantsCompaction()) heap.compact();
            }
            assertTrue(heap.residentBytes() < 1.45 * heap.bytes(), "with " + longs + " longs: " + heap.residentBytes());
            for (int i = 0; i < batch.size(); i++) {
                if (i % 20 == 0) survivors.add(batch.get(i));
                else heap.free(Refs.slot(batch.get(i)));
            }
        }
        for (int i = 0; i < survivors.size(); i++) assertEquals(i, heap.getLong(Refs.slot(survivors.get(i)), 0));
    }

    @Test
    void aSnapshotShowsTheHeapAsItWasWhateverChangesMeanwhile() {
        SplittableRandom random = new SplittableRandom(1);
        List<Long> refs = new ArrayList<>();
        Runnable change = () -> {
            int choice = refs.isEmpty() ? 0 : random.nextInt(4);
            if (choice < 2) refs.add(add(1 + random.nextInt(40), random.nextLong()));
            else if (choice == 2) heap.free(Refs.slot(refs.remove(random.nextInt(refs.size()))));
            else heap.setLong(Refs.slot(refs.get(random.nextInt(refs.size()))), 0, random.nextLong());
        };
        for (int i = 0; i < 20_000; i++) change.run();
        assertSnapshotIsOfOneInstant(change);
    }

    @Test
    void soItDoesOfLargeObjectsOfWhichOnlyWordsAreSaved() {
        SplittableRandom random = new SplittableRandom(1);
        List<Long> refs = new ArrayList<>();
        for (int i = 0; i < 500; i++) refs.add(add(100 + random.nextInt(900), random.nextLong()));
        assertSnapshotIsOfOneInstant(() -> {
            int index = random.nextInt(random.nextBoolean() ? refs.size() : 3);
            int slot = Refs.slot(refs.get(refs.size() - 1 - index));
            switch (random.nextInt(200)) {
                case 0 -> {
                    heap.setFrozen(slot, false);
                    heap.free(slot);
                    refs.set(refs.size() - 1 - index, add(100 + random.nextInt(900), random.nextLong()));
                }
                case 1, 2, 3, 4, 5 -> heap.setFrozen(slot, !heap.isFrozen(slot));
                case 6, 7, 8, 9, 10 -> heap.setType(slot, random.nextInt(100));
                default -> heap.setLong(slot, random.nextInt(100), random.nextLong());
            }
        });
    }

    private void assertSnapshotIsOfOneInstant(Runnable change) {
        byte[] before = contents(heap);
        Writer out = new Writer();
        heap.writeHead(out);
        HeapSnapshot snapshot = heap.beginSnapshot();
        while (snapshot.write(out, 2000)) for (int i = 0; i < 10; i++) change.run();

        Heap copy = new Heap(1);
        RunsTest.load(out, copy);
        assertArrayEquals(before, contents(copy));
        copy.close();
    }
}
