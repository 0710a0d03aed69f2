package io.driftwood.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.bench.audit.Audit;
import io.driftwood.bench.audit.AuditFindings;
import io.driftwood.bench.audit.BookingLoad;
import io.driftwood.bench.audit.LongChain;
import io.driftwood.bench.audit.ShellGameLoad;
import io.driftwood.bench.audit.ShellGameLoad.Census;
import io.driftwood.bench.load.LoadDriver;
import io.driftwood.bench.load.LoadSpec;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Scope;
import io.driftwood.freight.FreightWorkload;
import io.driftwood.freight.OrderBook;
import io.driftwood.freight.Retry;
import io.driftwood.freight.Share;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Refs;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The freight workload on a cluster, from start to finish: load it, run some trials, audit it, and see it drain. */
final class Job implements LoadDriver.Observer {
    /** Garbage goes within three cycles of its death, and one may be under way. */
    private static final int DRAIN_CYCLES = 4;

    /** A planner that died in the audit keeps its handles for up to ten minutes. */
    private static final Duration DRAIN_PATIENCE = Duration.ofMinutes(15);

    private static final Duration POLL = Duration.ofMillis(200);

    /** Longer than any node's figures take to reach the status. */
    private static final Duration STATUS_LAG = Duration.ofSeconds(2);

    /** A cycle that begins before the planners have left can't free what they hold, and the next must wait for it. */
    private static final Duration LEAVING_PATIENCE = Duration.ofSeconds(15);

    private final JobOptions options;
    private final PrintWriter out;
    private final List<String> seeds;
    private final @Nullable Path credentials;
    private final Runnable checkNodes;
    private final Driftwood heap;
    private final PlannerProcesses planners;
    private final StatusSampler monitor;
    private final LoadDriver driver;
    private final OrderBook book;
    private long live;
    private boolean needsAllPlanners = true;
    private boolean dismissed;

    /** What to do with a job once it is loaded. */
    interface Script<T> {
        T run(Job job, NodeKiller killer) throws InterruptedException;
    }

    /** What to do on a step's data. */
    interface Trials<T> {
        T run(Stage stage) throws InterruptedException;
    }

    /** The heap while so many objects are live. */
    final class Stage {
        private final long liveObjects;

        private Stage(long liveObjects) {
            this.liveObjects = liveObjects;
        }

        Trial trial(LoadSpec task, Predicate<SecondStats> goOn) throws InterruptedException {
            return Job.this.trial(task, liveObjects, goOn);
        }

        /** Lets the collector catch up after an overload, so that one trial is not blamed for another's garbage. */
        void recover() throws InterruptedException {
            collectUntil(stored -> stored <= Trial.MAX_STORED_OVER_LIVE * liveObjects);
        }
    }

    private Job(
            JobOptions options,
            PrintWriter out,
            List<String> seeds,
            @Nullable Path credentials,
            Runnable checkNodes,
            Driftwood heap,
            PlannerProcesses planners,
            StatusSampler monitor) {
        this.options = options;
        this.out = out;
        this.seeds = seeds;
        this.credentials = credentials;
        this.checkNodes = checkNodes;
        this.heap = heap;
        this.planners = planners;
        this.monitor = monitor;
        driver = new LoadDriver(heap, this);
        book = OrderBook.create(heap, options.name, options.workload(nodes()));
    }

    /** Starts whatever is needed, runs the script, and cleans up. After a failure, the nodes' logs are left. */
    static <T> T run(JobOptions options, PrintWriter out, Script<T> script) throws InterruptedException {
        options.allPlanners();
        if (options.delayMs != 0 && !options.startsCluster())
            throw new CommandException("--delay can't go with --seeds: give it to `cluster up`");
        if (!options.startsCluster())
            return run(options, out, options.seeds, options.credentials, new NodeKiller(null, out), script);
        Path directory =
                options.directory.resolve("bench-" + ProcessHandle.current().pid());
        out.printf("Starting %d nodes in %s.%n", options.nodes, directory);
        T result;
        try (LocalCluster cluster = LocalCluster.start(options.clusterPlan(directory))) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> removeData(cluster)));
            result = run(
                    options,
                    out,
                    List.of(cluster.namedSeeds()),
                    cluster.programCredentials(),
                    new NodeKiller(cluster, out),
                    script);
            // A profiler writes its recording when its JVM ends in good order.
            if (!options.nodeJvm.isEmpty()) LocalCluster.stopAll(directory);
        }
        LocalCluster.wipe(directory);
        return result;
    }

    private static void removeData(LocalCluster cluster) {
        cluster.killAll();
        for (int number = 1; number <= cluster.size(); number++) LocalCluster.delete(cluster.data(number));
    }

    private static <T> T run(
            JobOptions options,
            PrintWriter out,
            List<String> seeds,
            @Nullable Path credentials,
            NodeKiller killer,
            Script<T> script)
            throws InterruptedException {
        try (PlannerProcesses planners = new PlannerProcesses(options, seeds, credentials);
                Driftwood heap = Driftwood.connect(
                        PlannerProcesses.connection(seeds, credentials).name("bench"));
                StatusSampler monitor = new StatusSampler(heap.operator())) {
            Job job = new Job(options, out, seeds, credentials, killer::checkAlive, heap, planners, monitor);
            try (job.driver;
                    job.book) {
                job.load();
                return script.run(job, killer);
            } finally {
                job.removeRoots();
            }
        } catch (DriftwoodException e) {
            killer.checkAlive();
            throw new CommandException(e.toString());
        }
    }

    int nodes() {
        return (int)
                heap.nodes().stream().filter(node -> !node.shards().isEmpty()).count();
    }

    FreightWorkload workload() {
        return book.workload();
    }

    private void load() throws InterruptedException {
        if (options.remotePlanners > 0)
            out.printf("Waiting for %d planners on other machines.%n", options.remotePlanners);
        driver.muster(options.name, options.allPlanners());
        long orders = workload().orders();
        out.printf("Loading %,d orders with %d planners, from seed %d.%n", orders, options.allPlanners(), options.seed);
        long beganNs = System.nanoTime();
        driver.load(book, new PassProgress(out, "loaded"));
        live = orders * FreightWorkload.OBJECTS_PER_ORDER
                + Audit.countTheRest(book)
                + options.chainShape.objects(options.chain);
        if (options.chain > 0) {
            try (Driftwood builder = connectBuilder()) {
                Retry.run(() -> LongChain.add(builder, chainRoot(), options.chainShape, options.chain, options.seed));
            }
        }
        out.printf("Loaded %,d objects in %.1f s.%n", live, (System.nanoTime() - beganNs) / 1e9);
    }

    /** @param goOn is shown each second as it ends, and says whether the trial goes on */
    Trial trial(double rate, int warmUpS, Predicate<SecondStats> goOn) throws InterruptedException {
        return trial(LoadSpec.replans(rate, warmUpS), live, goOn);
    }

    /** The main run's orders, with nothing beside them. */
    Stage stage() {
        return new Stage(live);
    }

    /** Sets up what the step needs, runs its trials, and checks and removes what it set up. */
    <T> T run(BenchStep step, Trials<T> trials) throws InterruptedException {
        monitor.hurry(step.hurry());
        T result = switch (step.task().kind()) {
            case SHELL_GAME -> play(trials);
            case BOOKINGS -> book(step, trials);
            default -> trials.run(stage());
        };
        monitor.hurry(false);
        return result;
    }

    ObjectNode run(ScenarioStep step) throws InterruptedException {
        return step.run(seeds, credentials, options.name);
    }

    /** A connection that makes objects keeps some blanks for a while, which would spoil the count at the end. */
    private Driftwood connectBuilder() {
        return Driftwood.connect(PlannerProcesses.connection(seeds, credentials).name("builder"));
    }

    private <T> T book(BenchStep step, Trials<T> trials) throws InterruptedException {
        String root = options.name + "/bookings";
        long orders = step.orders() > 0 ? step.orders() : workload().orders();
        try (Driftwood builder = connectBuilder()) {
            BookingLoad.create(builder, root, options.seed, orders, step.vessels());
            driver.joinBookings(root);
            T result = trials.run(new Stage(live + orders * FreightWorkload.OBJECTS_PER_ORDER));
            try (BookingLoad auditor = new BookingLoad(builder, root, Share.ALL, 0)) {
                out.println(driver.leaveBookings(auditor));
            }
            return result;
        } finally {
            removeRoot(root);
        }
    }

    private <T> T play(Trials<T> trials) throws InterruptedException {
        String root = options.name + "/shell-game";
        try {
            Census laid;
            try (Driftwood builder = connectBuilder()) {
                laid = ShellGameLoad.lay(builder, root);
            }
            driver.joinGame(root);
            T result = trials.run(new Stage(live + laid.objects()));
            Census found = driver.leaveGame(laid);
            if (found.equals(laid)) out.printf("All %,d peas are there, once each, and whole.%n", laid.peas());
            else trouble("the peas that were found are not those that were laid: " + found + " against " + laid);
            return result;
        } finally {
            removeRoot(root);
        }
    }

    private Trial trial(LoadSpec task, long live, Predicate<SecondStats> goOn) throws InterruptedException {
        try (HostStallMonitor control = new HostStallMonitor(options.directory)) {
            return trial(task, live, control, goOn);
        }
    }

    private Trial trial(LoadSpec task, long live, HostStallMonitor control, Predicate<SecondStats> goOn)
            throws InterruptedException {
        int warmUpS = task.warmUpS();
        List<SecondStats> timeline = new ArrayList<>();
        List<ClusterUsage> ended = new ArrayList<>();
        var calm = new CalmSeconds();
        if (warmUpS == 0) monitor.begin();
        LoadDriver.Totals totals = driver.work(options.blocking ? task.blocking() : task, (second, reports) -> {
            if (second == warmUpS) monitor.begin();
            HostStallMonitor.Stalls stalls = control.take();
            timeline.add(SecondStats.of(
                    second, second <= warmUpS, reports, live, monitor.cycles(), monitor.latest(), stalls));
            if (second > warmUpS) calm.add(reports.tally(), stalls.syncMs());
            waiting();
            if (goOn.test(timeline.getLast()) || second <= warmUpS) return true;
            ended.add(monitor.end());
            return false;
        });
        return new Trial(task.ratePerS(), warmUpS, totals, ended.getFirst(), live, book.hubShard(), timeline, calm);
    }

    /** Audits the book, sends the planners away, and waits for the heap to hold just what is reachable. */
    AuditResult finish() throws InterruptedException {
        out.println("Auditing every order with fresh clients.");
        PassProgress progress = new PassProgress(out, "audited");
        AuditFindings findings = driver.audit(book, leaders(), soFar -> {
            needsAllPlanners = false;
            progress.accept(soFar);
        });
        out.printf("The audit found %,d whole plans, and %,d things wrong.%n", findings.plans(), findings.wrong());
        if (findings.wrong() > 0) trouble(findings.firstWrong());
        long beganNs = System.nanoTime();
        driver.close();
        dismissed = true;
        removeRoot(chainRoot());
        long reachable = findings.objects() + Audit.countTheRest(book);
        seePlannersOff(beganNs);
        out.printf("Waiting for the heap to drain to the %,d objects that are reachable.%n", reachable);
        long stored = collectUntil(count -> count <= reachable);
        out.printf("It stores %,d, %.1f s after the audit.%n", stored, (System.nanoTime() - beganNs) / 1e9);
        planners.awaitExit();
        return new AuditResult(driver.wrong(), findings, reachable, stored);
    }

    private void seePlannersOff(long dismissedNs) throws InterruptedException {
        while (hasPlanners(monitor.latest()) && System.nanoTime() - dismissedNs < LEAVING_PATIENCE.toNanos())
            Thread.sleep(POLL);
        for (ClusterStatus.Program program : monitor.latest().programs()) {
            if (isPlanner(program))
                trouble(
                        "%s has yet to leave, and has been silent for %d s. The drain waits for that, for its lease's end, or for `driftwood evict %d`"
                                .formatted(program.name(), program.silentMs() / 1000, program.id()));
        }
    }

    /** Returns how many objects are stored once that is few enough, or once all garbage should long have gone. */
    private long collectUntil(LongPredicate fewEnough) throws InterruptedException {
        long firstCycle = monitor.latest().fullCycles();
        long shownCycle = firstCycle;
        long deadlineNs = System.nanoTime() + DRAIN_PATIENCE.toNanos();
        while (System.nanoTime() - deadlineNs < 0) {
            ClusterStatus status = monitor.latest();
            if (status.ready() && fewEnough.test(status.objects())) return status.objects();
            // A planner on another machine may have been slow to leave, so the cycles count from when it has.
            if (hasPlanners(status) && dismissed) firstCycle = status.fullCycles();
            if (dismissed && status.fullCycles() != shownCycle) {
                shownCycle = status.fullCycles();
                out.printf(
                        "  %,d stored after cycle %d%s%n",
                        status.objects(), shownCycle, hasPlanners(status) ? ", and some planner has yet to leave" : "");
            }
            if (status.fullCycles() - firstCycle >= DRAIN_CYCLES) break;
            checkNodes.run();
            Retry.run(heap.operator()::collect);
            Thread.sleep(POLL);
        }
        Thread.sleep(STATUS_LAG);
        return monitor.latest().objects();
    }

    /** By shard, the node that leads it now. */
    private int[] leaders() {
        List<ClusterStatus.Group> shards = monitor.latest().shards();
        int[] leaders = new int[Refs.MAX_SHARD + 1];
        for (ClusterStatus.Group shard : shards)
            leaders[shard.id()] = shard.leader() != 0 ? shard.leader() : heap.nodeOf(shard.id());
        return leaders;
    }

    private static boolean hasPlanners(ClusterStatus status) {
        return status.programs().stream().anyMatch(Job::isPlanner);
    }

    private static boolean isPlanner(ClusterStatus.Program program) {
        return program.name().matches("(planner|auditor)-.*");
    }

    private String chainRoot() {
        return options.name + "/chain";
    }

    private void removeRoots() {
        if (options.startsCluster()) return;
        removeRoot(chainRoot());
        removeRoot(options.name);
    }

    private void removeRoot(String name) {
        try (Scope scope = heap.scope()) {
            scope.removeRoot(name);
        } catch (DriftwoodException e) {
            trouble("the root " + name + " could not be removed: " + e.getMessage());
        }
    }

    @Override
    public void waiting() {
        checkNodes.run();
        if (needsAllPlanners) planners.checkAlive();
    }

    @Override
    public void trouble(String what) {
        out.println("  ! " + what);
    }
}
