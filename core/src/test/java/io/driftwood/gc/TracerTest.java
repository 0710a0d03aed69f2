package io.driftwood.gc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.heap.Heap;
import io.driftwood.platform.Loop;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** G15: what a loan does while the loop goes on. Each object of the first word is a root, and points to one of the second. */
class TracerTest implements Loop, Tracer.Policy {
    private final Heap heap = new Heap(1);
    private final ArrayDeque<Runnable> loans = new ArrayDeque<>();
    private final TurnBudget turn = new TurnBudget();
    private final Tracer tracer = new Tracer(
            heap,
            this,
            new GcContext(
                    this,
                    new Routes(_ -> {
                        throw new AssertionError("a tracer sends nothing");
                    }),
                    new CollectorSettings(256, 1, 1, 1, 42, 1, 1, 64, 24, 64, 1),
                    turn),
            new GcCounters(turn));
    private long skippedRoots;
    private int rootWords = 1;
    private int handedOn;
    private long edgeNs;
    private long nowNs;

    TracerTest() {
        for (int slot = 0; slot < 128; slot++) heap.create();
        for (int slot = 0; slot < 64; slot++) {
            Writer image = new Writer().i64(ObjectLayout.header(0, 1, 0, 0)).i64(heap.refAt(64 + slot));
            heap.fill(slot, image.array(), 0, image.length());
        }
        tracer.begin(null, Tracer.Sieve.KEEPS_NONE);
        tracer.lendBatchesOf(64);
        tracer.scan(1000);
    }

    @AfterEach
    void close() {
        heap.close();
    }

    @Test
    void itScansObjectsAsTheyAreByThen() {
        skippedRoots = 1;
        heap.setRef(1, 0, Refs.NULL);
        heap.gate.open();
        loans.remove().run();
        assertTrue(tracer.takeBack());
        assertEquals(~3L, tracer.marked().word(1));
    }

    @Test
    void theLoopScansWhatItWasShutOutOf() {
        heap.gate.close();
        loans.remove().run();
        assertTrue(tracer.takeBack());
        assertEquals(0, tracer.marked().word(1));
        tracer.scan(1000);
        // However long the gate stays closed for the other thread.
        heap.gate.close();
        loans.remove().run();
        assertTrue(tracer.takeBack());
        assertEquals(-1, tracer.marked().word(1));
    }

    @Test
    void oneOfAnEarlierCycleLeavesTheNextAlone() {
        tracer.begin(null, Tracer.Sieve.KEEPS_NONE);
        tracer.lendBatchesOf(64);
        tracer.scan(1000);
        loans.remove().run();
        assertFalse(tracer.takeBack());
        // So whatever is marked in the second word is the earlier one's work.
        skippedRoots = -1;
        loans.remove().run();
        assertTrue(tracer.takeBack());
        assertEquals(0, tracer.marked().word(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLargestLoanHandsOnNoMoreAtOnceThanASmallerOne(boolean isShutOut) {
        int mostHandedOn = mostInOneTurn(isShutOut);
        assertTrue(mostHandedOn > 0 && mostHandedOn < 170_000, () -> mostHandedOn + " edges");
    }

    @Test
    void andNoMoreThanTheTurnHasTimeFor() {
        edgeNs = 100;
        int mostHandedOn = mostInOneTurn(false);
        assertTrue(mostHandedOn < 12_000, () -> mostHandedOn + " edges");
    }

    @Test
    void whatALargeBatchHasYetToScanIsTakenFromTheBlackObjectsInPieces() {
        rootWords = 1024;
        while (heap.words() < rootWords) heap.create();
        loans.clear();
        tracer.begin(null, Tracer.Sieve.KEEPS_NONE);
        tracer.lendBatchesOf(1 << 17);
        while (!tracer.isLent()) tracer.scan(1000);
        loans.remove().run();
        assertTrue(tracer.takeBack());

        BlackObjects black = tracer.scannedSoFar();
        int pieces = 0;
        while (black.workOutMore()) pieces++;
        assertTrue(pieces > 10, pieces + " pieces");
        // The loop picked the first 4,096 for the loan, which scanned those and picked all the rest.
        for (int word = 0; word < rootWords - 1; word++)
            assertEquals(word < 64 ? -1 : 0, black.bits().word(word));
    }

    private int mostInOneTurn(boolean isShutOut) {
        rootWords = 1024;
        Writer image = new Writer().i64(ObjectLayout.header(0, 8, 0, 0));
        for (int field = 0; field < 8; field++) image.i64(Refs.of(2, field, 1));
        for (int slot = 128; slot < 64 * rootWords; slot++)
            heap.fill(Refs.slot(heap.create()), image.array(), 0, image.length());
        tracer.begin(null, (_, count) -> count);
        tracer.lendBatchesOf(1 << 17);
        int most = 0;
        while (tracer.hasGrey()) {
            int before = handedOn;
            if (!tracer.isLent()) tracer.scan(1000);
            if (isShutOut) heap.gate.close();
            while (!loans.isEmpty()) loans.remove().run();
            tracer.takeBack();
            most = Math.max(most, handedOn - before);
        }
        assertEquals(8 * (64 * rootWords - 128), handedOn);
        return most;
    }

    @Override
    public long grey(int word) {
        return word < rootWords ? -1 : 0;
    }

    @Override
    public long black(int word) {
        return 0;
    }

    @Override
    public long skipped(int word) {
        return word == 0 ? skippedRoots : 0;
    }

    @Override
    public void remote(long[] refs, int from, int to) {
        handedOn += to - from;
        nowNs += edgeNs * (to - from);
    }

    @Override
    public void offloadSteps(BooleanSupplier step, Runnable then) {
        loans.add(() -> {
            for (boolean more = true; more; ) more = step.getAsBoolean();
            then.run();
        });
    }

    @Override
    public long nanoTime() {
        return nowNs;
    }

    @Override
    public void schedule(long delayNs, Runnable task) {}

    @Override
    public RandomGenerator random() {
        return new SplittableRandom(1);
    }
}
