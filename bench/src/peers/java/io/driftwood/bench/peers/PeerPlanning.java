package io.driftwood.bench.peers;

import io.driftwood.bench.CoreSet;
import io.driftwood.bench.PlanningOptions;
import io.driftwood.bench.PlanningOptions.PlanningJob;
import io.driftwood.bench.PlanningRun;
import io.driftwood.bench.planning.PlanningLoad;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine;

/** One run of the planning service on a peer, in a process of its own. */
final class PeerPlanning {
    static final List<PlanningJob> JOBS = List.of(PlanningJob.INDEXED, PlanningJob.CHOOSING);

    private PeerPlanning() {}

    /** The arguments are the peer, and then those of `planning`. */
    public static void main(String[] args) throws IOException, InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> PeerLoad.fail(thrown));
        Peer peer = Peer.valueOf(args[0]);
        PlanningOptions options =
                CommandLine.populateCommand(new PlanningOptions(), Arrays.copyOfRange(args, 1, args.length));
        PeerServers servers = new PeerServers(CoreSet.parse(options.nodeCores), options.directory);
        RedisStore.start(servers, peer.program().orElseThrow(), peer.syncs(), 1);
        PlanningRun run = new PlanningRun(options);
        PlanningLoad load = run.warmUp(new ValkeyPlanning(PeerServers.FIRST_PORT, run.data, servers::cpuSeconds));
        for (PlanningJob job : options.jobs) {
            if (JOBS.contains(job)) run.closedLoops(load, job);
        }
        // The replica has acknowledged every write, and can have got them only from the primary. So it vouches for
        // both.
        System.exit(run.finish(new ValkeyLayout(new RedisConnection(PeerServers.FIRST_PORT + 1))));
    }
}
