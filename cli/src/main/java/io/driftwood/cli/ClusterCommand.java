package io.driftwood.cli;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.StatusText;
import io.driftwood.admin.Units;
import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.admin.local.LocalViewServer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = "Starts or stops a cluster on this machine.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {ClusterCommand.Up.class, ClusterCommand.Down.class})
final class ClusterCommand {
    abstract static class InDirectory implements Runnable {
        @Option(names = "--dir", paramLabel = "DIR", description = "For data and logs. Default: ${DEFAULT-VALUE}.")
        Path directory = Path.of(ClusterOptions.DEFAULT_DIRECTORY);
    }

    @Command(name = "up", description = "Starts the nodes, on any data that they left, and waits until they serve.")
    static final class Up extends InDirectory {
        @Option(names = "--nodes", paramLabel = "N", description = "Default: as before, or 3.")
        private @Nullable Integer nodes;

        @Option(
                names = "--port",
                paramLabel = "PORT",
                description = "The first port. Each node takes two. Default: as before, or 7400.")
        private @Nullable Integer port;

        @Option(
                names = "--memory",
                paramLabel = "SIZE",
                description = "Each node's limit. Default: a share of the machine's.")
        private @Nullable String memory;

        // As a node's --credentials (journal/jvm-and-transport.md). Off, because a local cluster listens only on
        // loopback. Turn it on to try a program with credentials, or on a machine that others use.
        @Option(names = "--tls", description = "Makes credentials, and requires them from now on.")
        private boolean tls;

        // Gains: views (journal/view-server.md). Off, because each view costs every shard a checkpoint. Turn it on to
        // try reports, changes or an undo.
        @Option(names = "--views", description = "Starts a view server too, from now on, at the next two ports.")
        private boolean views;

        @Option(names = "--delay", paramLabel = "MS", description = "Delays all traffic by so long, each way.")
        private double delayMs;

        @Parameters(paramLabel = "NODE_OPTION", description = "After `--`: options of `node`, for every node.")
        private List<String> nodeOptions = new ArrayList<>();

        @Override
        public void run() {
            long beganNs = System.nanoTime();
            var plan = new ClusterPlan(directory, nodes == null ? LocalCluster.earlierSize(directory) : nodes)
                    .basePort(port == null ? LocalCluster.earlierPort(directory) : port)
                    .tls(tls)
                    .delayMs(delayMs)
                    .detached();
            if (memory != null) plan.memory(NodeCommand.roomBytes("memory", memory));
            LocalCluster cluster = LocalCluster.start(plan.nodeOptions(nodeOptions.toArray(String[]::new)));
            System.out.print(StatusText.summary(cluster.status()));
            System.out.println("Started in " + Units.time((System.nanoTime() - beganNs) / 1_000_000) + ".");
            System.out.println("Seeds:        " + cluster.namedSeeds());
            var viewServer = new LocalViewServer(directory);
            if (views || viewServer.exists()) {
                viewServer.stop();
                System.out.println(
                        "Views:        " + viewServer.start(plan.basePort() + 2 * cluster.size(), "--gap=1s"));
            }
            if (cluster.programCredentials() != null)
                System.out.println("Credentials:  " + cluster.programCredentials());
            System.out.println("Metrics:      http://" + cluster.httpAddress(1) + "/metrics, and so on");
            System.out.println("Data, logs:   " + directory);
        }
    }

    @Command(name = "down", description = "Stops the nodes. Their data stays, for the next `up`.")
    static final class Down extends InDirectory {
        @Option(names = "--wipe", description = "Deletes their data too.")
        private boolean wipe;

        @Override
        public void run() {
            if (new LocalViewServer(directory).stop()) System.out.println("Stopped the view server.");
            int stopped = LocalCluster.stopAll(directory);
            System.out.println(
                    stopped == 0 ? "No node was running in " + directory + "." : "Stopped " + stopped + " nodes.");
            if (wipe) LocalCluster.wipe(directory);
        }
    }
}
