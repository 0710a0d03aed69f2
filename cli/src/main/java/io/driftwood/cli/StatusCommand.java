package io.driftwood.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.StatusText;
import io.driftwood.client.Operator;
import io.driftwood.wire.ClusterStatus;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows nodes, shards, the collector, and whatever is wrong.")
final class StatusCommand implements Callable<Integer> {
    private static final int EXIT_PROBLEMS = 3;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--json", description = "Prints everything, as JSON.")
    private boolean json;

    @Option(names = "--check", description = "Exits with 3 unless all is well and settled.")
    private boolean check;

    @Override
    public Integer call() throws JsonProcessingException {
        try (Operator operator = Operator.connect(cluster.options())) {
            ClusterStatus status = operator.status();
            System.out.print(json ? json(status) : StatusText.of(status));
            boolean well =
                    status.ready() && status.settled() && status.problems().isEmpty();
            return check && !well ? EXIT_PROBLEMS : 0;
        }
    }

    private static String json(ClusterStatus status) throws JsonProcessingException {
        return new ObjectMapper()
                        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                        .writerWithDefaultPrettyPrinter()
                        .writeValueAsString(status)
                + "\n";
    }
}
