package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.wire.ClusterStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * T3: a killed program that holds nothing must not get anybody's allocation refused. Plans live for two minutes, and
 * the lease is the default. All of that is ten times shorter unless {@code -DfullTimeScale=true} is given.
 */
@Timeout(value = 30, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DeadPlannerTest extends ClusterCase {
    private static final int SPEED_UP = Boolean.getBoolean("fullTimeScale") ? 1 : 10;
    private static final int PLAN_LIFE_SECONDS = 120 / SPEED_UP;
    private static final int PLANS = 400 * PLAN_LIFE_SECONDS;
    private static final int PLAN_BYTES = 1000;
    private static final int STEPS_A_SECOND = 10;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Ref> books = new ArrayList<>();
    private int[] plansInBook = {};

    @Test
    void oneDeathInAHeapOfLittleMoreThanTheLiveData() throws Exception {
        run(1.64, 1);
    }

    @Test
    @EnabledIfSystemProperty(named = "fullTimeScale", matches = "true")
    void aDeathEveryTwoMinutesInALargeHeap() throws Exception {
        run(4.2, 10);
    }

    /** @param room the fullest shard's limit, as a multiple of its live data */
    private void run(double room, int deaths) throws Exception {
        long memoryBytes = (long) (3 * room * PLAN_BYTES * PLANS * 2 / 3);
        // Or the fullest shard would take the others' memory, and have more room than it is meant to.
        var plan = plan(3).memory(memoryBytes).nodeOptions("--shard-cap=" + memoryBytes / 3);
        start(SPEED_UP == 1 ? plan : plan.nodeOptions("--lease=3s..60s"));
        cluster().awaitSettled(PATIENCE);
        Driftwood heap = closing(Driftwood.connect(
                Options.seeds(cluster().seeds()).connectTimeout(PATIENCE).deadline(PATIENCE)));
        load(heap, room);
        List<Process> victims = new ArrayList<>();
        for (int i = 0; i < deaths; i++) victims.add(startIdleProgram());
        cluster().await("list them", PATIENCE, status -> status.programs().size() == deaths + 1);

        long longestSilenceMs = 0;
        long beganNs = System.nanoTime();
        // Left alone, the first heap would be full soon after one life of a plan.
        for (int second = 0; second < Math.max(deaths, 2) * PLAN_LIFE_SECONDS; second++) {
            if (second % PLAN_LIFE_SECONDS == 0 && !victims.isEmpty())
                victims.removeLast().destroyForcibly();
            for (int step = 0; step < STEPS_A_SECOND; step++) {
                long dueNs = beganNs + TimeUnit.SECONDS.toNanos((long) second * STEPS_A_SECOND + step) / STEPS_A_SECOND;
                // After a stall it does not hurry, which would be another load than the one that is meant.
                beganNs += Math.max(0, System.nanoTime() - dueNs);
                LockSupport.parkNanos(dueNs - System.nanoTime());
                replan(heap);
            }
            ClusterStatus status = cluster().status();
            for (var program : status.programs()) longestSilenceMs = Math.max(longestSilenceMs, program.silentMs());
            if (SPEED_UP == 1) print(room, second, status);
        }
        assertTrue(longestSilenceMs > 30_000 / SPEED_UP, "it was kept while there was room: " + longestSilenceMs);
        if (deaths == 1) assertEquals(1, cluster().status().programs().size(), "and then expired");
    }

    /** Books on shard 1 hold plans on shards 2 and 3, so only cycles free them. Shard 2 has twice as many as shard 3. */
    private void load(Driftwood heap, double room) {
        Scope scope = closing(heap.scope());
        scope.allocate(Place.onShard(2), newPlan());
        ClusterStatus.Group shard = cluster()
                .await(
                        "count a plan",
                        PATIENCE,
                        status -> status.shards().get(1).objects() == 1)
                .shards()
                .get(1);
        int most = (int) (shard.limitBytes() / room / shard.bytes());
        plansInBook = new int[] {most, most / 2};
        for (int book = 0; book < 2; book++) {
            books.add(scope.allocate(Place.onShard(1), Draft.of(0, plansInBook[book], 0, 0)));
            for (int first = 0; first < plansInBook[book]; first += 200) {
                try (Scope step = heap.scope()) {
                    List<CompletableFuture<?>> calls = new ArrayList<>();
                    for (int order = first; order < Math.min(first + 200, plansInBook[book]); order++)
                        calls.add(replace(step, book, order));
                    calls.forEach(heap::await);
                }
            }
        }
    }

    /** Any refusal fails the test. */
    private void replan(Driftwood heap) {
        try (Scope step = heap.scope()) {
            List<CompletableFuture<?>> calls = new ArrayList<>();
            for (int book = 0; book < 2; book++) {
                double due = (double) plansInBook[book] / PLAN_LIFE_SECONDS / STEPS_A_SECOND + random.nextDouble();
                for (int i = 0; i < (int) due; i++) calls.add(replace(step, book, random.nextInt(plansInBook[book])));
            }
            calls.forEach(heap::await);
        }
    }

    private CompletableFuture<?> replace(Scope scope, int book, int order) {
        return scope.async()
                .allocate(Place.onShard(2 + book), newPlan())
                .thenCompose(plan -> scope.async().setRef(books.get(book), order, plan));
    }

    private static Draft newPlan() {
        return Draft.of().bytes(new byte[PLAN_BYTES]);
    }

    private static void print(double room, int second, ClusterStatus status) {
        ClusterStatus.Group fullest = status.shards().get(1);
        System.out.printf(
                "room %.2f, second %d: %.1f%% full, silent for %s s%n",
                room,
                second,
                100.0 * fullest.bytes() / fullest.limitBytes(),
                status.programs().stream()
                        .map(program -> program.silentMs() / 1000)
                        .filter(seconds -> seconds > 0)
                        .toList());
    }
}
