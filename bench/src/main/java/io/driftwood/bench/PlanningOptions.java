package io.driftwood.bench;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.local.ClusterPlan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Option;

/** What `planning` is to run. `compare --planning` gives the same words to each system. */
public final class PlanningOptions {
    private static final int MIN_ORDERS = 50;
    private static final int MIN_VOYAGES = 30;
    private static final int MAX_VOYAGES = 10_000;
    private static final double MAX_ZIPF = 2;

    public enum PlanningJob {
        INDEXED,
        CHOOSING,
        OPTIMISER,
        SEARCHING,
        GROWING;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    @Option(names = "--jobs", paramLabel = "JOB", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    public List<PlanningJob> jobs = List.of(PlanningJob.INDEXED, PlanningJob.CHOOSING, PlanningJob.OPTIMISER);

    @Option(names = "--orders", paramLabel = "N", description = "How many there are.")
    int orders = 200_000;

    @Option(names = "--voyages", paramLabel = "N", description = "How many there are.")
    int voyages = 2000;

    @Option(names = "--covering", description = "Builds covering indexes, and not key-only ones.")
    boolean isCovering;

    @Option(names = "--zipf", paramLabel = "S", description = "The skew of orders, such as 0.99. 0 is uniform.")
    double zipf;

    @Option(names = "--voyage-zipf", paramLabel = "S", description = "The same for voyages.")
    double voyageZipf;

    @Option(
            names = "--callers",
            paramLabel = "N",
            split = ",",
            description = "How many call at once, for indexed and choosing. Each number is timed.")
    List<Integer> callers = List.of(256);

    @Option(names = "--rate", paramLabel = "R", description = "Replans a second, for optimiser, searching and growing.")
    double rate = 1000;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to measure each load.")
    int seconds = 20;

    @Option(names = "--warm-up", paramLabel = "S", description = "Seconds of indexed replans before the first job.")
    int warmUpS = 20;

    @Option(names = "--settle", paramLabel = "S", description = "Seconds between growing and measuring.")
    int settleS = 60;

    @Option(names = "--seed", paramLabel = "S", description = "Of the data. The default is a new one.")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000_000_000L);

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes to start.")
    int nodes = 4;

    @Option(names = "--shards", paramLabel = "N", description = "A multiple of the nodes, or 0 to let them choose.")
    int shards;

    @Option(names = "--delay", paramLabel = "MS", description = "Delays all traffic by so long, each way.")
    public double delayMs;

    @Option(names = "--node-cores", paramLabel = "LIST", description = "Cores for the nodes, such as 0-7.")
    public String nodeCores = "";

    @Option(names = "--planner-cores", paramLabel = "LIST", description = "Cores for the service, such as 8-15.")
    String plannerCores = "";

    @Option(names = "--planner-loops", paramLabel = "N", description = "The most, or 0 for half of its cores.")
    int plannerLoops;

    @Option(names = "--node-jvm", paramLabel = "OPTION", description = "A JVM option for nodes. May be repeated.")
    List<String> nodeJvm = new ArrayList<>();

    @Option(names = "--planner-jvm", paramLabel = "OPTION", description = "The same for the service.")
    List<String> plannerJvm = new ArrayList<>();

    @Option(names = "--dir", paramLabel = "DIR", description = "Where to keep data meanwhile, and planning.json.")
    public Path directory = Path.of(".driftwood");

    public void check() {
        CoreSet.parse(nodeCores);
        CoreSet.parse(plannerCores);
        if (orders < MIN_ORDERS) throw new CommandException("--orders must be at least " + MIN_ORDERS);
        if (voyages < MIN_VOYAGES || voyages > MAX_VOYAGES)
            throw new CommandException("--voyages must be from " + MIN_VOYAGES + " to " + MAX_VOYAGES);
        if (!(Math.min(zipf, voyageZipf) >= 0 && Math.max(zipf, voyageZipf) <= MAX_ZIPF))
            throw new CommandException("--zipf and --voyage-zipf must be from 0 to " + MAX_ZIPF);
        if (seconds < 1 || !(rate >= 1) || callers.stream().anyMatch(count -> count < 1))
            throw new CommandException("--seconds, --rate and --callers must be at least 1");
        if (warmUpS < 0 || settleS < 0 || plannerLoops < 0 || delayMs < 0)
            throw new CommandException("--warm-up, --settle, --planner-loops and --delay can't be negative");
        if (nodes < 3) throw new CommandException("a cluster needs at least 3 nodes");
        if (shards < 0 || shards % nodes != 0)
            throw new CommandException("--shards must be a multiple of the " + nodes + " nodes");
    }

    ClusterPlan clusterPlan(Path in) {
        JobOptions cluster = new JobOptions();
        cluster.nodes = nodes;
        cluster.nodeCores = nodeCores;
        cluster.nodeJvm = nodeJvm;
        cluster.delayMs = delayMs;
        if (shards > 0) cluster.nodeOptions.add("--shards-per-node=" + shards / nodes);
        ClusterPlan plan = cluster.clusterPlan(in);
        // The nodes that are added have no cores of their own, so all of them share.
        return jobs.contains(PlanningJob.GROWING) ? plan.cores(_ -> nodeCores, false) : plan;
    }
}
