package io.driftwood.bench.peers;

import io.driftwood.admin.CommandException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Machines drift, so the systems take turns, on the same cores. */
@Command(
        name = "driftwood compare",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = "Finds the highest rate of replans on Driftwood and on its peers. See bench/README.md.")
public final class CompareCommand implements Callable<Integer> {
    static final String DRIFTWOOD = "driftwood";

    @Option(
            names = "--peers",
            paramLabel = "PEER",
            split = ",",
            defaultValue = "valkey",
            description = "Any of ${COMPLETION-CANDIDATES}. Default: valkey, the fastest.")
    private List<Peer> peers = List.of();

    @Option(names = "--peers-only", description = "Leaves out Driftwood.")
    private boolean peersOnly;

    @Option(names = "--planning", description = "Compares `planning` in place of `bench --plain`.")
    private boolean planning;

    @Option(names = "--runs", paramLabel = "N", description = "Of each system. Default: ${DEFAULT-VALUE}.")
    private int runs = 3;

    @Option(names = "--node-cores", paramLabel = "LIST", description = "Cores for the four servers, such as 0-7.")
    private String nodeCores = "";

    @Option(names = "--planner-cores", paramLabel = "LIST", description = "Cores for their load, such as 8-15.")
    private String plannerCores = "";

    @Option(names = "--orders-per-node", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int ordersPerNode = 250_000;

    @Option(
            names = "--zipf",
            paramLabel = "S",
            description = "How uneven the orders' traffic is. Default: ${DEFAULT-VALUE}.")
    private double zipf = 0.99;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Where to keep each run's figures and logs. Default: ${DEFAULT-VALUE}.")
    private Path directory = Path.of(".driftwood", "compare");

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Shows this help.")
    boolean help;

    @Parameters(paramLabel = "OPTION", description = "After --: more options for `bench --plain` or for `planning`.")
    private List<String> benchOptions = new ArrayList<>();

    @Spec
    private @Nullable CommandSpec spec;

    private final PrintWriter out = new PrintWriter(System.out, true, Charset.defaultCharset());
    private final Map<String, List<Throughput>> results = new LinkedHashMap<>();

    public static void main(String[] args) {
        execute(new CompareCommand(), args);
    }

    static void execute(Object command, String[] args) {
        Runtime.getRuntime()
                .addShutdownHook(
                        new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroy)));
        System.exit(new CommandLine(command)
                .setExecutionExceptionHandler((thrown, line, _) -> {
                    if (!(thrown instanceof CommandException)) throw thrown;
                    line.getErr().println(line.getCommandName() + ": " + thrown.getMessage());
                    return 1;
                })
                .execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (runs < 1 || ordersPerNode < 1) throw new CommandException("--runs and --orders-per-node must be positive");
        if (zipf < 0) throw new CommandException("--zipf can't be negative");
        peers.stream()
                .flatMap(peer -> peer.program().stream())
                .distinct()
                .map(RedisStore::version)
                .forEach(out::println);
        if (planning) comparePlanning();
        else compareReplans();
        return 0;
    }

    private void comparePlanning() throws IOException, InterruptedException {
        var given = Objects.requireNonNull(spec).commandLine().getParseResult();
        if (given.hasMatchedOption("--zipf") || given.hasMatchedOption("--orders-per-node"))
            throw new CommandException("with --planning, give --zipf and --orders after --");
        var comparison = new PlanningComparison(out, peers, nodeCores, plannerCores, benchOptions);
        for (int run = 1; run <= runs; run++) {
            if (!peersOnly) comparison.runDriftwood(begin(DRIFTWOOD, run));
            for (Peer peer : peers) comparison.runPeer(peer, begin(peer.toString(), run));
        }
        comparison.summarize();
    }

    private void compareReplans() throws IOException, InterruptedException {
        for (int run = 1; run <= runs; run++) {
            if (!peersOnly) note(DRIFTWOOD, run, runDriftwood(begin(DRIFTWOOD, run)));
            for (Peer peer : peers) note(peer.toString(), run, runPeer(peer, begin(peer.toString(), run)));
        }
        summarize();
    }

    private Path begin(String system, int run) throws IOException {
        Path in = Files.createDirectories(directory.resolve(system + "-" + run)).toAbsolutePath();
        out.printf("Run %d of %s, in %s.%n", run, system, in);
        return in;
    }

    private void note(String system, int run, Throughput result) {
        out.printf("%-13s %d: %s%n", system, run, result.line());
        results.computeIfAbsent(system, _ -> new ArrayList<>()).add(result);
    }

    private Throughput runDriftwood(Path in) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(System.getProperty("driftwood.launcher"), "bench", "--plain"));
        command.addAll(List.of("--node-cores", nodeCores, "--planner-cores", plannerCores));
        command.addAll(List.of("--orders-per-node", Integer.toString(ordersPerNode), "--dir", in.toString()));
        command.addAll(List.of("--zipf", Double.toString(zipf)));
        command.addAll(benchOptions);
        Path log = in.resolve("bench.log");
        awaitSuccess(
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(log.toFile())
                        .start(),
                log);
        return Throughput.fromJson(Files.readString(in.resolve("bench.json")));
    }

    /** Returns its best level: the highest rate that qualifies, if any does. */
    private Throughput runPeer(Peer peer, Path in) throws IOException, InterruptedException {
        String orders = Integer.toString(ordersPerNode * PeerServers.COUNT);
        List<String> arguments = List.of(peer.name(), orders, Double.toString(zipf), nodeCores, in.toString());
        Path log = in.resolve("load.log");
        Process load = PeerServers.pinned(plannerCores, PeerServers.java(PeerLoad.JVM, PeerLoad.class, arguments))
                .redirectError(log.toFile())
                .start();
        List<Throughput> levels = new ArrayList<>();
        try (BufferedReader lines = load.inputReader();
                PrintWriter saved = new PrintWriter(Files.newBufferedWriter(in.resolve("levels.jsonl")))) {
            for (String json = lines.readLine(); json != null; json = lines.readLine()) {
                saved.println(json);
                levels.add(Throughput.fromJson(json));
                out.println(" ".repeat(17) + levels.getLast().line());
            }
        }
        awaitSuccess(load, log);
        return levels.stream()
                .max(Comparator.comparing(Throughput::qualifies).thenComparingDouble(Throughput::replansPerS))
                .orElseThrow();
    }

    static void awaitSuccess(Process process, Path log) throws InterruptedException {
        if (process.waitFor() != 0) throw new CommandException("the run has failed: see " + log);
    }

    private void summarize() {
        out.printf("%nMedians, in which a run that does not qualify counts as 0:%n");
        results.forEach((system, all) -> {
            double rate = median(all, Throughput::replansPerS);
            out.printf("%-13s  replans_per_s=%.0f  won_per_s=%.0f", system, rate, median(all, Throughput::wonPerS));
            List<Throughput> ours = results.get(DRIFTWOOD);
            if (ours != null && ours != all && rate > 0)
                out.printf(
                        "  Driftwood does %.2f times as many, and wins %.2f times as many",
                        median(ours, Throughput::replansPerS) / rate,
                        median(ours, Throughput::wonPerS) / median(all, Throughput::wonPerS));
            out.println();
        });
    }

    private static double median(List<Throughput> runs, ToDoubleFunction<Throughput> figure) {
        return median(runs.stream()
                .map(run -> run.qualifies() ? figure.applyAsDouble(run) : 0)
                .toList());
    }

    static double median(List<Double> all) {
        List<Double> sorted = all.stream().sorted().toList();
        return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
    }
}
