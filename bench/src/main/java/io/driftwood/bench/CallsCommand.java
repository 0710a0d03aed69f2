package io.driftwood.bench;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.bench.calls.CallTimer;
import io.driftwood.client.Driftwood;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** It is for finding the call that costs far more than it should. The requests for each call are the same on any machine. */
@Command(
        name = "calls",
        sortOptions = false,
        showDefaultValues = true,
        description = "Times each public call on a new cluster, and counts its requests.")
public final class CallsCommand implements Callable<Integer> {
    private final JobOptions options = new JobOptions();

    @Option(names = "--only", paramLabel = "REGEX", description = "The calls whose names contain this.")
    private Pattern only = Pattern.compile(".*");

    @Option(names = "--sizes", paramLabel = "N", split = ",", description = "Objects, or entries in a collection.")
    private List<Integer> sizes = List.of(10_000, 100_000);

    @Option(names = "--callers", paramLabel = "N", split = ",", description = "How many call at once.")
    private List<Integer> callers = List.of(256, 1);

    @Option(names = "--millis", paramLabel = "MS", description = "For each line, after half as long of warming up.")
    private int millis = 1000;

    @Option(names = "--client-loops", paramLabel = "N", description = "The most that the one connection may use.")
    private int clientLoops = 1;

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes to start.")
    private int nodes = options.nodes;

    @Option(names = "--node-cores", paramLabel = "LIST", description = "Cores for the nodes, such as 0-7.")
    private String nodeCores = options.nodeCores;

    @Option(names = "--delay", paramLabel = "MS", description = "Delays all traffic by so long, each way.")
    private double delayMs;

    @Option(names = "--dir", paramLabel = "DIR", description = "Where to keep data and logs meanwhile.")
    private Path directory = options.directory;

    @Override
    public Integer call() {
        if (millis < 1 || Stream.concat(sizes.stream(), callers.stream()).anyMatch(number -> number < 1))
            throw new CommandException("--sizes, --callers and --millis must be positive");
        if (CallTimer.names().noneMatch(only.asPredicate()))
            throw new CommandException("no call matches '" + only + "'. They are: "
                    + String.join("; ", CallTimer.names().toList()));
        options.nodes = nodes;
        options.nodeCores = nodeCores;
        options.delayMs = delayMs;
        Path own = directory.resolve("calls-" + ProcessHandle.current().pid());
        try (LocalCluster cluster = LocalCluster.start(options.clusterPlan(own));
                Driftwood heap = Driftwood.connect(cluster.options().loops(clientLoops))) {
            CallTimer timer = new CallTimer(
                    heap, Duration.ofMillis(millis), new PrintWriter(System.out, true, Charset.defaultCharset()));
            timer.printHeading();
            for (int size : sizes) timer.run(only.asPredicate(), size, callers);
        }
        LocalCluster.wipe(own);
        return 0;
    }
}
