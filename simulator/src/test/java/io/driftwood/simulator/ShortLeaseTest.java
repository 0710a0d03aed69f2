package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.LeaseRange;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** T3: a program renews as often as the cluster's lease needs, though it has joined with a longer one. */
class ShortLeaseTest {
    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(MS));
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    private final Cluster cluster =
            new Cluster(world, net, random.split(), withShortLease(Tuning.PRODUCTION), shadows, 3);

    private static Tuning withShortLease(Tuning like) {
        DirectorySettings usual = like.directory();
        var directory = new DirectorySettings(
                usual.shardsPerNode(),
                usual.shardCapBytes(),
                usual.heartbeatNs(),
                usual.graceNs(),
                LeaseRange.exactly(300),
                usual.programsPerToken(),
                usual.tableBytes());
        return new Tuning(
                like.memoryLimitBytes(),
                like.turnNs(),
                like.diskNs(),
                directory,
                like.collector(),
                like.replication(),
                like.storage(),
                like.budgetBytes());
    }

    @AfterEach
    void close() {
        cluster.close();
        shadows.close();
    }

    @Test
    void programsThatHaveJustJoinedDoNotExpire() {
        assertTrue(world.runUntil(cluster::isAtRest, 60 * SECOND));
        for (int programs = 1; programs <= 6; programs++) {
            SimulatedProcess process =
                    net.addHost("program-" + programs, Link.Role.PROGRAM).start(random.split());
            var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
            process.begin(embedded.actor(), () -> {});
            world.runFor(2030 * MS);
            assertEquals(programs, cluster.livePrograms().length);
        }
    }
}
