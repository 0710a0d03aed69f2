package io.driftwood.cli;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.StatusText;
import io.driftwood.client.Founding;
import io.driftwood.client.Operator;
import io.driftwood.node.NodeSettings;
import io.driftwood.transport.SeedList;
import io.driftwood.wire.ClusterStatus;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = "Founds a new, empty cluster on its seeds. Run it once, and never after a restart.")
final class InitCommand implements Callable<Integer> {
    /** Long enough for the nodes of a cluster that does exist to call seeds that have just started on empty disks. */
    private static final Duration LISTENING = Duration.ofSeconds(2);

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--cluster", required = true, paramLabel = "NAME", description = "As the nodes are set up.")
    private String name = "";

    @Option(names = "--wait", paramLabel = "TIME", description = "For the seeds to start. Default: 60s.")
    private Duration patience = Duration.ofSeconds(60);

    @Override
    public Integer call() throws InterruptedException {
        NodeSettings.checkClusterName(name);
        SeedList seeds = cluster.seedsOf(name);
        String seed = seeds.addresses().getFirst();
        long id;
        try (Operator operator = Operator.connect(ClusterOptions.options(seeds, cluster.credentials()))) {
            var founding = new Founding(operator, name, patience.plus(LISTENING), () -> {});
            if (!founding.exists(seed)) Thread.sleep(LISTENING);
            if (!founding.found(seed))
                throw new CommandException("the cluster '" + name + "' exists already, so none was founded");
            id = operator.nodeStatus(seed).cluster();
        }
        var founded = new SeedList(Long.toString(id), seeds.addresses());
        try (Operator operator = Operator.connect(ClusterOptions.options(founded, cluster.credentials()))) {
            ClusterStatus status = OperatorCommands.await(operator, patience, ClusterStatus::ready);
            System.out.println("Founded the cluster '" + name + "'.");
            System.out.print(StatusCommand.howToConnect(operator.cluster(), status));
            System.out.print(StatusText.summary(status));
        }
        return 0;
    }
}
