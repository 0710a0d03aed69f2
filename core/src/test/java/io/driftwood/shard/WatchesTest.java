package io.driftwood.shard;

import static java.util.stream.Collectors.toCollection;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.wire.Condition;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliveryKind;
import io.driftwood.wire.message.WakeMessage;
import io.driftwood.wire.message.WatchMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WatchesTest {
    private static final byte[] KEY = {5};

    private final MemoryBudget budget = new MemoryBudget();
    private final Rig rig = new Rig(64 << 20, CollectorSettings.DEFAULT, budget);
    private final Rig.Wire watcher = new Rig.Wire();
    private final long object = rig.allocate(Refs.NULL, Refs.NULL);

    @AfterEach
    void close() {
        rig.close();
        assertEquals(0, heldBytes());
    }

    @Test
    void aChangeWakesOnceAndLeavesNothingBehind() {
        watch(1, imageOf(object), imageOf(rig.allocate()));
        watch(2, imageOf(object));
        rig.allocate();
        assertEquals(List.of(), woken());
        set(1);
        set(2);
        assertEquals(List.of(1L, 2L), woken());
        assertEquals(0, heldBytes());
    }

    @Test
    void aChangeThatCameFirstOrWhoseWakeWasLostWakesAtOnce() {
        Condition seen = imageOf(object);
        set(1);
        watch(1, seen);
        watch(1, seen);
        assertEquals(List.of(1L, 1L), woken());
    }

    @Test
    void onlyTheFieldThatWasReadCounts() {
        watch(1, Condition.field(object, 0, Refs.NULL), Condition.field(object, 7, Refs.NULL));
        rig.setRef(object, 1, object);
        assertEquals(List.of(), woken());
        rig.setRef(object, 0, object);
        assertEquals(List.of(1L), woken());
    }

    @Test
    void onlyTheKeyThatWasReadCountsUntilTheTableNoLongerCoversIt() {
        long table = rig.results(table(new Writer().code(Op.ALLOCATE), 9)).i64();
        watch(1, Condition.entry(table, KEY, Refs.NULL));
        put(table, new byte[] {4});
        assertEquals(List.of(), woken());
        put(table, KEY);
        assertEquals(List.of(1L), woken());

        watch(2, Condition.entry(table, new byte[] {6}, Refs.NULL));
        rig.results(table(new Writer().code(Op.SET_IMAGE).i64(table), 6));
        assertEquals(List.of(2L), woken());
    }

    /** The watcher has yet to hear that 0 became 1, and a prepare would make it 0 again. */
    @Test
    void aPreparedValueIsNotTakenForTheOneThatAWatcherHasSeen() {
        Condition seen = imageOf(object);
        set(1);
        rig.results(
                CommitRequests.prepare(7).code(Op.SET_LONG).i64(object).i32(0).i64(0));
        watch(1, seen);
        assertEquals(List.of(1L), woken());
    }

    @Test
    void aPreparedWriteWakesOnlyWhenItCommits() {
        watch(1, imageOf(object));
        rig.results(
                CommitRequests.prepare(7).code(Op.SET_LONG).i64(object).i32(0).i64(1));
        rig.results(CommitRequests.abort(7));
        rig.results(
                CommitRequests.prepare(8).code(Op.SET_LONG).i64(object).i32(0).i64(1));
        assertEquals(List.of(), woken());
        rig.fromOtherShard(MessageType.DELIVER, CommitRequests.decision(DeliveryKind.COMMIT, 8));
        assertEquals(List.of(1L), woken());
    }

    /** A forwarder has a reference field too, and must not pass for its object. */
    @Test
    void aMigrationWakes() {
        watch(1, Condition.field(object, 1, Refs.NULL));
        rig.results(new Writer().code(Op.MIGRATE).i64(object).i64(object).u16(Rig.OTHER_SHARD));
        rig.acknowledgeMoves();
        assertEquals(List.of(1L), woken());
    }

    @Test
    void aWaitIsForgottenUnlessItIsRepeated() {
        Condition seen = imageOf(object);
        watch(1, seen);
        for (int second = 0; second < 10; second++) {
            rig.nowNs += 1_000_000_000;
            watch(2, seen);
        }
        set(1);
        assertEquals(List.of(2L), woken());
    }

    @Test
    void aTurnLooksAtOnlySoMuchAndLaterOnesAtTheRest() {
        Writer large = new Writer().code(Op.ALLOCATE).i64(ObjectLayout.header(0, 0, 1 << 16, 0));
        large.reserve(8 << 16);
        long wide = rig.results(large).i64();
        Condition seen = imageOf(wide);
        List<WatchMessage.Wait> waits = new ArrayList<>();
        for (int token = 0; token < 100; token++) waits.add(new WatchMessage.Wait(token, List.of(seen)));
        rig.results(new Writer().code(Op.SET_LONG).i64(wide).i32(0).i64(1));
        arrive(new WatchMessage(waits));
        rig.leader.endTurn();
        assertEquals(List.of(0L), woken());
        rig.settle();
        assertEquals(LongStream.range(1, 100).boxed().toList(), woken());
    }

    /** They don't fit, so each renewal is looked at anew. */
    @Test
    void theRenewalOfManyLargeWaitsWakesNobodyIfNothingHasChanged() {
        List<Condition> seen =
                Stream.generate(() -> imageOf(rig.allocate())).limit(1000).toList();
        List<WatchMessage.Wait> waits = LongStream.range(0, 600)
                .mapToObj(token -> new WatchMessage.Wait(token, seen))
                .toList();
        for (WatchMessage.Wait wait : waits) send(new WatchMessage(List.of(wait)));
        for (WatchMessage.Wait wait : waits) {
            arrive(new WatchMessage(List.of(wait)));
            if (wait.token() % 10 == 9) rig.settle();
        }
        assertEquals(0, woken().size());
    }

    /** Far more come at once than can queue, and in the same order each time. */
    @Test
    void noneOfThemIsPassedOverForGood() {
        List<Condition> seen = new ArrayList<>(Collections.nCopies(1000, imageOf(rig.allocate())));
        seen.add(imageOf(object));
        set(1);
        Set<Long> asleep = LongStream.range(0, 100).boxed().collect(toCollection(TreeSet::new));
        for (int round = 0; round < 100 && !asleep.isEmpty(); round++) {
            for (long token = 0; token < 100; token++)
                arrive(new WatchMessage(List.of(new WatchMessage.Wait(token, seen))));
            rig.settle();
            List<Long> woken = woken();
            assertTrue(woken.size() < 100);
            woken.forEach(asleep::remove);
        }
        assertEquals(Set.of(), asleep);
    }

    @Test
    void aChangeToWhatAQueuedWaitHasSeenWakesIt() {
        List<Condition> much = Collections.nCopies(1100, imageOf(rig.allocate()));
        for (long token = 0; token < 10; token++) arrive(new WatchMessage(List.of(new WatchMessage.Wait(token, much))));
        arrive(new WatchMessage(List.of(new WatchMessage.Wait(10, List.of(imageOf(object))))));
        set(1);
        assertEquals(List.of(10L), woken());
    }

    private static Writer table(Writer request, int high) {
        return request.i64(ObjectLayout.header(0, 0, 1, 2)).i64(0).i32(0).i32(1).u8(high);
    }

    private void put(long table, byte[] key) {
        rig.results(new Writer().code(Op.SET_ENTRY).i64(table).bytes(key).u8(64).i64(object));
    }

    private void set(long value) {
        rig.results(new Writer().code(Op.SET_LONG).i64(object).i32(0).i64(value));
    }

    private Condition imageOf(long ref) {
        Writer image = new Writer();
        rig.leader.copyImage(ref, image);
        return Condition.image(ref, image.array(), 0, image.length());
    }

    private void watch(long token, Condition... conditions) {
        send(new WatchMessage(List.of(new WatchMessage.Wait(token, List.of(conditions)))));
    }

    private void send(WatchMessage message) {
        arrive(message);
        rig.settle();
    }

    private void arrive(WatchMessage message) {
        Writer body = new Writer();
        message.write(body);
        rig.leader.fromProgram(MessageType.WATCH, 2, watcher, Reader.of(body.toArray()));
    }

    private List<Long> woken() {
        List<Long> tokens = new ArrayList<>();
        while (!watcher.frames.isEmpty()) {
            Reader frame = Reader.of(watcher.frames.remove());
            assertEquals(MessageType.WAKE, MessageType.read(frame));
            assertEquals(Rig.SHARD, frame.u16());
            tokens.add(WakeMessage.read(frame).token());
        }
        return tokens.stream().sorted().toList();
    }

    private long heldBytes() {
        return budget.usage().get(MemoryBudget.Use.WATCHES.ordinal()).bytes();
    }
}
