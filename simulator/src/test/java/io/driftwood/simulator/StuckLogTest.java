package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Operator;
import io.driftwood.client.Options;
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
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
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
        List<Machine> followers = followersOfSomeShard();
        assertTrue(collectUntil(() -> requireNonNull(cluster.cycle()).phase().equals(phase)));
        followers.forEach(machine -> machine.disk().setHung(EnumSet.allOf(Disk.IoQueue.class)));
        assertTrue(collectUntil(() -> partialCycles() >= 5), cluster::describe);

        followers.forEach(machine -> machine.disk().setHung(Set.of()));
        long before = cluster.fullCycles();
        assertTrue(collectUntil(() -> cluster.fullCycles() > before), cluster::describe);
    }

    private List<Machine> followersOfSomeShard() {
        Machine coordinator = cluster.leaderOf(Refs.DIRECTORY);
        for (int shard : cluster.openShards()) {
            List<Machine> members = cluster.membersOf(shard);
            if (members.contains(coordinator)) continue;
            return members.stream()
                    .filter(one -> one != cluster.leaderOf(shard))
                    .toList();
        }
        throw new AssertionError(cluster.describe());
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
