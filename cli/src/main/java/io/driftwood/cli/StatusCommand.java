package io.driftwood.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.SpreadAdvice;
import io.driftwood.admin.StatusText;
import io.driftwood.admin.ViewsText;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.HeapViews;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.transport.SeedList;
import io.driftwood.wire.ClusterStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows nodes, shards, the collector, and whatever is wrong.")
final class StatusCommand implements Callable<Integer> {
    private static final int EXIT_PROBLEMS = 3;
    private static final Duration PROBE = Duration.ofSeconds(3);

    @Mixin
    private ClusterOptions.WithName cluster = new ClusterOptions.WithName();

    @Mixin
    private ViewsCommand.ServerOption viewServer = new ViewsCommand.ServerOption();

    @Option(names = "--json", description = "Prints everything, as JSON.")
    private boolean json;

    @Option(names = "--check", description = "Exits with 3 unless all is well and settled.")
    private boolean check;

    @Override
    public Integer call() throws JsonProcessingException {
        try (Operator operator = Operator.connect(cluster.options())) {
            ClusterStatus status = operator.status();
            status = status.withNotices(SpreadAdvice.of(status, cluster.options()));
            if (json) System.out.print(json(status));
            else System.out.print(howToConnect(operator.cluster(), status) + "\n" + StatusText.of(status));
            if (!json) showViews(operator.cluster());
            warnIfOutOfReach(operator.cluster(), status);
            boolean well =
                    status.ready() && status.settled() && status.problems().isEmpty();
            return check && !well ? EXIT_PROBLEMS : 0;
        }
    }

    /** The cluster does not depend on them, so they count for nothing in the exit code. */
    private void showViews(String name) {
        Options server = cluster.viewServerOf(name, viewServer.address);
        if (server == null) return;
        try {
            System.out.print(
                    "\n" + ViewsText.of(HeapViews.at(server.deadline(PROBE)).statusForOperator()));
        } catch (DriftwoodException e) {
            System.out.println("\nNo views: " + e.getMessage() + ".");
        }
    }

    /** The directory's members make good seeds, since they are three to five, and are kept on different hosts. */
    static String howToConnect(String name, ClusterStatus status) {
        List<String> seeds = status.nodes().stream()
                .filter(node -> IntStream.of(status.directory().nodes()).anyMatch(id -> id == node.id()))
                .map(ClusterStatus.Node::address)
                .toList();
        if (name.isEmpty() || seeds.isEmpty()) return "";
        return "Seeds for programs and commands: " + new SeedList(name, seeds) + "\n";
    }

    /** Through a published port or a tunnel a seed may answer, while programs on this machine could reach no node. */
    private void warnIfOutOfReach(String name, ClusterStatus status) {
        List<String> seeds = cluster.seeds().addresses();
        if (name.isEmpty() || status.nodes().stream().anyMatch(node -> seeds.contains(node.address()))) return;
        for (ClusterStatus.Node node : status.nodes()) {
            if (node.id() != status.coordinator()) continue;
            try (Operator probe = Operator.connect(cluster.options().deadline(PROBE))) {
                if (probe.nodeStatus(node.address()).cluster() == status.cluster()) return;
            } catch (DriftwoodException unreached) {
                // The warning says so.
            }
            System.err.println("This machine has not reached the coordinator at " + node.address()
                    + ", which it advertises. A program must be able to reach every node at its advertised address.");
        }
    }

    static String json(Object status) throws JsonProcessingException {
        return new ObjectMapper()
                        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                        .writerWithDefaultPrettyPrinter()
                        .writeValueAsString(status)
                + "\n";
    }
}
