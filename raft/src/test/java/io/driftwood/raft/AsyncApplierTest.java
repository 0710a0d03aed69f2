package io.driftwood.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.platform.Loop;
import io.driftwood.raft.log.EntryCache;
import io.driftwood.storage.Packed;
import io.driftwood.wire.Reader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** M4 on the thread that a node's followers share. */
class AsyncApplierTest implements Loop {
    private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
    private final List<String> events = new ArrayList<>();
    private final EntryCache cache = new EntryCache(8);
    private boolean mustWait;
    private long nowNs;
    private long takeNs = 20_000_000;

    @Test
    void itPausesBetweenSlicesWhileACheckpointIsFarBehind() {
        AsyncApplier slow = start("slow", 2);
        mustWait = true;
        while (!steps.isEmpty()) steps.remove().run();
        slow.resume();
        assertTrue(slow.isWaiting() && steps.isEmpty());
        mustWait = false;
        slow.resume();
        while (!steps.isEmpty()) steps.remove().run();
        assertEquals(List.of("slow", "slow", "slow is done"), events);
    }

    @Test
    void aSlowEntryLetsOtherGroupsHaveTheThread() {
        AsyncApplier slow = start("slow", 3);
        start("quick", 1);
        while (!steps.isEmpty()) steps.remove().run();
        assertEquals(List.of("slow", "quick", "quick is done", "slow", "slow", "slow is done"), events);
        assertFalse(slow.isApplying());
    }

    @Test
    void withinASliceItGivesWayToOtherWorkAndNeedsNoTurnOfTheLoop() {
        takeNs = 1_000_000;
        mustWait = true;
        start("slow", 3);
        offload(() -> events.add("other"), () -> {});
        while (!steps.isEmpty()) steps.remove().run();
        assertEquals(List.of("slow", "other", "slow", "slow", "slow is done"), events);
    }

    @Test
    void theCacheKeepsWhatTheOtherThreadReadsButForOneSliceOnly() {
        AsyncApplier slow = start("slow", 2);
        assertFalse(overwritesCache());
        mustWait = true;
        while (!steps.isEmpty()) steps.remove().run();
        assertTrue(overwritesCache());
        mustWait = false;
        slow.resume();
        while (!steps.isEmpty()) steps.remove().run();
        assertEquals(List.of("slow", "slow", "slow is done"), events);
    }

    private boolean overwritesCache() {
        for (int i = 0; i < 8; i++) if (cache.put(new byte[1], 0, 1) == EntryCache.NOWHERE) return false;
        return true;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMachineThatIsClosedIsGivenNoMore(boolean sliceIsOver) {
        AsyncApplier slow = start("slow", 3);
        if (sliceIsOver) steps.remove().run();
        slow.closeMachine();
        while (!steps.isEmpty()) steps.remove().run();
        assertEquals(sliceIsOver ? List.of("slow", "closed") : List.of("closed"), events);
        assertTrue(overwritesCache());
    }

    private AsyncApplier start(String name, int slices) {
        AsyncApplier applier = new AsyncApplier(this, cache, new Machine(), () -> mustWait);
        long position = cache.put(new byte[] {7}, 0, 1);
        applier.add(new Packed().plain(cache.array(), cache.offset(position), 1), position);
        AsyncApplier.Taker taker = (entry, _) -> {
            assertEquals(7, entry.u8());
            events.add(name);
            nowNs += takeNs;
            return events.stream().filter(name::equals).count() == slices;
        };
        applier.start(taker, () -> {}, () -> events.add(name + " is done"));
        return applier;
    }

    @Override
    public void offloadSteps(BooleanSupplier step, Runnable then) {
        steps.add(() -> {
            if (step.getAsBoolean()) offloadSteps(step, then);
            else steps.add(then);
        });
    }

    @Override
    public long nanoTime() {
        return nowNs;
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        steps.add(task);
    }

    @Override
    public RandomGenerator random() {
        return new SplittableRandom(1);
    }

    private final class Machine implements StateMachine {
        @Override
        public void apply(Reader entry) {}

        @Override
        public void startLeading() {}

        @Override
        public void stopLeading() {}

        @Override
        public Checkpoint beginCheckpoint() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void restore(Reader chunk) {}

        @Override
        public long sizeBytes() {
            return 0;
        }

        @Override
        public void close() {
            events.add("closed");
        }
    }
}
