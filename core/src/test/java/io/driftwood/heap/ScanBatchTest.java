package io.driftwood.heap;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** G15: a scan sees the heap as it was at one instant, or is told that it has seen nothing. */
class ScanBatchTest {
    private static final int MAX_REFS = 20;
    private static final long NO_REF = -1;

    private final Heap heap = new Heap(1);
    private final Edges edges = new Edges();

    private static final class Edges implements ScanBatch.Destination {
        long[] refs = {};
        Runnable whenAsked = () -> {};

        @Override
        public int end() {
            return 0;
        }

        @Override
        public long[] roomFor(int more) {
            whenAsked.run();
            if (refs.length < more) refs = new long[more];
            return refs;
        }
    }

    @AfterEach
    void close() {
        heap.close();
    }

    @Test
    void itLeavesOutWhatIsFreeBlankSkippedOrWide() {
        int[] slots = {add(2, 1), add(6, 2), add(2, 3), add(MAX_REFS + 1, 4), add(1, 5), Refs.slot(heap.create(3))};
        heap.free(slots[0]);
        heap.gate.open();
        ScanBatch batch = new ScanBatch(heap, 8, MAX_REFS, word -> word == slots[2] >>> 6 ? 1L << slots[2] : 0);
        int count = batch.copyRefs(slots, 0, slots.length, edges);
        assertEquals("[2, 2, 2, 2, 2, 2, 5]", Arrays.toString(Arrays.copyOf(edges.refs, count)));
        assertTrue(batch.hasLeftAnyOut() && batch.isLeftOut(3));
        assertFalse(batch.isLeftOut(1));
    }

    @Test
    void anyChangeMeanwhileShutsItOut() {
        List<IntConsumer> changes = List.of(
                slot -> heap.setRef(slot, 0, 9),
                slot -> replace(slot, 9, 9, 0),
                heap::free,
                _ -> heap.create(),
                _ -> heap.compact(),
                _ -> heap.close());
        for (IntConsumer change : changes) {
            int[] slots = {add(2, 1)};
            heap.gate.open();
            edges.whenAsked = () -> {
                change.accept(slots[0]);
                heap.gate.open();
            };
            assertEquals(ScanBatch.SHUT_OUT, newBatch().copyRefs(slots, 0, 1, edges));
        }
        assertFalse(heap.gate.seemsOpen());
    }

    @Test
    void noMemoryIsFreedUnderAReader() {
        AtomicBoolean isFreed = new AtomicBoolean();
        int[] slots = {add(2, 1)};
        heap.gate.open();
        edges.whenAsked = () -> {
            heap.gate.free(() -> isFreed.set(true));
            assertFalse(isFreed.get());
        };
        newBatch().copyRefs(slots, 0, 1, edges);
        assertTrue(isFreed.get());
    }

    /** Between two openings every reference becomes the round's number, while objects grow, shrink, move and are made anew. */
    @Test
    void anotherThreadSeesOnlyWholeRounds() {
        int[] slots = IntStream.range(0, 64).map(_ -> add(2, 0)).toArray();
        AtomicBoolean isOver = new AtomicBoolean();
        AtomicLong scans = new AtomicLong();
        ScanBatch batch = newBatch();
        CompletableFuture<Void> reader = CompletableFuture.runAsync(
                () -> {
                    while (!isOver.get()) {
                        int count = batch.copyRefs(slots, 0, slots.length, edges);
                        for (int i = 0; i < count; i++) assertEquals(edges.refs[0], edges.refs[i]);
                        if (count > 0 && edges.refs[0] > 0) scans.incrementAndGet();
                    }
                },
                task -> new Thread(task).start());
        SplittableRandom random = new SplittableRandom(1);
        for (long round = 1; !reader.isDone() && (round < 5000 || scans.get() < 1000); round++) {
            for (int slot : slots) {
                if (random.nextBoolean())
                    replace(slot, random.nextInt(MAX_REFS), round, random.nextInt(1 << random.nextInt(12)));
                else
                    for (int field = 0; field < ObjectLayout.refs(heap.header(slot)); field++)
                        heap.setRef(slot, field, round);
            }
            if (random.nextInt(8) == 0) heap.compact();
            heap.gate.open();
            for (int i = random.nextInt(1000); i > 0; i--) Thread.onSpinWait();
        }
        heap.close();
        isOver.set(true);
        reader.join();
    }

    /** A checkpoint changes no object, but it does write the cells of blanks, which until then hold what was swept from them. */
    @Test
    void aCheckpointShutsItOutIfItWritesTheCellsOfBlanks() {
        int[] slots = {Refs.slot(heap.create(SizeClasses.of(ObjectLayout.fixedBytes(2, 0, 0))))};
        heap.gate.open();
        edges.whenAsked = () -> heap.beginSnapshot().write(new Writer(), 1 << 20);
        assertEquals(ScanBatch.SHUT_OUT, newBatch().copyRefs(slots, 0, 1, edges));
    }

    @Test
    void anotherThreadFindsNoEdgesInBlanksDuringCheckpoints() {
        int sizeClass = SizeClasses.of(ObjectLayout.fixedBytes(2, 0, 0));
        int[] slots = IntStream.range(0, 64).map(_ -> add(2, 7)).toArray();
        for (int slot : slots) heap.free(slot);
        AtomicBoolean isOver = new AtomicBoolean();
        AtomicLong scans = new AtomicLong();
        ScanBatch batch = newBatch();
        CompletableFuture<Void> reader = CompletableFuture.runAsync(
                () -> {
                    for (int i = 0; !isOver.get(); i = (i + 1) % slots.length) {
                        int count = batch.copyRefs(slots, i, 1, edges);
                        assertTrue(count <= 0, "a blank had the edges of a swept object");
                        if (count == 0) scans.incrementAndGet();
                    }
                },
                task -> new Thread(task).start());
        for (int round = 0; !reader.isDone() && (round < 50_000 || scans.get() < 1000); round++) {
            heap.leaseSlots(sizeClass, 64);
            heap.gate.open();
            heap.beginSnapshot().write(new Writer(), 1 << 20);
            for (int slot : slots) replace(slot, 2, 7, 0);
            for (int slot : slots) heap.free(slot);
        }
        isOver.set(true);
        reader.join();
    }

    private ScanBatch newBatch() {
        return new ScanBatch(heap, 64, MAX_REFS, _ -> 0);
    }

    private int add(int refs, long value) {
        int slot = Refs.slot(heap.create(SizeClasses.of(ObjectLayout.fixedBytes(refs, 0, 0))));
        replace(slot, refs, value, 0);
        return slot;
    }

    private void replace(int slot, int refs, long value, int longs) {
        Writer image = new Writer().i64(ObjectLayout.header(0, refs, longs, 0));
        for (int i = 0; i < refs + longs; i++) image.i64(i < refs ? value : NO_REF);
        heap.replace(slot, image.array(), 0, image.length());
    }
}
