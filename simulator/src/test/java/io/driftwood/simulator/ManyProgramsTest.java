package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.MessageType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Promise 5: the coordinator's node serves shards too, so it asks only a few programs for their roots in a turn. */
class ManyProgramsTest {
    private static final int PROGRAMS = 150;

    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
    private int asked;
    private int askedAtOnce;
    private int mostAskedAtOnce;
    private long askedAtNs;

    @Test
    void programsAreAskedAFewAtATimeTheFirstTimeAndAgain() {
        world.allowEvents(Long.MAX_VALUE);
        try (ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
                Cluster cluster = new Cluster(world, net, random.split(), Tuning.PRODUCTION, shadows, 3)) {
            assertTrue(world.runUntil(() -> cluster.openShards().length == 3 && cluster.isAtRest(), 60 * SECOND));
            List<SimulatedProcess> programs = new ArrayList<>();
            for (int i = 0; i < PROGRAMS; i++) programs.add(connect(cluster, "program" + i));
            net.tapSends(frame -> {
                if (frame.type() == MessageType.ROOTS) count();
            });

            assertTrue(world.runUntil(() -> asked > 0, 60 * SECOND));
            programs.forEach(SimulatedProcess::pause);
            assertTrue(world.runUntil(() -> asked > 2 * PROGRAMS, SECOND));
            programs.forEach(SimulatedProcess::resume);
            long cycles = cluster.fullCycles();
            assertTrue(world.runUntil(() -> cluster.fullCycles() > cycles, 60 * SECOND));
            assertNull(world.violation());
            assertTrue(mostAskedAtOnce <= PROGRAMS / 2, mostAskedAtOnce + " were asked at once");
        }
    }

    private void count() {
        asked++;
        askedAtOnce = world.nowNs() == askedAtNs ? askedAtOnce + 1 : 1;
        askedAtNs = world.nowNs();
        mostAskedAtOnce = Math.max(mostAskedAtOnce, askedAtOnce);
    }

    private SimulatedProcess connect(Cluster cluster, String name) {
        SimulatedProcess process = net.addHost(name, Link.Role.PROGRAM).start(random.split());
        var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        assertTrue(world.runUntil(embedded.connected()::isDone, 20 * SECOND));
        return process;
    }
}
