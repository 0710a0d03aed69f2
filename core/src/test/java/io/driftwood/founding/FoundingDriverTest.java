package io.driftwood.founding;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.platform.Loop;
import io.driftwood.wire.Ancestry;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.Findings;
import io.driftwood.wire.FoundingPhase;
import io.driftwood.wire.FoundingProgress;
import io.driftwood.wire.Routes;
import io.driftwood.wire.Salvages.Hold;
import io.driftwood.wire.message.HoldingMessage;
import io.driftwood.wire.message.StepDoneMessage;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** The directory here commits at once, and its two shards say what the test tells them to. */
class FoundingDriverTest implements FoundingDriver.Directory {
    private static final int[] NODES = {1, 2};

    private ClusterMap map = new ClusterMap(
                    1,
                    1,
                    List.of(),
                    NODES,
                    List.of(new ShardEntry(1, NODES, true, 9), new ShardEntry(2, NODES, true, 9)),
                    1)
            .withAncestry(new Ancestry(1, 1, 0, true, new int[] {1}, new int[0]));
    private FoundingProgress progress = FoundingProgress.START;
    private long nowNs;
    private boolean isSpreading;
    private FoundingDriver driver = newTerm();

    private FoundingDriver newTerm() {
        Routes nowhere = new Routes(address -> {
            throw new AssertionError(address);
        });
        return new FoundingDriver(this, nowhere, new Loop() {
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
        });
    }

    @Override
    public ClusterMap map() {
        return map;
    }

    @Override
    public boolean isSpreading() {
        return isSpreading;
    }

    @Override
    public FoundingProgress progress() {
        return progress;
    }

    @Override
    public void advance(FoundingProgress next, Runnable done) {
        progress = next;
        done.run();
    }

    @Override
    public void count(Hold hold, Runnable done) {
        map = map.withAncestry(map.ancestry().with(hold));
        done.run();
    }

    @Override
    public boolean extendTo(int shard, Runnable done) {
        throw new AssertionError("no copy names shard " + shard);
    }

    @Override
    public void open(int typesInUse, Runnable done) {
        map = map.withAncestry(map.ancestry().opened(typesInUse));
        done.run();
    }

    private FoundingPhase finish(Findings first, Findings second) {
        driver.finished(new StepDoneMessage(1, progress.step(), first));
        driver.finished(new StepDoneMessage(2, progress.step(), second));
        driver.tick();
        return progress.phase();
    }

    @Test
    void aStepWaitsForEveryShardAndTakesNoAnswerToAnEarlierOne() {
        finish(Findings.NONE, Findings.NONE);
        driver.finished(new StepDoneMessage(1, 2, Findings.NONE));
        driver.finished(new StepDoneMessage(2, 1, Findings.NONE));
        driver.tick();
        assertEquals(FoundingPhase.SETTLE, progress.phase());
        assertArrayEquals(new int[] {2}, driver.report().waitingFor());
    }

    @Test
    void whatTheShardsHoldIsAddedUpOnceBeforeTheClusterOpens() {
        progress = new FoundingProgress(6, FoundingPhase.SURVEY, Findings.NONE);
        for (int shard : new int[] {1, 1, 2})
            driver.holding(
                    new HoldingMessage(new StepDoneMessage(shard, 6, Findings.NONE), new Hold(true, shard, 100)));
        for (int tick = 0; tick < 3; tick++) driver.tick();
        assertFalse(map.ancestry().isFounding());
        assertEquals(new Hold(true, 3, 200), map.ancestry().salvages().hold());
    }

    @Test
    void theClusterStaysShutWhileItsGroupsAreSpreadButNotForAMoveThatIsStuck() {
        progress = new FoundingProgress(7, FoundingPhase.OPEN, Findings.NONE);
        isSpreading = true;
        int minutes = 0;
        for (; minutes < 60 && map.ancestry().isFounding(); minutes++) {
            if (minutes <= 10) map = map.withVersion(map.version() + 1);
            driver.tick();
            nowNs += 60_000_000_000L;
        }
        assertEquals(16, minutes);
    }

    @Test
    void pruningIsRepeatedUntilARoundFreesNothing() {
        finish(Findings.NONE, Findings.NONE);
        assertEquals(FoundingPhase.RELINK, finish(Findings.NONE, Findings.NONE));
        assertEquals(FoundingPhase.RELINK_OLDER, finish(Findings.NONE, Findings.NONE));
        assertEquals(FoundingPhase.PRUNE, finish(Findings.NONE, Findings.NONE));
        assertEquals(FoundingPhase.PRUNE, finish(Findings.ofPrune(3), Findings.ofPrune(0)));
        driver = newTerm();
        assertEquals(FoundingPhase.PRUNE, finish(Findings.ofPrune(3), Findings.ofPrune(1)));
        assertEquals(FoundingPhase.SURVEY, finish(Findings.ofPrune(3), Findings.ofPrune(1)));
        assertEquals(4, progress.findings().pruned());

        finish(Findings.ofSurvey(7, 0, List.of()), Findings.ofSurvey(2, 0, List.of()));
        driver.tick();
        assertFalse(map.ancestry().isFounding());
        assertEquals(7, map.ancestry().reservedTypes());
    }
}
