package io.driftwood.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.MissingShards;
import io.driftwood.admin.Top;
import io.driftwood.admin.TopReport;
import io.driftwood.admin.Types;
import io.driftwood.admin.Units;
import io.driftwood.admin.UsageReport;
import io.driftwood.client.Operator;
import io.driftwood.wire.activity.ShardSample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that ask every shard's leader what it is busy with, and what it holds. */
final class InspectCommands {
    private static final int EXIT_INCOMPLETE = 3;

    private InspectCommands() {}

    abstract static class OfShards implements Callable<Integer> {
        @Option(names = "--shard", split = ",", paramLabel = "N", description = "Only these shards. Default: all.")
        List<Integer> shards = new ArrayList<>();

        @Option(names = "--json", description = "Prints JSON.")
        private boolean json;

        @Mixin
        ClusterOptions.WithName cluster = new ClusterOptions.WithName();

        int print(Object report, String text, boolean hasAnswers, List<MissingShards> missing)
                throws JsonProcessingException {
            if (json) System.out.print(StatusCommand.json(report));
            else if (hasAnswers) System.out.print(text);
            missing.forEach(System.err::println);
            return missing.isEmpty() ? 0 : EXIT_INCOMPLETE;
        }
    }

    @Command(
            name = "top",
            description = "Shows the most contended objects and the busiest, from a sample of requests.",
            footer = "It exits with 3 if a shard had to be left out.")
    static final class Busiest extends OfShards {
        @Option(names = "--for", paramLabel = "TIME", description = "How long to sample. Default: 5s.")
        private Duration span = Duration.ofSeconds(5);

        @Option(names = "--limit", paramLabel = "N", description = "The rows of each list. Default: ${DEFAULT-VALUE}.")
        private int limit = 10;

        @Override
        public Integer call() throws InterruptedException, JsonProcessingException {
            if (span.toMillis() < 1 || span.toMillis() > ShardSample.MAX_SPAN_MS)
                throw new CommandException("--for must be from 1ms to " + Units.time(ShardSample.MAX_SPAN_MS));
            if (limit < 1 || limit > ShardSample.MAX_LISTED)
                throw new CommandException("--limit must be from 1 to " + ShardSample.MAX_LISTED);
            try (Operator operator = Operator.connect(cluster.options())) {
                TopReport report = new Top(operator, cluster, System.err::println).take(span, shards, limit);
                return print(report, report.text(limit), !report.shards().isEmpty(), report.missing());
            }
        }
    }

    @Command(
            name = "du",
            description = "Shows how many objects there are and what they take, by type and by shard.",
            footer = "It exits with 3 if a shard had to be left out.")
    static final class Usage extends OfShards {
        @Override
        public Integer call() throws InterruptedException, JsonProcessingException {
            try (Operator operator = Operator.connect(cluster.options())) {
                UsageReport report =
                        UsageReport.take(operator, () -> Types.names(cluster, System.err::println), shards);
                return print(report, report.text(), !report.shards().isEmpty(), report.missing());
            }
        }
    }
}
