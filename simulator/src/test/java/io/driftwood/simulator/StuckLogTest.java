package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.storage.Disk;
import io.driftwood.wire.Refs;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Q1. A shard whose followers can't write keeps its leader, which answers polls, and can log nothing. */
class StuckLogTest {
    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(400 * US));
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    private final Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 6);
    private final Operator operator = connect();

    private Operator connect() {
        assertTrue(world.runUntil(cluster::isAtRest, 60 * SECOND));
        SimulatedProcess process = net.addHost("operator", Link.Role.OPERATOR).start(random.split());
        var embedded = Operator.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        return embedded.operator();
    }

    @AfterEach
    void close() {
        cluster.close();
        shadows.close();
        assertNull(world.violation());
    }

    @ParameterizedTest
    @ValueSource(strings = {"IDLE", "BARRIER_ON", "TRACE", "MARK", "SWEEP"})
    void cyclesGoOnWithoutItWheneverItSticks(String phase) {
        List<Machine> followers = followersOf(shardApartFromCoordinator());
        assertTrue(collectUntil(() -> requireNonNull(cluster.cycle()).phase().equals(phase)));
        followers.forEach(machine -> machine.disk().setHung(EnumSet.allOf(Disk.IoQueue.class)));
        assertTrue(collectUntil(() -> partialCycles() >= 5), cluster::describe);

        followers.forEach(machine -> machine.disk().setHung(Set.of()));
        long before = cluster.fullCycles();
        assertTrue(collectUntil(() -> cluster.fullCycles() > before), cluster::describe);
    }

    /** It does answer, but too late for any cycle. Were it let in again each time, no boundary would last. */
    @Test
    void aVerySlowLogStaysAbsentUntilItIsQuick() {
        List<Machine> followers = followersOf(shardApartFromCoordinator());
        followers.forEach(machine -> machine.disk().setLatencyNs(3500 * MS, 3501 * MS));
        assertTrue(collectUntil(() -> partialCycles() >= 1), cluster::describe);
        long boundary = requireNonNull(cluster.cycle()).boundary().id();
        assertFalse(
                collectUntil(() -> requireNonNull(cluster.cycle()).boundary().id() != boundary));

        followers.forEach(machine -> machine.disk().setLatencyNs(MS, 2 * MS));
        long before = cluster.fullCycles();
        assertTrue(collectUntil(() -> cluster.fullCycles() > before), cluster::describe);
    }

    /** Q3. Each of its answers would otherwise make everything old again. */
    @Test
    void aProgramThatReadsItBreaksNoBoundary() {
        int stuck = shardApartFromCoordinator();
        AsyncScope scope = scopeOfNewProgram();
        Ref old = await(scope.allocate(Place.onShard(stuck), Draft.of().longs(7)));
        followersOf(stuck).forEach(machine -> machine.disk().setHung(EnumSet.allOf(Disk.IoQueue.class)));
        assertTrue(collectUntil(() -> partialCycles() >= 1), cluster::describe);

        long boundary = requireNonNull(cluster.cycle()).boundary().id();
        for (int read = 0; read < 5; read++) {
            assertEquals(7, await(scope.getLong(old, 0)));
            long before = partialCycles();
            assertTrue(collectUntil(() -> partialCycles() >= before + 2), cluster::describe);
            assertEquals(boundary, requireNonNull(cluster.cycle()).boundary().id());
        }
    }

    /** Q3. It can't log the answer, so it asks for as long as it is stuck. */
    @Test
    void norDoesAMigrationFromItThatIsLeftHalfDone() {
        int stuck = shardApartFromCoordinator();
        List<Machine> followers = followersOf(stuck);
        int healthy = shardWhere(members -> !members.containsAll(followers));
        AsyncScope scope = scopeOfNewProgram();
        Ref object = await(scope.allocate(Place.onShard(stuck), Draft.of().longs(7)));
        long before = objectsOn(healthy);
        var _ = scope.migrate(object, Place.onShard(healthy));
        assertTrue(world.runUntil(() -> objectsOn(healthy) > before, SECOND));
        followers.forEach(machine -> machine.disk().setHung(EnumSet.allOf(Disk.IoQueue.class)));
        assertTrue(collectUntil(() -> partialCycles() >= 1), cluster::describe);

        long boundary = requireNonNull(cluster.cycle()).boundary().id();
        assertFalse(
                collectUntil(() -> requireNonNull(cluster.cycle()).boundary().id() != boundary));
    }

    private long objectsOn(int shard) {
        return shadows.objects()
                .longStream()
                .filter(ref -> Refs.shard(ref) == shard)
                .count();
    }

    private AsyncScope scopeOfNewProgram() {
        SimulatedProcess process = net.addHost("program", Link.Role.PROGRAM).start(random.split());
        var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        return await(embedded.connected()).scope().async();
    }

    @Test
    void aCycleWhoseShardsAllStickMakesWayForThoseThatAreBack() {
        List<Machine> first = followersOf(shardApartFromCoordinator());
        first.forEach(machine -> machine.disk().setHung(EnumSet.allOf(Disk.IoQueue.class)));
        assertTrue(collectUntil(() -> partialCycles() >= 1), cluster::describe);
        assertTrue(collectUntil(() -> requireNonNull(cluster.cycle()).phase().equals("BARRIER_ON")));

        followersOf(shardWhere(members -> members.contains(cluster.leaderOf(Refs.DIRECTORY))))
                .forEach(machine -> machine.disk().setHung(EnumSet.allOf(Disk.IoQueue.class)));
        world.runFor(4 * SECOND);
        first.forEach(machine -> machine.disk().setHung(Set.of()));
        long before = partialCycles();
        assertTrue(collectUntil(() -> partialCycles() >= before + 3), cluster::describe);
    }

    private int shardApartFromCoordinator() {
        return shardWhere(members -> !members.contains(cluster.leaderOf(Refs.DIRECTORY)));
    }

    private int shardWhere(Predicate<List<Machine>> members) {
        return IntStream.of(cluster.openShards())
                .filter(shard -> members.test(cluster.membersOf(shard)))
                .findFirst()
                .orElseThrow();
    }

    /** But never the coordinator, whose disk the cycles need. */
    private List<Machine> followersOf(int shard) {
        Machine coordinator = cluster.leaderOf(Refs.DIRECTORY);
        List<Machine> members = cluster.membersOf(shard);
        Machine spared = members.contains(coordinator) ? coordinator : cluster.leaderOf(shard);
        return members.stream().filter(one -> one != spared).toList();
    }

    private <T> T await(CompletableFuture<T> future) {
        assertTrue(world.runUntil(future::isDone, 10 * SECOND));
        return future.join();
    }

    private long partialCycles() {
        return requireNonNull(cluster.status()).partialCycles();
    }

    private boolean collectUntil(BooleanSupplier condition) {
        for (int tries = 0; tries < 100; tries++) {
            var _ = operator.collectAsync();
            if (world.runUntil(condition, 200 * MS)) return true;
        }
        return false;
    }
}
