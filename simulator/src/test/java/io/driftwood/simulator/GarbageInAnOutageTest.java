package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.gc.CollectorSettings;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.testing.KnownBug;
import io.driftwood.testing.Slow;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Refs;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Promise 11, while a program that has never held anything is silent. Cycles are paced by allocation, as under load. */
@Slow
class GarbageInAnOutageTest extends ThreeNodeCase {
    private static final int LIVE = 300;

    private final Driftwood heap = connectOnceAtRest();
    private final AsyncScope held = heap.scope().async();
    /** It is on shard 1 and its objects are on shard 2, so only a cycle frees those. */
    private final Ref book = await(held.allocate(Place.onShard(1), Draft.of(0, LIVE, 0, 0)));

    private final SimulatedOperator operator = new SimulatedOperator(cluster, net, new SeededRandom(2));
    private int partialCycles;

    GarbageInAnOutageTest() {
        super(tuning(), MS);
        connectOnceAtRest();
        cluster.onCycle(full -> partialCycles += full ? 0 : 1);
    }

    private static Tuning tuning() {
        Tuning usual = Tuning.PRODUCTION;
        CollectorSettings gc = usual.collector();
        var paced = new CollectorSettings(
                gc.sliceWork(),
                gc.resendNs(),
                500 * MS,
                20 * SECOND,
                gc.garbagePercent(),
                10,
                gc.maxRemoteSatb(),
                gc.filterSize(),
                gc.directShards(),
                gc.deepHops(),
                gc.progressNs());
        return new Tuning(
                usual.memoryLimitBytes(),
                usual.turnNs(),
                usual.diskNs(),
                usual.directory(),
                paced,
                usual.replication(),
                usual.storage(),
                usual.budgetBytes());
    }

    @Test
    void replacedObjectsStayWithinTheBoundIfCyclesAreAskedFor() {
        assertWithinBound(this::replace, true);
    }

    @Test
    void andIfTheyAreLeftToThePacer() {
        assertWithinBound(this::replace, false);
    }

    @Test
    @KnownBug("outage-passes-its-bound")
    void andIfTheyAreReplacedBeforeTheSilenceIsNoticed() {
        IntStream.range(0, LIVE).forEach(this::replace);
        cutOffTheIdleProgram();
        try (Scope scope = heap.scope()) {
            AsyncScope calls = scope.async();
            await(CompletableFuture.allOf(IntStream.range(0, 2 * LIVE)
                            .mapToObj(step -> calls.allocate(Place.onShard(2), Draft.of(0, 1, 0, 0))
                                    .thenCompose(made -> calls.setRef(book, step % LIVE, made)))
                            .toArray(CompletableFuture[]::new))
                    .thenApply(_ -> true));
        }
        for (int cycle = 0; cycle < 3; cycle++) collect();
        assertTrue(stored() < 2.5 * LIVE, stored() + " objects are stored for " + LIVE + " live ones");
    }

    @Test
    void soDoesAQueueThatClearsTheLinkOfWhatItRemoves() {
        assertWithinBound(place -> enqueue(place, true), true);
    }

    @Test
    @KnownBug("queue-kept-in-outage")
    void andOneThatDoesNot() {
        assertWithinBound(place -> enqueue(place, false), true);
    }

    private void assertWithinBound(IntConsumer renew, boolean asksForCycles) {
        IntStream.range(0, LIVE).forEach(renew);
        beginOutage();
        int most = 0;
        for (int step = 0; step < 3 * LIVE; step++) {
            renew.accept(step % LIVE);
            world.runFor(30 * MS);
            most = Math.max(most, stored());
            if (asksForCycles && step % (LIVE / 4) == 0) collect();
        }
        assertTrue(
                most < 2.5 * LIVE,
                most + " objects were stored for " + LIVE + " live ones, over " + partialCycles + " partial cycles");
    }

    @Test
    void garbageOfTheOutageGoesThoughANodeRestarts() {
        assertEquals(0, garbageLeftAfterRestartOf(false));
    }

    @Test
    void evenIfItIsTheCoordinator() {
        assertEquals(0, garbageLeftAfterRestartOf(true), "objects left after five partial cycles");
    }

    @Test
    void andThoughANodeJoins() {
        beginOutage();
        IntStream.range(0, LIVE).forEach(this::replace);
        cluster.addMachine();
        assertTrue(world.runUntil(() -> cluster.openShards().length == 4, 60 * SECOND));
        for (int place = 0; place < LIVE; place++) await(held.setRef(book, place, null));
        for (int cycle = 0; cycle < 5; cycle++) collect();
        assertEquals(0, stored(), "objects left after five partial cycles");
    }

    private int garbageLeftAfterRestartOf(boolean coordinator) {
        beginOutage();
        IntStream.range(0, LIVE).forEach(this::replace);
        Machine machine = cluster.machines().stream()
                .filter(each -> (each == cluster.leaderOf(Refs.DIRECTORY)) == coordinator)
                .findFirst()
                .orElseThrow();
        machine.stop(machine::start);
        world.runFor(5 * SECOND);
        for (int place = 0; place < LIVE; place++) await(held.setRef(book, place, null));
        for (int cycle = 0; cycle < 5; cycle++) collect();
        return stored();
    }

    private void beginOutage() {
        cutOffTheIdleProgram();
        collect();
    }

    private void cutOffTheIdleProgram() {
        SimulatedHost idle = net.host("program-2:7000");
        var _ = net.cut((from, to) -> from == idle || to == idle);
    }

    private void collect() {
        int before = partialCycles;
        // The cycle that opens an outage is not counted.
        for (int ask = 0; ask < 30 && partialCycles == before; ask++) {
            operator.ask(AdminCommand.COLLECT, "");
            world.runUntil(() -> partialCycles > before, SECOND);
        }
        assertTrue(partialCycles > before, cluster::describe);
    }

    private void replace(int place) {
        try (Scope scope = heap.scope()) {
            AsyncScope calls = scope.async();
            await(calls.setRef(book, place, await(calls.allocate(Place.onShard(2), Draft.of(0, 1, 0, 0)))));
        }
    }

    /** The book is a ring, whose oldest element makes way. Each element points to the next newer one. */
    private void enqueue(int place, boolean clearsLink) {
        try (Scope scope = heap.scope()) {
            AsyncScope calls = scope.async();
            Ref oldest = await(calls.getRef(book, place));
            Ref newest = await(calls.getRef(book, (place + LIVE - 1) % LIVE));
            replace(place);
            if (newest != null) await(calls.setRef(newest, 0, await(calls.getRef(book, place))));
            if (oldest != null && clearsLink) await(calls.setRef(oldest, 0, null));
        }
    }

    private int stored() {
        return requireNonNull(requireNonNull(cluster.leaderOf(2)).shard(2)).objects().length;
    }
}
