package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.simulator.ContentionScene.Calls;
import io.driftwood.simulator.ContentionScene.Program;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** X17 and X18: attempts that know their answers before they ask, in virtual time. */
class FollowingTest {
    @Test
    void manyTurnsAtOneObjectShareARoundTrip() {
        int alone = countsInASecond(1);
        int together = countsInASecond(64);
        assertTrue(together > 10 * alone, () -> together + " against " + alone);
    }

    private static int countsInASecond(int callers) {
        try (var scene = new ContentionScene(1, 2 * MS, 1)) {
            Calls counts = scene.new Calls(heap -> scene.program.transact(heap, 1, true)).by(callers, 0);
            scene.runFor(1);
            assertEquals(0, counts.refused + counts.unknown, counts::toString);
            assertEquals(counts.done(), scene.await(heap(scene.program).getLong(scene.program.cells.getFirst(), 0)));
            return counts.done();
        }
    }

    @Test
    void aProgramWhoseCommitsFollowEachOtherKeepsNoOtherOut() {
        try (var scene = new ContentionScene(1, MS, 1)) {
            Program rival = scene.new Program("rival", 1);
            Calls crowd = scene.new Calls(heap -> scene.program.transact(heap, 1, true)).by(64, 0);
            Calls lone = scene.new Calls(rival, heap -> rival.transact(heap, 1, true)).by(1, 0);
            scene.runFor(1);
            assertEquals(0, crowd.refused + lone.refused, () -> crowd + "; " + lone);
            assertTrue(lone.done() > 10, lone::toString);
            assertEquals(crowd.done() + lone.done(), scene.await(heap(rival).getLong(rival.cells.getFirst(), 0)));
        }
    }

    /** A body should use nothing but its transaction. One that does otherwise must still not get hold of an object that will never be made. */
    @Test
    void whatABodyKeepsForItselfHasBeenCommitted() {
        try (var scene = new ContentionScene(1, MS, 1)) {
            Ref head = scene.program.cells.getFirst();
            scene.await(heap(scene.program).transact(tx -> {
                tx.grow(head, 1, 1, 0);
                return completedFuture(true);
            }));
            Program rival = scene.new Program("rival", 1);
            var keeper = scene.program.client.scope();
            List<Ref> kept = new ArrayList<>();
            Consumer<Ref> keepSome = top -> {
                if (scene.random.chance(20)) kept.add(keeper.keep(top));
            };
            Calls pushes = scene.new Calls(heap -> heap.transact(tx -> replaceTop(tx, head, keepSome))).by(32, 0);
            scene.new Calls(rival, heap -> heap.getAndAdd(rival.cells.getFirst(), 0, 1)).by(1, 15 * MS);
            scene.runFor(2);
            assertEquals(0, pushes.refused + pushes.unknown, pushes::toString);
            assertFalse(kept.isEmpty());
            for (Ref each : kept) assertEquals(7, scene.await(keeper.async().getLong(each, 0)));
        }
    }

    /** An immutable object is not validated, so a follower's guard on the reference would hold for the second object too. */
    @Test
    void aBlankThatAFollowerHasSeenNeverBecomesAnotherObject() {
        try (var scene = new ContentionScene(1, MS, 1)) {
            Ref head = scene.program.cells.getFirst();
            scene.await(heap(scene.program).transact(tx -> {
                tx.grow(head, 1, 1, 0);
                return completedFuture(true);
            }));
            Program rival = scene.new Program("rival", 1);
            var stamps = new AtomicInteger();
            Map<Long, Set<Long>> stampsById = new HashMap<>();
            Calls pushes = scene.new Calls(heap -> heap.transact(tx -> tx.readAsync(head, ReadPath.along(0))
                            .thenApply(view -> {
                                View top = view.follow(0);
                                if (top != null)
                                    stampsById
                                            .computeIfAbsent(top.ref().id(), _ -> new HashSet<>())
                                            .add(top.getLong(0));
                                tx.setRef(
                                        head,
                                        0,
                                        tx.create(Draft.of()
                                                .longs(stamps.incrementAndGet())
                                                .immutable()));
                                return true;
                            })))
                    .by(32, 0);
            scene.new Calls(rival, heap -> heap.getAndAdd(rival.cells.getFirst(), 0, 1)).by(1, 15 * MS);
            scene.runFor(2);
            assertEquals(0, pushes.refused + pushes.unknown, pushes::toString);
            assertEquals(
                    List.of(),
                    stampsById.values().stream()
                            .filter(seen -> seen.size() > 1)
                            .limit(3)
                            .toList());
            assertTrue(stampsById.size() > pushes.done(), "some that were seen were never made");
        }
    }

    /** A peek at a blank whose commit has lost would wait until the deadline. */
    @Test
    void aPeekAtOneFieldWaitsForNoObjectThatWillNeverBeMade() {
        try (var scene = new ContentionScene(1, MS, 1)) {
            Ref head = scene.program.cells.getFirst();
            scene.await(heap(scene.program).transact(tx -> {
                tx.grow(head, 1, 1, 0);
                tx.setRef(head, 0, tx.create(Draft.of().longs(7).immutable()));
                return completedFuture(true);
            }));
            Program rival = scene.new Program("rival", 1);
            Calls pushes = scene.new Calls(heap -> heap.transact(tx -> {
                        List<CompletableFuture<?>> peeks = new ArrayList<>();
                        return replaceTop(tx, head, top -> {
                                    if (scene.random.chance(20))
                                        peeks.add(tx.peek().async().getLong(top, 0));
                                })
                                .thenCompose(_ -> CompletableFuture.allOf(peeks.toArray(CompletableFuture[]::new)));
                    }))
                    .by(32, 0);
            scene.new Calls(rival, heap -> heap.getAndAdd(rival.cells.getFirst(), 0, 1)).by(1, 15 * MS);
            scene.runFor(2);
            assertEquals(0, pushes.refused + pushes.unknown, pushes::toString);
            assertTrue(pushes.done() > 100, pushes::toString);
        }
    }

    /** A line of followers has no end while one program keeps an object busy. */
    @Test
    void aFollowerKeepsNothingOfThoseLongBeforeIt() {
        try (var scene = new ContentionScene(1, MS, 1)) {
            Ref head = scene.program.cells.getFirst();
            scene.await(heap(scene.program).transact(tx -> {
                tx.grow(head, 1, 1, 0);
                return completedFuture(true);
            }));
            List<WeakReference<View>> readings = new ArrayList<>();
            scene.new Calls(heap -> heap.transact(tx -> tx.readAsync(head, ReadPath.along(0))
                            .thenApply(view -> {
                                readings.add(new WeakReference<>(view));
                                tx.setRef(head, 0, tx.create(Draft.of().longs(7).immutable()));
                                return true;
                            })))
                    .by(64, 0);
            scene.world.runFor(400 * MS);
            System.gc();
            long kept = readings.stream().filter(each -> !each.refersTo(null)).count();
            assertTrue(readings.size() > 2000 && kept < 500, () -> kept + " of " + readings.size());
        }
    }

    private static CompletableFuture<Boolean> replaceTop(Transaction tx, Ref head, Consumer<Ref> use) {
        return tx.readAsync(head, ReadPath.along(0)).thenApply(view -> {
            View top = view.follow(0);
            if (top != null) use.accept(top.ref());
            tx.setRef(head, 0, tx.create(Draft.of().longs(7).immutable()));
            return true;
        });
    }

    @Test
    void anAttemptReadsAtOnceWhatTheLastReadOneByOne() {
        try (var scene = new ContentionScene(40, MS, 1)) {
            List<Ref> cells = scene.program.cells;
            List<Long> endedNs = new ArrayList<>();
            scene.await(heap(scene.program)
                    .transact(tx -> raiseOneByOne(tx, cells).thenCompose(_ -> {
                        endedNs.add(scene.world.nowNs());
                        return endedNs.size() == 1
                                ? heap(scene.program).getAndAdd(cells.getFirst(), 0, 10)
                                : completedFuture(0L);
                    })));
            assertEquals(2, endedNs.size());
            assertTrue(endedNs.getLast() - endedNs.getFirst() < 30 * MS, endedNs::toString);
            assertEquals(11, scene.await(heap(scene.program).getLong(cells.getFirst(), 0)));
            assertEquals(1, scene.await(heap(scene.program).getLong(cells.getLast(), 0)));
        }
    }

    /** Only its first attempt is slow to commit, and so loses. What was read before it had thought would be stale every time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBodyThatThinksBeforeItReadsIsNotStarvedByReadingAhead(boolean readsOneFirst) {
        try (var scene = new ContentionScene(9, MS, 1)) {
            List<Ref> cells = scene.program.cells;
            Program rival = scene.new Program("rival", 1);
            scene.new Calls(rival, heap -> heap.getAndAdd(rival.cells.getFirst(), 0, 1)).by(1, 100 * MS);
            var runs = new AtomicInteger();
            Driftwood client = scene.program.client;
            scene.await(client.scope(Duration.ofSeconds(10))
                    .async()
                    .transact(tx -> raiseOneByOne(tx, cells.subList(8, readsOneFirst ? 9 : 8))
                            .thenCompose(_ -> client.after(Duration.ofMillis(1070)))
                            .thenCompose(_ -> raiseOneByOne(tx, cells.subList(0, 8)))
                            .thenCompose(_ -> client.after(Duration.ofMillis(runs.incrementAndGet() == 1 ? 150 : 0)))));
            assertTrue(runs.get() <= 3, runs::toString);
        }
    }

    @Test
    void largeTransactionsOfOneProgramQueueThereAndRunFewTimes() {
        try (var scene = new ContentionScene(300, MS / 4, 1)) {
            AtomicInteger attempts = new AtomicInteger();
            Calls raises = scene.new Calls(heap -> {
                        int first = scene.random.nextInt(270);
                        return heap.transact(tx -> {
                            attempts.incrementAndGet();
                            return raiseOneByOne(tx, scene.program.cells.subList(first, first + 30));
                        });
                    })
                    .by(48, 0);
            scene.runFor(1);
            assertEquals(0, raises.refused + raises.unknown, raises::toString);
            assertTrue(attempts.get() < 2.5 * raises.done(), () -> attempts + " attempts: " + raises);
            long sum = IntStream.range(0, 300)
                    .mapToLong(i -> scene.await(heap(scene.program).getLong(scene.program.cells.get(i), 0)))
                    .sum();
            assertEquals(30L * raises.done(), sum);
        }
    }

    private static CompletableFuture<?> raiseOneByOne(Transaction tx, List<Ref> cells) {
        CompletableFuture<?> done = completedFuture(true);
        for (Ref cell : cells)
            done = done.thenCompose(_ -> tx.getLongAsync(cell, 0)).thenAccept(was -> tx.setLong(cell, 0, was + 1));
        return done;
    }

    private static AsyncScope heap(Program program) {
        return program.client.scope().async();
    }
}
