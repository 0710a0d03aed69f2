package io.driftwood.heap;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.Image;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HeapTest {
    private final Heap heap = new Heap(1);

    @AfterEach
    void close() {
        heap.close();
    }

    private long add(int longs, long value) {
        Writer image = new Writer().i64(Image.header(0, 0, longs, 0));
        for (int i = 0; i < longs; i++) image.i64(value);
        long ref = heap.create();
        heap.replace(Refs.slot(ref), image.array(), 0, image.length());
        return ref;
    }

    private static byte[] contents(Heap of) {
        Writer all = new Writer();
        of.writeHead(all);
        for (int slot = 0; slot < of.slotCount(); slot++) of.writeSlot(slot, all);
        return all.toArray();
    }

    @Test
    void aSmallObjectCostsUnderTenBytesMoreThanItsFields() {
        for (int i = 0; i < 200_000; i++) add(8, i);
        assertTrue(heap.residentBytes() / 200_000.0 < 64 + 10);
    }

    /** There are more types than shared headers, and which objects share one depends on the order of events. */
    @Test
    void everyImageReadsBackAndCountsTheSameHoweverItIsLaidOut() {
        SplittableRandom random = new SplittableRandom(2);
        List<Long> refs = new ArrayList<>();
        List<byte[]> images = new ArrayList<>();
        int compactions = 0;
        for (int step = 0; step < 600_000; step++) {
            boolean shrinking = step / 100_000 % 2 == 1;
            int choice = refs.isEmpty() ? 0 : random.nextInt(10);
            if (choice < (shrinking ? 1 : 8)) {
                refs.add(heap.create());
                images.add(new byte[0]);
                replace(refs.getLast(), images, refs.size() - 1, random);
            } else if (choice == 9) {
                int which = random.nextInt(refs.size());
                replace(refs.get(which), images, which, random);
            } else {
                int which = random.nextInt(refs.size());
                assertImage(images.get(which), refs.get(which));
                Collections.swap(refs, which, refs.size() - 1);
                Collections.swap(images, which, images.size() - 1);
                heap.free(Refs.slot(refs.removeLast()));
                images.removeLast();
            }
            for (; heap.wantsCompaction(); compactions++) heap.compact();
            if (step % 50_000 == 0) assertACopyCountsTheSame();
        }
        assertTrue(compactions > 0);
        for (int i = 0; i < refs.size(); i++) assertImage(images.get(i), refs.get(i));
        for (long ref : refs) heap.free(Refs.slot(ref));
        assertEquals(0, heap.bytes());
    }

    private void replace(long ref, List<byte[]> images, int which, SplittableRandom random) {
        int longs = random.nextInt(8) == 0 ? random.nextInt(40) : random.nextInt(4);
        int blobs = random.nextInt(2);
        Writer image = new Writer().i64(Image.header(random.nextInt(20), 0, longs, blobs));
        for (int i = 0; i < longs; i++) image.i64(random.nextLong());
        if (blobs == 1) {
            byte[] blob = new byte[random.nextInt(20)];
            random.nextBytes(blob);
            image.i32(blob.length).raw(blob, 0, blob.length);
        }
        if (random.nextInt(20) == 0) image.truncate(0).i64(Image.header(Image.BLANK, 0, 0, 0));
        heap.replace(Refs.slot(ref), image.array(), 0, image.length());
        images.set(which, image.toArray());
    }

    private void assertImage(byte[] expected, long ref) {
        Writer actual = new Writer();
        heap.copyImage(Refs.slot(ref), actual);
        assertArrayEquals(expected, actual.toArray());
    }

    private void assertACopyCountsTheSame() {
        Heap copy = restore(contents(heap));
        assertEquals(heap.bytes(), copy.bytes());
        copy.close();
    }

    private static Heap restore(byte[] contents) {
        Heap copy = new Heap(1);
        Reader in = Reader.of(contents);
        copy.readHead(in);
        while (in.hasMore()) copy.readSlot(in);
        return copy;
    }

    @Test
    void aSlotIsRetiredRatherThanRepeatAGeneration() {
        long first = heap.create();
        long ref = first;
        for (int i = 0; i < (1 << 20) + 10; i++) {
            heap.free(Refs.slot(ref));
            ref = heap.create();
            assertFalse(heap.contains(first));
        }
        assertEquals(2, heap.slotCount());
    }

    @Test
    void aNewEpochNeverRepeatsAReferenceThatWasLost() {
        Heap ahead = new Heap(1);
        long lost = ahead.create();
        ahead.close();
        heap.raiseEpoch(1);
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
        for (int i = 0; i < survivors.size(); i++)
            assertEquals(i, heap.get(Refs.slot(survivors.get(i)), Image.HEADER_BYTES));
    }

    @Test
    void aSnapshotShowsTheHeapAsItWasWhateverChangesMeanwhile() {
        SplittableRandom random = new SplittableRandom(1);
        List<Long> refs = new ArrayList<>();
        Runnable change = () -> {
            int choice = refs.isEmpty() ? 0 : random.nextInt(4);
            if (choice < 2) refs.add(add(1 + random.nextInt(40), random.nextLong()));
            else if (choice == 2) heap.free(Refs.slot(refs.remove(random.nextInt(refs.size()))));
            else heap.put(Refs.slot(refs.get(random.nextInt(refs.size()))), Image.HEADER_BYTES, random.nextLong());
        };
        for (int i = 0; i < 20_000; i++) change.run();
        byte[] before = contents(heap);
        Writer out = new Writer();
        heap.writeHead(out);
        Snapshot snapshot = heap.beginSnapshot();
        while (snapshot.write(out, 2000)) for (int i = 0; i < 10; i++) change.run();

        Heap copy = restore(out.toArray());
        assertArrayEquals(before, contents(copy));
        copy.close();
    }
}
