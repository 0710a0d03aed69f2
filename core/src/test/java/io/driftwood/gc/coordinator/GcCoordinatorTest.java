package io.driftwood.gc.coordinator;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcCommand;
import io.driftwood.gc.Phase;
import io.driftwood.gc.ShardGcStatus;
import io.driftwood.storage.SteppedLoop;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Routes;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

/** Cycles over one shard, beside programs that are all silent. The test plays the directory and the shard. */
class GcCoordinatorTest implements DirectoryView {
    private static final long SECOND = 1_000_000_000;

    private final SteppedLoop loop = new SteppedLoop(1);
    private final List<Long> completedInFull = new ArrayList<>();
    private final List<Long> boundaries = new ArrayList<>();
    private final BroadcastTree tree;
    private GcCoordinator coordinator;
    private int[] awaited = {};
    private ExpiredPrograms programs = new ExpiredPrograms(1, new int[] {1});
    private long cycle;
    private Phase phase = Phase.SWEPT;
    private long cycleToGiveUp;
    private int justHeard;
    private boolean isShardSilent;
    private boolean fallsSilentInMark;
    private boolean hasSecondShard;
    private Phase secondPhase = Phase.SWEPT;

    GcCoordinatorTest() {
        int[] nodes = {1};
        Routes routes = new Routes(_ -> {
            throw new AssertionError("there is no other node");
        });
        var shard = new ClusterMap.ShardEntry(1, nodes, true, 1 << 30);
        var second = new ClusterMap.ShardEntry(2, nodes, true, 1 << 30);
        routes.update(new ClusterMap(1, 1, List.of(), nodes, List.of(shard, second), 1));
        tree = new BroadcastTree(
                1, loop, routes, CollectorSettings.DEFAULT, id -> id == 1 ? this::obey : this::obeySlowlyAndStayActive);
        coordinator = new GcCoordinator(this, tree, loop, CollectorSettings.DEFAULT);
    }

    @Test
    void aPartialCycleThatIsGivenUpKeepsItsBoundary() {
        cycleToGiveUp = 3;
        run(30);
        assertEquals(List.of(0L, 2L, 2L, 2L), boundaries.subList(0, 4));
    }

    @Test
    void oneThatWasOpeningItDoesNot() {
        cycleToGiveUp = 2;
        run(30);
        assertEquals(List.of(0L, 2L, 3L, 3L), boundaries.subList(0, 4));
    }

    @Test
    void aCycleThatWaitsForSilentProgramsDoesNotWaitForThoseThatJoinLater() {
        run(10);
        coordinator.waitForSilentPrograms(true);
        run(10);
        long waiting = cycle;
        assertEquals("ROOTS", coordinator.status().phase());
        programs = new ExpiredPrograms(2, new int[] {2});
        run(10);
        assertEquals(List.of(waiting), completedInFull);
        assertFalse(coordinator.waitsForSilentPrograms());
        assertEquals(waiting + 1, boundaries.getLast());
    }

    @Test
    void aPartialCycleThatIsUnderWayDoesNotWaitInItsPlace() {
        run(10);
        justHeard = 2;
        programs = new ExpiredPrograms(2, new int[] {1, 2});
        run(10);
        assertEquals("ROOTS", coordinator.status().phase());
        assertFalse(coordinator.status().boundary().isNone());

        coordinator.waitForSilentPrograms(true);
        justHeard = 0;
        run(10);
        assertArrayEquals(new int[] {1, 2}, awaited);
    }

    @Test
    void theNextCoordinatorGoesOnWaitingForTheSamePrograms() {
        long waiting = stopWhileWaiting();
        coordinator = new GcCoordinator(this, tree, loop, CollectorSettings.DEFAULT);
        run(10);
        assertEquals(Phase.BARRIER_ON, phase);

        programs = new ExpiredPrograms(2, new int[] {2});
        run(10);
        assertEquals(List.of(waiting), completedInFull);
    }

    @Test
    void butNotIfAShardsBarrierIsOff() {
        long waiting = stopWhileWaiting();
        phase = Phase.SWEPT;
        programs = new ExpiredPrograms(2, new int[] {2});
        coordinator = new GcCoordinator(this, tree, loop, CollectorSettings.DEFAULT);
        run(10);
        assertFalse(completedInFull.contains(waiting));
    }

    @Test
    void afterOneOutageAMarkWaitsOutTheNext() {
        long waiting = fallSilentInAMarkAfterAnOutageOf(10);
        run(14);
        assertEquals("MARK", coordinator.status().phase(), "Q8: silence is no answer");
        isShardSilent = false;
        run(1);
        assertTrue(completedInFull.contains(waiting));
    }

    @Test
    void butNotOneThatIsFarLonger() {
        long waiting = fallSilentInAMarkAfterAnOutageOf(10);
        run(30);
        assertEquals("IDLE", coordinator.status().phase());
        isShardSilent = false;
        run(5);
        assertFalse(completedInFull.contains(waiting));
    }

    @Test
    void aWaitForASilentShardEarnsNoRest() {
        long waiting = fallSilentInAMarkAfterAnOutageOf(10);
        run(14);
        isShardSilent = false;
        run(10);
        assertTrue(completedInFull.containsAll(List.of(waiting, waiting + 1)));
    }

    @Test
    void aLongMarkWaitsOutEvenTheFirstOutageForAsLongAsItHadRun() {
        programs = ExpiredPrograms.NONE;
        hasSecondShard = true;
        while (!coordinator.status().phase().equals("MARK")) run(1);
        long marking = cycle;
        run(30);
        isShardSilent = true;
        run(25);
        assertEquals(marking, cycle);
        run(25);
        assertTrue(cycle > marking);
    }

    @Test
    void aShardThatGivesUpIsNoticedWhileOnlyTheActiveOnesAreAsked() {
        programs = ExpiredPrograms.NONE;
        hasSecondShard = true;
        while (!coordinator.status().phase().equals("MARK")) run(1);
        run(2);
        long stuck = cycle;
        phase = Phase.GAVE_UP;
        run(30);
        assertTrue(cycle > stuck, "G18: the other waits for ever for its marks to be acknowledged");
    }

    private void obeySlowlyAndStayActive(GcCommand command, Consumer<ShardGcStatus> reply) {
        if (command instanceof GcCommand.BarrierOn) secondPhase = Phase.BARRIER_ON;
        if (command instanceof GcCommand.Trace) secondPhase = Phase.TRACING;
        var status = new ShardGcStatus(2, 1, cycle, secondPhase, 0, false, 0, 0, 0, 0, 1 << 30, 0);
        loop.schedule(CollectorSettings.DEFAULT.resendNs() * 3 / 2, () -> reply.accept(status));
    }

    private long fallSilentInAMarkAfterAnOutageOf(int seconds) {
        programs = ExpiredPrograms.NONE;
        run(5);
        isShardSilent = true;
        run(seconds);
        isShardSilent = false;
        run(1);
        fallsSilentInMark = true;
        while (!isShardSilent) run(1);
        return cycle;
    }

    private long stopWhileWaiting() {
        run(10);
        coordinator.waitForSilentPrograms(true);
        run(10);
        coordinator.stop();
        programs = new ExpiredPrograms(2, new int[] {1, 2});
        return cycle;
    }

    private void run(int seconds) {
        loop.run(seconds * SECOND, () -> {});
    }

    private void obey(GcCommand command, Consumer<ShardGcStatus> reply) {
        if (isShardSilent) return;
        if (fallsSilentInMark && command instanceof GcCommand.Trace) {
            fallsSilentInMark = false;
            isShardSilent = true;
        }
        if (command instanceof GcCommand.BarrierOn start)
            boundaries.add(start.boundary().id());
        if (command instanceof GcCommand.Trace)
            assertEquals(0, awaited.length, "Q6: no successor may send a TRACE too");
        phase = switch (command) {
            case GcCommand.BarrierOn _ -> Phase.BARRIER_ON;
            case GcCommand.Trace _ -> cycle == cycleToGiveUp ? Phase.GAVE_UP : Phase.TRACING;
            case GcCommand.Sweep _ -> Phase.SWEPT;
            case GcCommand.Poll _, GcCommand.Open _, GcCommand.OpenInOutage _ -> phase;
        };
        long boundary = boundaries.isEmpty() ? 0 : boundaries.getLast();
        var status = new ShardGcStatus(1, 1, cycle, phase, 0, true, boundary, 0, 0, 0, 1 << 30, 0);
        loop.schedule(0, () -> reply.accept(status));
    }

    @Override
    public int protocol() {
        return VersionRange.SPOKEN.newest();
    }

    @Override
    public int[] openShards() {
        return hasSecondShard ? new int[] {1, 2} : new int[] {1};
    }

    @Override
    public int[] openingShards() {
        return new int[0];
    }

    @Override
    public void skipPrograms(int highestSeen) {}

    @Override
    public ExpiredPrograms programs() {
        return programs;
    }

    @Override
    public void confirm(Runnable task) {
        loop.schedule(0, task);
    }

    @Override
    public void open(int[] shards, Runnable done) {}

    @Override
    public void beginCycle(long highestSeen, OutageBoundary boundary, LongConsumer begun) {
        loop.schedule(0, () -> begun.accept(++cycle));
    }

    @Override
    public OutageBoundary inheritedBoundary() {
        return OutageBoundary.NONE;
    }

    @Override
    public long latestCycle() {
        return cycle;
    }

    @Override
    public int[] awaitedReports() {
        return awaited;
    }

    @Override
    public void awaitReports(int[] programs, Runnable done) {
        loop.schedule(0, () -> {
            awaited = programs;
            done.run();
        });
    }

    @Override
    public boolean departuresKeptBoundary() {
        return true;
    }

    @Override
    public void forgetDepartures() {}

    @Override
    public void completeCycle(long number, boolean full, long tookMs) {
        if (full) completedInFull.add(number);
    }

    @Override
    public void sendToProgram(int program, Writer frame) {}

    @Override
    public long silenceNs(int program) {
        if (program == justHeard) return 0;
        return Long.MAX_VALUE;
    }
}
