package io.driftwood.bench;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.Units;
import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.bench.audit.LongChain;
import io.driftwood.freight.FreightWorkload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The cluster, the planners and the workload of a {@link Job}. */
final class JobOptions {
    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes to start. Default: ${DEFAULT-VALUE}.")
    int nodes = 4;

    @Option(
            names = "--seeds",
            paramLabel = "HOST:PORT",
            split = ",",
            description = "Uses the cluster with these nodes, and starts none.")
    List<String> seeds = new ArrayList<>();

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            defaultValue = "${env:DRIFTWOOD_CREDENTIALS}",
            description = "With --seeds: the program directory from `certs`.")
    @Nullable
    Path credentials;

    @Option(names = "--orders-per-node", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    long ordersPerNode = 250_000;

    @Option(names = "--zipf", paramLabel = "S", description = "The skew of orders. Default: ${DEFAULT-VALUE}.")
    double zipf = 0.99;

    @Option(names = "--plain", description = "Leaves out hand-offs and migrations.")
    boolean plain;

    @Option(names = "--blocking", description = "Runs each replan with blocking calls, on a virtual thread.")
    boolean blocking;

    @Option(names = "--scatter", description = "Puts remote objects on uniformly random nodes.")
    boolean scatter;

    @Option(names = "--owners", description = "Has each planner keep to the orders on a few nodes.")
    boolean owners;

    @Option(
            names = "--linger-us",
            paramLabel = "US",
            description = "How often a busy planner sends. Default: as its client sees fit.")
    int lingerUs = -1;

    @Option(
            names = "--planner-loops",
            paramLabel = "N",
            description =
                    "The most loops that a planner's client may use. Default: 1, or with --seeds 2 if it has two cores.")
    private int plannerLoops;

    @Option(names = "--chain", paramLabel = "N", description = "Adds a chain of N objects with 30%% of links remote.")
    long chain;

    @Option(
            names = "--chain-shape",
            paramLabel = "SHAPE",
            description = "One of ${COMPLETION-CANDIDATES}. Default: ONE_WAY.")
    LongChain.Shape chainShape = LongChain.Shape.ONE_WAY;

    @Option(names = "--seed", paramLabel = "S", description = "Of the data and the load. Default: a new one.")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000_000_000L);

    @Option(names = "--name", paramLabel = "ROOT", description = "The order book's root. Default: ${DEFAULT-VALUE}.")
    String name = "freight-bench";

    @Option(
            names = "--planners",
            paramLabel = "N",
            description = "Planner processes on this machine. Default: by its cores.")
    int planners = -1;

    @Option(
            names = "--remote-planners",
            paramLabel = "N",
            description = "How many more to wait for, which `bench --join` starts on other machines.")
    int remotePlanners;

    @Option(
            names = "--node-cores",
            paramLabel = "LIST",
            description = "Cores to share out among the nodes, such as 0-7.")
    String nodeCores = "";

    @Option(names = "--planner-cores", paramLabel = "LIST", description = "The same for planners, such as 8-15.")
    String plannerCores = "";

    @Option(names = "--node-memory", paramLabel = "SIZE", description = "Each node's limit, such as 4g.")
    String nodeMemory = "";

    @Option(
            names = "--node-option",
            paramLabel = "OPTION",
            description = "An option of `driftwood node`, as in --node-option=--grace=5s. May be repeated.")
    List<String> nodeOptions = new ArrayList<>();

    @Option(names = "--node-jvm", paramLabel = "OPTION", description = "A JVM option for nodes. May be repeated.")
    List<String> nodeJvm = new ArrayList<>();

    @Option(names = "--planner-jvm", paramLabel = "OPTION", description = "The same for planners.")
    List<String> plannerJvm = new ArrayList<>();

    @Option(names = "--tls", description = "Starts the cluster with TLS.")
    boolean tls;

    @Option(names = "--delay", paramLabel = "MS", description = "Delays all traffic by so long, each way.")
    double delayMs;

    @Option(
            names = "--ports",
            paramLabel = "LOW-HIGH",
            description = "Where to find free ports. Default: ${DEFAULT-VALUE}.")
    String ports = "17000-17999";

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Where to keep data and logs meanwhile. Default: ${DEFAULT-VALUE}.")
    Path directory = Path.of(".driftwood");

    boolean startsCluster() {
        return seeds.isEmpty();
    }

    /** A planner is one busy thread, and each lengthens every node's turn, so fewer than the cores is quicker. A blocking one is two. */
    int localPlanners() {
        if (planners >= 0) return planners;
        int cores = plannerCores.isEmpty()
                ? Runtime.getRuntime().availableProcessors() / (startsCluster() ? 8 : 1)
                : CoreSet.parse(plannerCores).size() * (blocking ? 2 : 3) / 4;
        return Math.max(2, cores);
    }

    /** Beside a few nodes, or without a core of its own, a second loop only makes batches smaller (journal/client-loops.md). */
    int plannerLoops() {
        if (plannerLoops != 0) return plannerLoops;
        int cores = CoreSet.parse(plannerCores).size();
        if (cores == 0) cores = Runtime.getRuntime().availableProcessors();
        return !blocking && !startsCluster() && cores >= 2 * localPlanners() ? 2 : 1;
    }

    /**
     * For a blocking planner's virtual threads, or 0 for the JDK's choice. That is one for every core, and those that share a core with a
     * loop spend their time waking and sleeping (journal/blocking-calls.md).
     */
    int plannerCarriers() {
        if (!blocking || plannerCores.isEmpty()) return 0;
        return Math.max(1, CoreSet.parse(plannerCores).size() / localPlanners() - plannerLoops());
    }

    int allPlanners() {
        int all = localPlanners() + remotePlanners;
        if (all < (plain ? 1 : 2))
            throw new CommandException("it takes two planners to hand a replan from one to another");
        return all;
    }

    FreightWorkload workload(int servingNodes) {
        return new FreightWorkload(seed, ordersPerNode * servingNodes, zipf, plain, scatter, owners);
    }

    ClusterPlan clusterPlan(Path in) {
        if (!ports.matches("\\d{1,5}-\\d{1,5}"))
            throw new CommandException("'" + ports + "' is not a range such as 17000-17999");
        String[] range = ports.split("-", 2);
        ClusterPlan plan = new ClusterPlan(in, nodes)
                .freePorts(Integer.parseInt(range[0]), Integer.parseInt(range[1]))
                .tls(tls)
                .delayMs(delayMs)
                .nodeOptions(nodeOptions.toArray(String[]::new))
                .jvmOptions(nodeJvm.toArray(String[]::new))
                .cores(
                        number -> CoreSet.parse(nodeCores).share(number - 1, nodes),
                        CoreSet.parse(nodeCores).size() % nodes == 0);
        return nodeMemory.isEmpty() ? plan : plan.memory(Units.parseBytes(nodeMemory));
    }
}
