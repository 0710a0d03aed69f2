package io.driftwood.simulator.founding;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.client.Options;
import io.driftwood.client.RefusedException;
import io.driftwood.client.ViewCall;
import io.driftwood.platform.Link;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.views.ViewQuestion;
import java.time.Duration;

/** V8. Programs that ask for views during the storm, so that some ask while another's is being copied. The server fails now and then. */
final class ViewAskers {
    private static final int PROGRAMS = 2;
    private static final int FAULT_PERCENT = 5;
    private static final Duration PATIENCE = Duration.ofSeconds(50);

    private final World world;
    private final SeededRandom random;
    private final BackupTaker backups;
    private final SimulatedViewServer server;
    private boolean isOver;

    ViewAskers(World world, SeededRandom random, String cluster, BackupTaker backups) {
        this.world = world;
        this.random = random;
        this.backups = backups;
        // A network of their own, since the checks take every frame of the run's for the cluster's.
        var net = new SimulatedNetwork(world, random.split(), BackupComparison.UNRELIABLE);
        server = new SimulatedViewServer(world, net.addHost("views", Link.Role.NODE), random.split(), cluster, backups);
        for (int i = 0; i < PROGRAMS; i++) askSoon(net.addHost("asker" + i, Link.Role.PROGRAM));
    }

    private void askSoon(SimulatedHost host) {
        world.after(random.spread(10 * MS, 500 * MS), () -> {
            if (isOver) return;
            if (backups.isClusterOpen()) ask(host);
            else askSoon(host);
        });
    }

    private void ask(SimulatedHost host) {
        SimulatedProcess process = host.start(random.split());
        var committed = backups.committed();
        Options options = Options.seeds(server.address()).deadline(PATIENCE);
        var call = new ViewCall(options, ViewQuestion.Kind.TAKE, 0, PATIENCE, process, process, process::wake);
        process.begin(call, () -> {});
        if (random.chance(FAULT_PERCENT)) world.after(random.spread(MS, 300 * MS), server::fail);
        var _ = call.answer().whenComplete((_, failure) -> {
            if (failure == null) {
                world.count("view: given");
                backups.checkHas(
                        server.at(call.instant()), committed, "a view lacks a write from before it was asked for");
            } else if (!(failure instanceof RefusedException)) world.fail("a view throws", failure.toString());
            world.after(0, () -> process.kill(false));
            askSoon(host);
        });
    }

    void end() {
        isOver = true;
        server.close();
    }
}
