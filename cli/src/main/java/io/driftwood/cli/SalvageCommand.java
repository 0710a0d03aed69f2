package io.driftwood.cli;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.Foundings;
import io.driftwood.admin.SalvagedNodes;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Operator;
import io.driftwood.node.NodeSettings;
import io.driftwood.salvage.Assessment;
import io.driftwood.salvage.OperatorsWord;
import io.driftwood.salvage.Salvage;
import io.driftwood.salvage.SalvageException;
import io.driftwood.transport.SeedList;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "salvage",
        description = "Makes a new cluster of the nodes that are left, when confirmed writes may have been lost.")
final class SalvageCommand implements Callable<Integer> {
    /** A node that has not answered in this time is taken for silent, which only means that the operator is asked about it. */
    private static final Duration ANSWER = Duration.ofSeconds(4);

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--cluster", paramLabel = "NAME", description = "The new cluster's name, which none has had.")
    private @Nullable String name;

    @Option(
            names = "--without",
            paramLabel = "NODE",
            split = ",",
            description = "The ids or addresses of the nodes that take no part.")
    private Set<String> without = new HashSet<>();

    @Option(
            names = "--stopped",
            paramLabel = "NODE",
            split = ",",
            description = "Your word that these of them have stopped, and are not merely cut off.")
    private Set<String> stopped = new HashSet<>();

    @Option(
            names = "--add",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "Empty nodes, set up for the old cluster, that take part though it does not list them.")
    private List<String> added = new ArrayList<>();

    @Option(names = "--force", description = "Does it. Without this, it only says what would be lost.")
    private boolean force;

    @Option(
            names = "--accept-loss",
            paramLabel = "SHARD",
            split = ",",
            description = "The shards that may LOSE CONFIRMED WRITES, and 0 for the directory.")
    private Set<Integer> accepted = new HashSet<>();

    @Option(
            names = "--cancel",
            description = "Calls off a salvage that was interrupted, unless its plan binds already.")
    private boolean cancel;

    @Option(
            names = "--wait",
            paramLabel = "TIME",
            description = "The longest to wait for the nodes to freeze and switch. Default: 10m.")
    private Duration patience = Duration.ofMinutes(10);

    @Override
    public Integer call() throws InterruptedException {
        if (cancel == (name != null)) throw new CommandException("give either --cluster NEW-NAME or --cancel");
        if (name != null) NodeSettings.checkClusterName(name);
        SeedList given = cluster.seeds();
        List<String> seeds =
                Stream.concat(given.addresses().stream(), added.stream()).toList();
        try (Operator operator = Operator.connect(cluster.options().deadline(ANSWER))) {
            var nodes = new SalvagedNodes(operator, given, patience);
            var salvage = new Salvage(
                    nodes, seeds, new OperatorsWord(without, stopped), new SecureRandom(), System.out::println);
            if (name == null)
                System.out.println("No salvage is under way. Nodes that were thawed: " + salvage.cancel() + ".");
            else if (force) run(salvage, name, nodes);
            else preview(salvage, name);
        } catch (SalvageException e) {
            throw new CommandException(String.valueOf(e.getMessage()));
        }
        return 0;
    }

    private static void preview(Salvage salvage, String newName) {
        Assessment assessment = salvage.preview(newName);
        if (assessment == null) {
            System.out.println(
                    "This salvage has been decided already. Add --force to finish it, and to see what was lost.");
            return;
        }
        assessment.describe().forEach(System.out::println);
        System.out.println("Every program would have to be restarted.");
        assessment.questions().forEach(System.out::println);
        String losses =
                assessment.losses().keySet().stream().map(String::valueOf).collect(Collectors.joining(","));
        System.out.println("Nothing has been done yet. To do it, add: --force"
                + (losses.isEmpty() ? "" : " --accept-loss " + losses));
    }

    private void run(Salvage salvage, String newName, SalvagedNodes nodes) throws InterruptedException {
        Salvage.Result successor = salvage.run(newName, accepted);
        Path local = cluster.localNamed(nodes.formerName());
        if (local != null) LocalCluster.noteSalvage(local, successor.name());
        var seeds = new SeedList(Long.toString(successor.cluster()), successor.nodes());
        Foundings.await(ClusterOptions.options(seeds, cluster.credentials()), System.out);
        System.out.println("The cluster is now '" + successor.name()
                + "'. Give that name in each node's settings, and restart every program with it.");
    }
}
