package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.workload.Workload;
import io.driftwood.testing.Slow;
import io.driftwood.wire.AdminCommand;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T3, with production's timers: programs that hold nothing die while plans are replaced every two minutes. */
@Slow
class DeadPlannerSceneTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void oneDeathGetsNoAllocationRefused(long seed) {
        try (PlannerScene scene = new PlannerScene(seed, 1.64)) {
            scene.kill(Workload.DEFAULT_LEASE);
            scene.run(240);
            assertEquals(0, scene.plans.refusals());
            assertEquals(1, scene.expiries.size());
            assertTrue(scene.expiries.getFirst().fill() > 0.9, () -> "there was still room: " + scene.expiries);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aShardTakesWhatItsNodesHaveToSpareBeforeAnyoneIsExpired(long seed) {
        try (PlannerScene scene = new PlannerScene(seed, 1.64, true, true)) {
            scene.kill(Workload.DEFAULT_LEASE);
            scene.run(240);
            assertEquals(0, scene.plans.refusals());
            assertEquals(1, scene.expiries.size());
            assertTrue(scene.expiries.getFirst().fill() > 0.85, () -> "there was still room: " + scene.expiries);
        }
    }

    /** One of these heaps runs short just after a death, when that program is safe whatever happens. */
    @ParameterizedTest
    @ValueSource(doubles = {3.7, 3.8, 4.2})
    void aDeathEveryTwoMinutesGetsNoAllocationRefused(double room) {
        try (PlannerScene scene = new PlannerScene(1, room)) {
            for (int death = 0; death < 6; death++) {
                scene.kill(Workload.DEFAULT_LEASE);
                scene.run(120);
            }
            assertEquals(0, scene.plans.refusals());
            assertTrue(scene.expiries.size() >= 3, scene.expiries::toString);
            assertTrue(scene.expiries.stream().allMatch(expiry -> expiry.fill() > 0.8), scene.expiries::toString);
        }
    }

    @Test
    void aHeapWithRoomWaitsTenMinutesHoweverMuchIsAllocated() {
        try (PlannerScene scene = new PlannerScene(1, 2.5)) {
            scene.plans.replan(3, SECOND / 5); // a whole shard's worth in half a minute
            scene.kill(Workload.DEFAULT_LEASE);
            scene.run(598);
            assertEquals(List.of(), scene.expiries);
            scene.run(4);
            assertEquals(1, scene.expiries.size());
            assertEquals(0, scene.plans.refusals());
        }
    }

    @Test
    void aFullHeapStillWaitsThirtySeconds() {
        try (PlannerScene scene = new PlannerScene(1, 1.04)) {
            scene.kill(Workload.DEFAULT_LEASE);
            scene.run(32);
            assertEquals(1, scene.expiries.size());
        }
    }

    @Test
    void aNearlyFullHeapThatNobodyAddsToGoesOnWaiting() {
        try (PlannerScene scene = new PlannerScene(1, 1.04, false)) {
            scene.kill(Workload.DEFAULT_LEASE);
            scene.run(120);
            assertEquals(List.of(), scene.expiries);
            scene.plans.replan(scene.plans.plans(), PlannerScene.PLAN_LIFE_NS);
            scene.run(5);
            assertEquals(1, scene.expiries.size());
            assertEquals(0, scene.plans.refusals());
        }
    }

    @Test
    void aShardThatRefusesLargeObjectsHasNoRoomThoughItDoesNotGrow() {
        try (PlannerScene scene = new PlannerScene(1, 1.25, false)) {
            scene.kill(Workload.DEFAULT_LEASE);
            scene.run(60);
            assertEquals(List.of(), scene.expiries);
            scene.plans.allocate((int) PlannerScene.SHARD_BYTES / 4);
            scene.run(3);
            assertEquals(1, scene.expiries.size());
        }
    }

    @Test
    void aKilledProgramIsNoProblemWhileThereIsRoomToWait() {
        try (PlannerScene scene = new PlannerScene(1, 4, false)) {
            int killed = scene.kill(Workload.DEFAULT_LEASE);
            for (int second = 0; second < 45; second++) {
                scene.run(1);
                assertEquals(List.of(), scene.status().problems());
            }
            String notices = scene.status().notices().toString();
            assertTrue(notices.contains("'driftwood evict " + killed + "'"), notices);
        }
    }

    /** The coordinator may be back before any shard has a leader to say how much it holds. */
    @Test
    void whatTheHeapHeldBeforeARestartIsNotCountedAsGrowth() {
        for (long seed = 1; seed <= 8; seed++) {
            try (PlannerScene scene = new PlannerScene(seed, 4, false)) {
                int killed = scene.kill(Workload.LONG_LEASE_MS);
                scene.cluster.machines().forEach(machine -> machine.crash(false));
                for (var machine : scene.cluster.machines()) {
                    machine.start();
                    machine.slowDown(1, 100);
                }
                scene.run(15);
                var program = scene.status().programs().stream()
                        .filter(each -> each.id() == killed)
                        .findAny()
                        .orElseThrow();
                assertTrue(program.heapGrowthBytes() < scene.status().bytes() / 10, program + " at seed " + seed);
            }
        }
    }

    @Test
    void aLeaseThatWasAskedForIsHonouredAndItsCostIsTold() {
        try (PlannerScene scene = new PlannerScene(1, 1.64)) {
            int insistent = scene.kill(Workload.LONG_LEASE_MS);
            int ordinary = scene.kill(Workload.DEFAULT_LEASE);
            scene.run(200);
            assertTrue(scene.plans.refusals() > 0);
            assertEquals(List.of(), scene.expiries, "to expire the other would free nothing");
            String problems = scene.status().problems().toString();
            assertTrue(
                    problems.matches(
                            ".*program " + insistent + " [^,]*, and meanwhile the heap has grown by [23]\\d\\d KiB."
                                    + " Its lease ends after 10 min, and no sooner.*"),
                    problems);
            assertFalse(problems.contains("add nodes"), problems);

            scene.operator.ask(AdminCommand.EVICT, "" + insistent);
            scene.run(3);
            assertTrue(scene.cluster.hasExpired(ordinary));
            int refusals = scene.plans.refusals();
            scene.run(10);
            assertEquals(refusals, scene.plans.refusals());
        }
    }
}
