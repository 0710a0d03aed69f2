package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.workload.LongLivedPlans;
import io.driftwood.simulator.workload.Workload;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Shortage;
import io.driftwood.wire.Shortage.Cause;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard is made to fill, for one cause at a time. Status must name that cause and no other, early, and say when. */
class OutOfRoomSceneTest {
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true"})
    void aSilentProgram(long seed, boolean pools) {
        try (PlannerScene scene = new PlannerScene(seed, 1.64, true, pools)) {
            int silent = scene.kill(Workload.LONG_LEASE_MS);
            String refusal = fill(scene, Cause.SILENT_PROGRAM, () -> {});
            assertTrue(refusal.contains("'driftwood evict " + silent + "'"), refusal);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSlowCycle(long seed) {
        try (PlannerScene scene = new PlannerScene(seed, 1.64)) {
            scene.net.drop(frame -> frame.isOfKind(MessageType.SHARD_MARK));
            String refusal = fill(scene, Cause.SLOW_CYCLE, () -> {});
            assertTrue(refusal.contains("slow cycle"), refusal);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void oneFullShard(long seed) {
        try (PlannerScene scene = new PlannerScene(seed, 2.5, false)) {
            String refusal = fill(scene, Cause.FULL_SHARD, () -> {
                for (int i = 0; i < 3; i++) scene.plans.addPlan();
            });
            assertTrue(refusal.contains("a full shard, not a full cluster"), refusal);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void liveData(long seed) {
        try (PlannerScene scene = new PlannerScene(seed, 2.5, false, true)) {
            String refusal = fill(scene, Cause.LIVE_DATA, () -> {
                for (int i = 0; i < 2; i++) scene.plans.addPlan();
            });
            assertTrue(refusal.contains("add nodes"), refusal);
        }
    }

    @Test
    void aRefusalGivesTheCauseWithNoCoordinatorInReach() {
        try (PlannerScene scene = new PlannerScene(1, 1.03, false)) {
            scene.net.drop(frame -> frame.group() == Refs.DIRECTORY && frame.type() == MessageType.RENEWED);
            while (scene.plans.refusals() == 0) {
                scene.plans.addPlan();
                scene.run(1);
            }
            String refusal = scene.plans.lastRefusal();
            assertTrue(refusal.matches(".*last said, \\d+ s ago: .*a full shard.*"), refusal);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void garbageThatCyclesFreeInTimeIsNoShortage(boolean pools) {
        try (PlannerScene scene = new PlannerScene(1, 1.35, true, pools)) {
            scene.plans.replan(scene.plans.plans(), 10 * SECOND); // the spare room's worth in under four seconds
            scene.run(60); // the loading was growth, and is forgotten
            for (int look = 0; look < 600; look++) {
                scene.world.runFor(97 * MS);
                assertEquals(List.of(), scene.status().problems());
            }
        }
    }

    /** Goes on until an allocation is refused, and returns what its program was told. */
    private static String fill(PlannerScene scene, Cause cause, Runnable eachSecond) {
        long warnedAtS = -1;
        long foreseenS = -1;
        int second = 0;
        for (; scene.plans.refusals() == 0; second++) {
            assertTrue(second < 400, "it never filled");
            eachSecond.run();
            scene.run(1);
            String problems = scene.status().problems().toString();
            assertFalse(cause != Cause.LIVE_DATA && problems.matches(".*add (a )?node.*"), problems);
            for (Shortage shortage : scene.status().shortages()) {
                assertEquals(cause, shortage.cause(), shortage::explanation);
                if (!shortage.affects(LongLivedPlans.FULLEST_SHARD)) continue;
                if (warnedAtS >= 0) continue;
                warnedAtS = second;
                foreseenS = shortage.fullInMs() / 1000;
            }
        }
        long leftS = second - 1 - warnedAtS;
        String account = cause + ": warned " + leftS + " s ahead, and foresaw " + foreseenS + " s";
        assertTrue(warnedAtS >= 0 && leftS >= 30, account);
        assertTrue(foreseenS >= leftS / 2 && foreseenS <= 2 * leftS, account);
        return scene.plans.lastRefusal();
    }
}
