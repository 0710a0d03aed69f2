package io.driftwood.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.bench.PlanningOptions.PlanningJob;
import io.driftwood.bench.load.ProcessTime;
import io.driftwood.bench.planning.HeapContents;
import io.driftwood.bench.planning.HeapPlanning;
import io.driftwood.bench.planning.PlanningLoad;
import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.SpreadProgress;
import io.driftwood.freight.Retry;
import io.driftwood.freight.service.PlanningService;
import io.driftwood.wire.ClusterStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;

/** One run of the planning service on a new cluster. This process is the service. */
public final class PlanningProcess {
    private static final String NAME = "planning";
    private static final Duration GROWTH_PATIENCE = Duration.ofMinutes(3);

    private final PlanningOptions options;
    private final LocalCluster cluster;
    private final PlanningRun run;

    private PlanningProcess(PlanningOptions options, LocalCluster cluster) {
        this.options = options;
        this.cluster = cluster;
        run = new PlanningRun(options);
    }

    /** The arguments are those of `planning`, which has checked them. */
    public static void main(String[] args) {
        PlannerProcesses.endWithParentOrFailure();
        PlanningOptions options = CommandLine.populateCommand(new PlanningOptions(), args);
        Path own =
                options.directory.resolve("planning-" + ProcessHandle.current().pid());
        int status = 1;
        try (LocalCluster cluster = LocalCluster.start(options.clusterPlan(own))) {
            status = new PlanningProcess(options, cluster).run();
            // A profiler writes its recording when its JVM ends in good order.
            if (!options.nodeJvm.isEmpty()) LocalCluster.stopAll(own);
        } catch (CommandException e) {
            System.err.println("driftwood planning: " + e.getMessage());
        }
        if (status == 0) LocalCluster.wipe(own);
        System.exit(status);
    }

    private int run() {
        try (Driftwood heap = connect()) {
            run.say("Loading %,d orders on %d shards, from seed %d."
                    .formatted(options.orders, cluster.status().shards().size(), options.seed));
            PlanningService.load(heap, NAME, run.data.voyages(), run.data.orders(), run.data::order);
            run.say("Building the indexes.");
            if (options.isCovering) PlanningService.buildCoveringIndexes(heap, NAME);
            try (PlanningService service = open(heap)) {
                measure(new HeapPlanning(heap, service, this::nodesCpuS));
            }
        }
        run.say("Opening the orders with a fresh client.");
        try (Driftwood heap = connect();
                PlanningService service = open(heap)) {
            return run.finish(new HeapContents(service));
        }
    }

    private Driftwood connect() {
        int loops = options.plannerLoops > 0
                ? options.plannerLoops
                : Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
        return Driftwood.connect(cluster.options().name(NAME).loops(loops));
    }

    private static PlanningService open(Driftwood heap) {
        return Retry.get(() -> new PlanningService(heap, NAME));
    }

    private void measure(HeapPlanning store) {
        PlanningLoad load = run.warmUp(store);
        for (PlanningJob job : options.jobs) {
            switch (job) {
                case INDEXED, CHOOSING -> run.closedLoops(load, job);
                case OPTIMISER ->
                    run.note(job, load.besideOptimiser(store, options.rate, Duration.ofSeconds(options.seconds)));
                case SEARCHING -> {
                    for (boolean inTransaction : List.of(false, true))
                        run.note(
                                job,
                                load.besideSearches(
                                        store, inTransaction, options.rate, Duration.ofSeconds(options.seconds)));
                }
                case GROWING -> run.note(job, grow(load, store.service()));
            }
            cluster.checkAlive();
        }
    }

    /** Doubles the cluster under load, spreads the orders, and later counts the requests that the new shards answer. */
    private ObjectNode grow(PlanningLoad load, PlanningService service) {
        Set<Integer> old =
                cluster.status().shards().stream().map(ClusterStatus.Group::id).collect(Collectors.toSet());
        ObjectNode meanwhile = load.openLoop(options.rate, () -> {
            for (int left = cluster.size(); left > 0; left--) cluster.addNode();
            cluster.awaitSettled(GROWTH_PATIENCE);
            run.say("The cluster has grown to " + cluster.size() + " nodes.");
            SpreadProgress spread = service.orders().spread();
            run.say("%,d of %,d leaves have moved.".formatted(spread.moved(), spread.leaves()));
            PlanningLoad.sleep(Duration.ofSeconds(options.settleS));
        });
        Map<List<Integer>, Long> before = requestsAnswered();
        ObjectNode figures = load.openLoop(options.rate, () -> PlanningLoad.sleep(Duration.ofSeconds(options.seconds)));
        long all = 0;
        long byNew = 0;
        for (var member : requestsAnswered().entrySet()) {
            long answered = Math.max(0, member.getValue() - before.getOrDefault(member.getKey(), 0L));
            all += answered;
            if (!old.contains(member.getKey().getFirst())) byNew += answered;
        }
        figures.set("missed_while_growing", meanwhile.get("missed"));
        figures.set("p99_ms_while_growing", meanwhile.get("p99_ms"));
        return figures.put("old_shards", old.size())
                .put("new_shards", cluster.status().shards().size() - old.size())
                .put("new_shards_percent", TrialFigures.round(100.0 * byNew / Math.max(1, all)));
    }

    /** By shard and node, since each member counts what it has answered as leader. */
    private Map<List<Integer>, Long> requestsAnswered() {
        Map<List<Integer>, Long> counts = new HashMap<>();
        for (ClusterStatus.Group shard : cluster.status().shards()) {
            for (ClusterStatus.Member member : shard.members())
                counts.put(List.of(shard.id(), member.node()), member.stats().requests());
        }
        return counts;
    }

    private double nodesCpuS() {
        return IntStream.rangeClosed(1, cluster.size())
                .mapToObj(number -> ProcessHandle.of(cluster.pid(number)).orElseThrow())
                .mapToDouble(ProcessTime::cpuS)
                .sum();
    }
}
