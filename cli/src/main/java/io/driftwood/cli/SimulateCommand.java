package io.driftwood.cli;

import io.driftwood.simulator.ChurnScene;
import io.driftwood.simulator.ScaleSimulation;
import io.driftwood.simulator.SeedRunner;
import io.driftwood.simulator.Simulation.Detail;
import io.driftwood.simulator.Subject;
import io.driftwood.simulator.faults.FaultKind;
import io.driftwood.simulator.timing.CrowdedSimulation;
import io.driftwood.simulator.timing.LatencySimulation;
import io.driftwood.simulator.timing.Stalls;
import io.driftwood.simulator.world.CostModel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "simulate",
        description = "Runs nodes and programs under faults, in virtual time, and checks every promise.")
final class SimulateCommand implements Callable<Integer> {
    @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run (default: ${DEFAULT-VALUE}).")
    private long seeds = 1000;

    @Option(names = "--from", paramLabel = "S", description = "The first of them (default: ${DEFAULT-VALUE}).")
    private long from = 1;

    @Option(names = "--seed", paramLabel = "S", description = "Runs only this one.")
    private @Nullable Long seed;

    @Option(
            names = "--trace",
            description = "With --seed: prints every fault, call, cycle and free, and the nodes' logs.")
    private boolean trace;

    @Option(names = "--frames", description = "With --seed: prints every frame too.")
    private boolean frames;

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "KIND",
            completionCandidates = Kinds.class,
            description =
                    "The kinds that seeds draw from: all (the default), none, or some of ${COMPLETION-CANDIDATES}.")
    private List<String> faults = new ArrayList<>();

    @Option(
            names = "--only",
            paramLabel = "WHAT",
            description = "Runs only `objects` or only `collections`. Otherwise every fifth seed runs both.")
    private @Nullable String only;

    @Option(names = "--without", split = ",", paramLabel = "KIND", description = "Kinds to leave out.")
    private List<String> without = new ArrayList<>();

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "How many seeds run at once (default: one for each core).")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--max-failures",
            paramLabel = "N",
            description = "Stops after so many (default: ${DEFAULT-VALUE}).")
    private long maxFailures = 100;

    @Option(
            names = "--scale",
            paramLabel = "NODES",
            description = "Instead, counts each node's traffic in one cluster of this size.")
    private @Nullable Integer scale;

    @Option(
            names = "--network",
            paramLabel = "KIND",
            description = "With --scale: instead, times replans on an `ordinary` network, or on a `tunnel`.")
    private @Nullable String network;

    @Option(
            names = "--round-trip",
            paramLabel = "MS",
            description = "With --network: the idle round trip, in place of that network's own.")
    private @Nullable Double roundTripMs;

    @Option(
            names = "--planners",
            paramLabel = "N",
            description = "With --network or --crowded: how many (default: 3 for every 10 nodes).")
    private @Nullable Integer planners;

    @Option(
            names = "--planner-loops",
            paramLabel = "N",
            description = "With --network: the most that each starts as it gets busy (default: ${DEFAULT-VALUE}).")
    private int plannerLoops = 2;

    @Option(
            names = "--rate",
            split = ",",
            paramLabel = "R",
            description =
                    "With --network: replans a second for each node, or several rates to run in turn (default: 2083).")
    private List<Integer> ratesPerNode = List.of(2083);

    @Option(
            names = "--zones",
            paramLabel = "MS",
            description =
                    "With --network: spreads the nodes and planners over three zones, with this round trip between them.")
    private double zoneRoundTripMs;

    @Option(names = "--insecure", description = "With --network: charges nothing for TLS.")
    private boolean insecure;

    @Option(
            names = "--millis",
            paramLabel = "MS",
            description =
                    "With --network: how much virtual time to measure before the burst, and again after it (default: ${DEFAULT-VALUE}).")
    private int measuredMs = 500;

    @Option(
            names = "--orders",
            paramLabel = "N",
            description = "With --network: how many for each node (default: ${DEFAULT-VALUE}).")
    private int ordersPerNode = 2048;

    @Option(
            names = "--cycles",
            paramLabel = "N",
            description = "With --network: has no burst, and goes on measuring until so many cycles have ended.")
    private int cycles;

    @Option(
            names = "--stalls",
            paramLabel = "MS",
            description = "With --network: stalls every process now and then, for so long in the mean.")
    private double stallMs;

    @Option(
            names = "--stall-gap",
            paramLabel = "MS",
            description =
                    "With --stalls: how long a process runs between two, in the mean (default: ${DEFAULT-VALUE}).")
    private double stallGapMs = 1000;

    @Option(
            names = "--restarts",
            paramLabel = "S",
            description =
                    "With --scale: instead, takes a node down for so many seconds in every 5, and shows how cycles fare.")
    private @Nullable Integer downSeconds;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "How much virtual time to run for (default: 400 with --restarts, and 30 with --crowded).")
    private @Nullable Integer seconds;

    @Option(
            names = "--crowded",
            description =
                    "With --scale: instead, shows the slowest replans on machines whose hosts take their time away.")
    private boolean crowded;

    static final class Kinds implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Arrays.stream(FaultKind.values()).map(FaultKind::word).iterator();
        }
    }

    @Override
    public Integer call() throws InterruptedException {
        if (seeds < 1 || threads < 1) throw new IllegalArgumentException("--seeds and --threads must be at least 1");
        Detail detail = frames ? Detail.FRAMES : trace ? Detail.EVENTS : Detail.NONE;
        if (seed == null && detail != Detail.NONE) throw new IllegalArgumentException("a trace needs --seed");
        Logs.intoTrace(detail != Detail.NONE && downSeconds == null);
        if (network == null && (stallMs != 0 || cycles != 0))
            throw new IllegalArgumentException("--stalls and --cycles need --network");
        if (crowded) return crowdMachines();
        if (downSeconds != null) return restartNodes(downSeconds);
        if (network != null) return timeReplans(network);
        if (scale != null) return ScaleSimulation.run(scale, seed == null ? from : seed, System.out) ? 0 : 1;
        SeedRunner runner = new SeedRunner(
                only == null ? EnumSet.allOf(Subject.class) : EnumSet.of(Subject.of(only)), chosenFaults(), System.out);
        boolean passed = seed != null ? runner.replay(seed, detail) : runner.explore(from, seeds, threads, maxFailures);
        return passed ? 0 : 1;
    }

    private int restartNodes(int down) {
        if (scale == null || network != null)
            throw new IllegalArgumentException("--restarts needs --scale, and does not go with --network");
        return ChurnScene.run(
                        scale, down, seconds == null ? 400 : seconds, seed == null ? from : seed, trace, System.out)
                ? 0
                : 1;
    }

    private int crowdMachines() {
        if (scale == null || network != null || downSeconds != null)
            throw new IllegalArgumentException("--crowded needs --scale, and does not go with --network or --restarts");
        CrowdedSimulation.run(
                scale, plannersFor(scale), seconds == null ? 30 : seconds, seed == null ? from : seed, System.out);
        return 0;
    }

    private int plannersFor(int nodes) {
        return planners != null ? planners : Math.ceilDiv(3 * nodes, 10);
    }

    private int timeReplans(String kind) {
        if (scale == null) throw new IllegalArgumentException("--network needs --scale");
        CostModel costs = switch (kind) {
            case "ordinary" -> CostModel.ORDINARY;
            case "tunnel" -> CostModel.TUNNEL;
            default -> throw new IllegalArgumentException("a network is `ordinary` or `tunnel`");
        };
        long roundTripNs = roundTripMs == null ? costs.delays().roundTripNs() : (long) (roundTripMs * 1e6);
        long zoneRoundTripNs = (long) (zoneRoundTripMs * 1e6);
        if (zoneRoundTripNs != 0 && zoneRoundTripNs < roundTripNs)
            throw new IllegalArgumentException("the round trip between zones can't be shorter than that within one");
        costs = costs.with(new CostModel.Delays(
                        roundTripNs, zoneRoundTripNs, costs.delays().tunnelNs()))
                .with(insecure ? CostModel.Overheads.MEASURED.withoutTls() : CostModel.Overheads.MEASURED);
        var stalls = new Stalls((long) (stallGapMs * 1e6), (long) (stallMs * 1e6));
        var load = new LatencySimulation.Load(
                scale, plannersFor(scale), plannerLoops, ordersPerNode, ratesPerNode, measuredMs, cycles, stalls);
        LatencySimulation.run(load, costs, seed == null ? from : seed, System.out);
        return 0;
    }

    private Set<FaultKind> chosenFaults() {
        Set<FaultKind> chosen = EnumSet.noneOf(FaultKind.class);
        if (faults.isEmpty() || faults.equals(List.of("all"))) chosen.addAll(EnumSet.allOf(FaultKind.class));
        else if (!faults.equals(List.of("none"))) faults.forEach(word -> chosen.add(FaultKind.of(word)));
        without.forEach(word -> chosen.remove(FaultKind.of(word)));
        return chosen;
    }
}
