package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.SimulatedOperator;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A coordinator hears nobody while it puts a forced map in its log. That time is not the nodes' silence. */
class SlowAdoptionTest {
    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    private final Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 3);

    @AfterEach
    void close() {
        cluster.close();
        shadows.close();
        assertNull(world.violation());
    }

    @Test
    void noNodeCountsAsMissingBeforeItHasHadTimeToReport() {
        assertTrue(world.runUntil(() -> cluster.openShards().length == 3, 10 * SECOND));
        world.runFor(5 * SECOND);
        for (Machine machine : cluster.machines()) machine.crash(true);
        List<Machine> rest = cluster.machines().subList(0, 2);
        rest.forEach(Machine::start);
        world.runFor(5 * SECOND);
        for (Machine machine : rest) machine.disk().setLatencyNs(600 * MS, 601 * MS);
        new SimulatedOperator(cluster, net, random.split()).ask(rest.getFirst(), AdminCommand.RECOVER, "0 force");

        assertTrue(world.runUntil(() -> cluster.status() != null, 60 * SECOND));
        for (ClusterStatus.Node node : requireNonNull(cluster.status()).nodes())
            assertTrue(node.silentMs() < 100, "node " + node.id() + " is silent for " + node.silentMs() + " ms");
    }
}
