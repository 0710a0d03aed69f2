package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.ConflictException;
import io.driftwood.client.OutOfBoundsException;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.simulator.ContentionScene.Calls;
import io.driftwood.simulator.ContentionScene.Program;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MessageType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** X9 and X10: many callers at one object, in virtual time. Cell 0 is on one shard, and the vessel, cell 1, on another. */
class HotObjectTest {
    private final AtomicInteger attempts = new AtomicInteger();

    @Test
    void addersAndReadersOfAnotherFieldNeverRunTwice() {
        try (var scene = new ContentionScene(2)) {
            Ref vessel = widened(scene);
            Calls books = scene.new Calls(heap -> heap.transact(tx -> tx.getLongAsync(vessel, 1)
                            .thenCompose(_ -> tx.getLongAsync(vessel, 2))
                            .thenCompose(_ -> book(scene, tx, Long.MAX_VALUE))))
                    .by(64, 0);
            scene.runFor(1);
            assertEquals(books.done(), attempts.get());
            assertEquals(books.done(), scene.await(heap(scene).getLong(vessel, 0)));
        }
    }

    @Test
    void aVesselIsFilledExactly() {
        try (var scene = new ContentionScene(2)) {
            AtomicInteger turnedAway = new AtomicInteger();
            Calls books = scene.new Calls(heap -> heap.transact(tx -> book(scene, tx, 100))
                            .exceptionallyCompose(failure -> failure instanceof OutOfBoundsException
                                    ? completedFuture(turnedAway.incrementAndGet())
                                    : CompletableFuture.failedFuture(failure)))
                    .by(64, 0);
            scene.runFor(1);
            assertEquals(0, books.refused + books.unknown, books::toString);
            assertEquals(100, books.done() - turnedAway.get());
            for (Ref cell : scene.program.cells)
                assertEquals(100, scene.await(heap(scene).getLong(cell, 0)));
        }
    }

    @Test
    void readersAndWritersGetThroughAdders() {
        try (var scene = new ContentionScene(2)) {
            Ref vessel = widened(scene);
            Calls books = scene.new Calls(heap -> heap.transact(tx -> book(scene, tx, Long.MAX_VALUE))).atRate(1000);
            Calls reads = scene.new Calls(heap -> heap.read(vessel)).by(1, 700 * MS);
            Calls sets = scene.new Calls(heap -> heap.setLong(vessel, 1, 5)).by(1, 100 * MS);
            Calls surveys = scene.new Calls(heap -> scene.program.transact(heap, 2, false)).by(1, 1000 * MS);
            scene.runFor(4);
            for (Calls calls : List.of(books, reads, sets, surveys)) {
                assertEquals(0, calls.refused + calls.unknown, calls::toString);
                assertTrue(calls.done() > 1, calls::toString);
            }
        }
    }

    @Test
    void estimatesNeitherWaitForAddersNorHoldThemBack() {
        try (var scene = new ContentionScene(2)) {
            Ref vessel = widened(scene);
            List<Long> seen = new ArrayList<>();
            Calls books = scene.new Calls(heap -> heap.transact(tx -> book(scene, tx, Long.MAX_VALUE))).by(64, 0);
            Calls estimates = scene.new Calls(heap ->
                            heap.estimate(vessel, ReadPath.NONE).thenAccept(view -> seen.add(view.getLong(0))))
                    .by(1, 0);
            scene.runFor(1);
            assertEquals(books.done(), attempts.get());
            assertTrue(estimates.percentileMs(99) < books.percentileMs(50), () -> estimates + " beside " + books);
            assertEquals(seen.stream().sorted().toList(), seen);
            assertTrue(seen.getLast() > books.done() / 2 && seen.getLast() <= books.done(), seen.getLast()::toString);
        }
    }

    /** A newcomer's first attempt never leaves its program, and its second has its turn. */
    @Test
    void callersOfOneProgramTakeTurnsAtACounterAndRunAtMostTwice() {
        try (var scene = new ContentionScene(1, MS / 4, 1)) {
            Calls counts = scene.new Calls(heap -> heap.transact(tx -> count(scene.program, tx))).by(256, 0);
            scene.runFor(2);
            assertEquals(0, counts.refused + counts.unknown, counts::toString);
            assertTrue(attempts.get() <= 2 * counts.done(), () -> attempts + " attempts: " + counts);
            assertEquals(counts.done(), scene.await(heap(scene).getLong(scene.program.cells.getFirst(), 0)));
        }
    }

    @Test
    void programsThatHaveLatelyQueuedDoSoAgainAtTheirFirstConflict() {
        try (var scene = new ContentionScene(1, MS, 1)) {
            List<Program> programs = IntStream.range(0, 12)
                    .mapToObj(i -> scene.new Program("p" + i, 1))
                    .toList();
            List<Calls> all = programs.stream()
                    .map(each -> scene.new Calls(each, heap -> heap.transact(tx -> count(each, tx))).by(1, 0))
                    .toList();
            scene.runFor(2);
            int done = all.stream().mapToInt(Calls::done).sum();
            assertTrue(attempts.get() < 3 * done, () -> attempts + " attempts for " + done);
        }
    }

    @Test
    void aBodyThatStallsInItsTurnHoldsItsOwnProgramUpOnlyBriefly() {
        try (var scene = new ContentionScene(1)) {
            Ref cell = scene.program.cells.getFirst();
            var _ = heap(scene)
                    .transact(tx -> count(scene.program, tx)
                            .thenCompose(_ -> attempts.get() == 1
                                    ? heap(scene).getAndAdd(cell, 0, 1)
                                    : new CompletableFuture<Long>()));
            assertTrue(scene.world.runUntil(() -> attempts.get() == 2, 1000 * MS));
            Calls others = scene.new Calls(heap -> scene.program.transact(heap, 1, true)).by(1, 0);
            scene.runFor(1);
            assertTrue(others.percentileMs(100) > 150, () -> "it had no turn: " + others);
            assertTrue(others.percentileMs(100) < 600 && others.refused == 0, others::toString);
        }
    }

    @Test
    void commitsThatWereSlowOnceDoNotGetLaterContendersRefused() {
        try (var scene = new ContentionScene(12)) {
            Function<AsyncScope, CompletableFuture<?>> countOne = heap -> scene.program.transact(heap, 1, true);
            Calls counts = scene.new Calls(countOne).by(48, 0);
            scene.world.runFor(500 * MS);
            scene.program.process.pause();
            scene.world.runFor(1200 * MS);
            scene.program.process.resume();
            scene.world.runFor(1000 * MS);
            int refusedEarlier = counts.refused;
            scene.runFor(1);
            assertEquals(refusedEarlier, counts.refused);
        }
    }

    private CompletableFuture<Void> count(Program program, Transaction tx) {
        attempts.incrementAndGet();
        return program.visit(tx, program.cells, true);
    }

    @Test
    void aCommitDoesNotWaitForRoomToPrepareWhileItHoldsSomeElsewhere() {
        try (var scene = new ContentionScene(3, MS, 1)) {
            List<Ref> cells = scene.program.cells;
            Function<List<Ref>, CompletableFuture<Integer>> addToEach =
                    some -> heap(scene).transactOnce(tx -> {
                        some.forEach(cell -> tx.add(cell, 0, 1));
                        return completedFuture(0);
                    });
            // The home hears nothing, so these stay prepared on the third shard.
            scene.net.drop(frame ->
                    frame.group() == 1 && (frame.type() == MessageType.WRITE || frame.type() == MessageType.INQUIRE));
            for (int i = 0; i < Limit.PREPARED_TRANSACTIONS.max(); i++) {
                var _ = addToEach.apply(List.of(cells.get(0), cells.get(2)));
            }
            scene.world.runFor(1000 * MS);

            Throwable failure = scene.await(addToEach.apply(cells).handle((_, thrown) -> thrown));
            assertInstanceOf(ConflictException.class, failure);
        }
    }

    /** The order is booked twice at once. The loser finds the vessel full, but there never was an unbooked order beside a full vessel. */
    @Test
    void aRefusalThatRestsOnAStaleReadingIsNotBelieved() {
        try (var scene = new ContentionScene(2)) {
            Ref order = scene.program.cells.getFirst();
            List<Long> seen = new ArrayList<>();
            scene.await(heap(scene)
                    .transact(tx -> tx.getLongAsync(order, 0).thenCompose(booked -> {
                        seen.add(booked);
                        if (booked == 1) return completedFuture(0);
                        return heap(scene)
                                .transact(rival -> book(scene, rival, 1))
                                .thenCompose(_ -> book(scene, tx, 1));
                    })));
            assertEquals(List.of(0L, 1L), seen);
        }
    }

    @Test
    void norIsOneWhoseReadingHasChangedAndChangedBack() {
        try (var scene = new ContentionScene(2)) {
            Program rival = scene.new Program("rival", 2);
            LongFunction<CompletableFuture<Long>> addToBoth =
                    delta -> rival.client.scope().async().transact(tx -> {
                        rival.cells.forEach(cell -> tx.add(cell, 0, delta));
                        return completedFuture(delta);
                    });
            CompletableFuture<Void> goOn = new CompletableFuture<>();
            var booking = heap(scene)
                    .transact(tx -> tx.getLongAsync(scene.program.cells.getFirst(), 0)
                            .thenCompose(_ -> goOn)
                            .thenCompose(_ -> book(scene, tx, 1)));
            scene.world.runFor(200 * MS);
            scene.await(addToBoth.apply(1));

            // The program hears that the vessel was full only once the rival has cancelled its booking.
            AtomicBoolean hasPaused = new AtomicBoolean();
            scene.net.tapArrivals(frame -> {
                if (frame.type() == MessageType.WRITE && !hasPaused.getAndSet(true)) scene.program.process.pause();
            });
            scene.world.runFor(50 * MS);
            goOn.complete(null);
            scene.world.runFor(100 * MS);
            assertTrue(hasPaused.get() && !booking.isDone());
            scene.await(addToBoth.apply(-1));
            scene.program.process.resume();
            assertEquals(2, assertDoesNotThrow(() -> scene.await(booking)));
        }
    }

    private CompletableFuture<Integer> book(ContentionScene scene, Transaction tx, long capacity) {
        tx.add(scene.program.cells.get(0), 0, 1);
        // As the typed layer does for a field that a later version has added.
        tx.grow(scene.program.cells.get(1), 0, 1, 0);
        tx.add(scene.program.cells.get(1), 0, 1, 0, capacity);
        return completedFuture(attempts.incrementAndGet());
    }

    private static Ref widened(ContentionScene scene) {
        Ref vessel = scene.program.cells.get(1);
        return scene.await(heap(scene).transact(tx -> {
            tx.grow(vessel, 0, 3, 0);
            return completedFuture(vessel);
        }));
    }

    private static AsyncScope heap(ContentionScene scene) {
        return scene.program.client.scope().async();
    }
}
