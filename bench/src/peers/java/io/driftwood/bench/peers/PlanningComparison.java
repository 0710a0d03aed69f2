package io.driftwood.bench.peers;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.driftwood.admin.CommandException;
import io.driftwood.bench.PlanningOptions;
import io.driftwood.bench.PlanningOptions.PlanningJob;
import io.driftwood.bench.PlanningRun;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;

/** Runs the planning service on one system at a time, and keeps each run's best rate for each job. */
final class PlanningComparison {
    private static final String CALLERS = "64,256,1024";

    private final PrintWriter out;
    private final String plannerCores;
    private final List<String> words;
    private final Map<PlanningJob, Map<String, List<Double>>> rates = new LinkedHashMap<>();

    /** @param given options of `planning`, which every system gets */
    PlanningComparison(PrintWriter out, List<Peer> peers, String nodeCores, String plannerCores, List<String> given) {
        this.out = out;
        this.plannerCores = plannerCores;
        words = new ArrayList<>(List.of("--node-cores", nodeCores, "--planner-cores", plannerCores));
        words.addAll(given);
        if (given.stream().noneMatch(word -> word.startsWith("--callers"))) words.add("--callers=" + CALLERS);
        PlanningOptions options = new PlanningOptions();
        try {
            new CommandLine(options).parseArgs(wordsIn(Path.of("")).toArray(String[]::new));
        } catch (CommandLine.ParameterException e) {
            throw new CommandException(String.valueOf(e.getMessage()));
        }
        options.check();
        if (options.delayMs > 0) throw new CommandException("the peers' traffic can't be delayed");
        if (peers.stream().anyMatch(peer -> peer.program().isEmpty()))
            throw new CommandException("only Valkey and Redis have the planning service");
    }

    private List<String> wordsIn(Path directory) {
        List<String> all = new ArrayList<>(words);
        all.addAll(List.of("--dir", directory.toString()));
        return all;
    }

    void runDriftwood(Path in) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(System.getProperty("driftwood.launcher"), "planning"));
        command.addAll(wordsIn(in));
        run(CompareCommand.DRIFTWOOD, new ProcessBuilder(command), in);
    }

    void runPeer(Peer peer, Path in) throws IOException, InterruptedException {
        List<String> arguments = wordsIn(in);
        arguments.addFirst(peer.name());
        List<String> command = PeerServers.java(PeerLoad.JVM, PeerPlanning.class, arguments);
        run(peer.toString(), PeerServers.pinned(plannerCores, command), in);
    }

    private void run(String system, ProcessBuilder process, Path in) throws IOException, InterruptedException {
        Path log = in.resolve("planning.log");
        CompareCommand.awaitSuccess(
                process.redirectErrorStream(true).redirectOutput(log.toFile()).start(), log);
        Map<PlanningJob, Double> best = new LinkedHashMap<>();
        for (JsonNode figures : new ObjectMapper()
                .readTree(in.resolve(PlanningRun.REPORT).toFile())
                .get("jobs")) {
            out.printf("%-13s %s%n", system, PlanningRun.line((ObjectNode) figures));
            for (PlanningJob job : PeerPlanning.JOBS) {
                if (figures.get("job").asText().equals(job.toString()))
                    best.merge(job, figures.get("commits_per_s").asDouble(), Math::max);
            }
        }
        best.forEach((job, rate) -> rates.computeIfAbsent(job, _ -> new LinkedHashMap<>())
                .computeIfAbsent(system, _ -> new ArrayList<>())
                .add(rate));
    }

    void summarize() {
        out.printf("%nMedians, of each run's best number of callers:%n");
        rates.forEach((job, bySystem) -> bySystem.forEach((system, all) -> {
            double rate = CompareCommand.median(all);
            out.printf("%-9s %-13s  commits_per_s=%.0f", job, system, rate);
            List<Double> ours = bySystem.get(CompareCommand.DRIFTWOOD);
            if (ours != null && ours != all)
                out.printf("  Driftwood commits %.3f times as many", CompareCommand.median(ours) / rate);
            out.println();
        }));
    }
}
