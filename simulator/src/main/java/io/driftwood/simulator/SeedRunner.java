package io.driftwood.simulator;

import io.driftwood.simulator.Simulation.Detail;
import io.driftwood.simulator.faults.CommitStep;
import io.driftwood.simulator.faults.FaultKind;
import io.driftwood.simulator.workload.StagedRace;
import io.driftwood.simulator.world.InvariantViolation;
import java.io.PrintStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Runs many seeds, each in one thread, and says what failed and what was exercised. */
public final class SeedRunner {
    /** One seed in so many is run twice, to catch anything that does not come from the seed. */
    private static final int REPEAT_EVERY = 32;

    /** Where both subjects are wanted, one seed in so many goes on to a run of collections. It shares no factor with the last. */
    private static final int COLLECTIONS_EVERY = 5;

    /** Ten times the mean. */
    private static final long LONG_RUN_EVENTS = 5_000_000;

    private static final int SEEDS_SHOWN = 8;
    private static final int ACCOUNT_LINES = 60;
    private static final long STACK_BYTES = 16 << 20;

    /** Shown even if they never happen, which would mean that the simulator has gone blunt. */
    private static final List<String> RARE_EVENTS = List.of(
            "anchors: a reboot hides an old disk",
            "anchors: an old disk is noticed",
            "anchors: every disk goes back",
            "anchors: snapshots are taken before their starts are recorded",
            "calls: done after being unknown",
            "coordinator lost in BARRIER_ON",
            "coordinator lost in ROOTS",
            "coordinator lost in TRACE",
            "coordinator lost in MARK",
            "coordinator lost in SWEEP",
            "copies: set aside",
            "copies: deleted once replaced",
            "cycles: partial",
            "cycles: partial, in a clean outage",
            "done: by a program that had expired",
            "done: migrate a wide object",
            "done: rewrite a wide object",
            "failed: ChannelFullException",
            "failed: ExpiredException",
            "failed: HeapFullException",
            "excused: a copy that is not whole",
            "backup: begun again",
            "backup: went on after its source's restart",
            "backup: restored",
            "backup: opened",
            "view: given",
            "founding: a crash in the switch",
            "founding: a crash in the copying",
            "founding: a crash in DROP",
            "founding: a crash in SETTLE",
            "founding: a crash in PRUNE",
            "founding: a crash in SURVEY",
            "founding: a forwarder led nowhere",
            "founding: a read says lost",
            "founding: a shard starts empty",
            "founding: a transaction in doubt",
            "founding: garbage takes a lost object's slot",
            "founding: on a move",
            "founding: on an outbox",
            "founding: on one that was interrupted",
            "founding: with no loss",
            "frames: answered through a relay",
            "frames: answered provisionally",
            "freed: by a local collection",
            "freed: in a clean outage",
            "members: went on from a checkpoint",
            "reads: seen failing",
            "salvage: a latecomer sets its data aside",
            "salvage: interrupted",
            "starts: given up for a read error",
            "sweeps: under a checkpoint",
            "sweeps: under a local trace",
            "transactions: run again",
            "upgrade: a node goes back",
            "upgrade: finished",
            "watches: saw a change",
            "watches: woken for nothing");

    private static final List<String> RARE_IN_COLLECTIONS = List.of(
            "bookings: found no room",
            "collections: ClosedException",
            "collections: ExpiredException",
            "collections: HeapFullException",
            "collections: bodies that threw",
            "collections: indexes dropped",
            "collections: spreads that moved leaves",
            "collections: maps deleted",
            "collections: searches of an index",
            "collections: unknown outcomes");

    private final Set<Subject> subjects;
    private final Set<FaultKind> faults;
    private final PrintStream out;
    private final Map<String, TreeSet<Long>> failures = new TreeMap<>();
    private final Map<String, Long> counts = new TreeMap<>();
    private long runs;
    private long failed;
    private long longRuns;
    private long events;
    private long virtualNs;

    public SeedRunner(Set<Subject> subjects, Set<FaultKind> faults, PrintStream out) {
        this.subjects = subjects;
        this.faults = faults;
        this.out = out;
        if (subjects.contains(Subject.COLLECTIONS)) for (String event : RARE_IN_COLLECTIONS) counts.put(event, 0L);
        if (!subjects.contains(Subject.OBJECTS)) return;
        for (FaultKind fault : faults) if (fault.isStrike()) counts.put("fault: " + fault.word(), 0L);
        for (CommitStep step : CommitStep.values()) counts.put("ambush: " + step, 0L);
        for (String event : RARE_EVENTS) counts.put(event, 0L);
        for (String event : StagedRace.EVENTS) counts.put(event, 0L);
    }

    /** The faults and rare events that no seed has met. */
    public synchronized List<String> unexercised() {
        return counts.keySet().stream()
                .filter(event -> counts.getOrDefault(event, 0L) == 0)
                .toList();
    }

    /** A sound seed may be long. If many are, something wastes work, though too slowly for any one seed to show a spin. */
    public synchronized long longRuns() {
        return longRuns;
    }

    /** Returns whether every seed passed. It takes no more seeds once so many have failed. */
    public boolean explore(long firstSeed, long seeds, int threads, long maxFailures) throws InterruptedException {
        long startNs = System.nanoTime();
        AtomicLong next = new AtomicLong(firstSeed);
        List<Thread> workers = new ArrayList<>();
        for (int i = 0; i < threads; i++) {
            workers.add(start(() -> {
                for (long seed = next.getAndIncrement(); seed - firstSeed < seeds; seed = next.getAndIncrement()) {
                    if (add(runChecked(seed)) >= maxFailures) return;
                }
            }));
        }
        for (Thread worker : workers) worker.join();
        summarize((System.nanoTime() - startNs) / 1e9, threads);
        return failures.isEmpty() && runs == seeds;
    }

    private static Thread start(Runnable task) {
        return Thread.ofPlatform().stackSize(STACK_BYTES).start(task);
    }

    private SeedResult run(long seed, Detail detail, Consumer<String> account) {
        if (subjects.size() == 1)
            return Simulation.run(seed, subjects.iterator().next(), faults, detail, account);
        SeedResult first = Simulation.run(seed, Subject.OBJECTS, faults, detail, account);
        if (first.violation() != null || seed % COLLECTIONS_EVERY != 0) return first;
        return first.followedBy(Simulation.run(seed, Subject.COLLECTIONS, faults, detail, account));
    }

    private SeedResult runChecked(long seed) {
        SeedResult result = run(seed, Detail.NONE, _ -> {});
        if (result.violation() != null || seed % REPEAT_EVERY != 0) return result;
        long again = run(seed, Detail.NONE, _ -> {}).hash();
        if (again == result.hash()) return result;
        var violation = new InvariantViolation("the same seed ran differently", "", result.virtualNs(), null);
        return new SeedResult(seed, violation, again, result.events(), result.virtualNs(), result.counts());
    }

    private synchronized long add(SeedResult result) {
        runs++;
        events += result.events();
        if (result.events() > LONG_RUN_EVENTS) longRuns++;
        virtualNs += result.virtualNs();
        result.counts().forEach((event, times) -> counts.merge(event, times, Long::sum));
        InvariantViolation violation = result.violation();
        if (violation != null) {
            failed++;
            TreeSet<Long> alike = failures.computeIfAbsent(violation.kind(), _ -> new TreeSet<>());
            alike.add(result.seed());
            if (alike.size() <= SEEDS_SHOWN) out.printf("seed %d fails: %s%n", result.seed(), violation.kind());
        }
        if (runs % 10_000 == 0) out.printf("%,d seeds, %,d failed%n", runs, failed);
        return failed;
    }

    private void summarize(double seconds, int threads) {
        counts.forEach((event, times) -> out.printf("%,14d  %s%n", times, event));
        out.printf("%,14d  runs: of over %,d events%n", longRuns, LONG_RUN_EVENTS);
        failures.values().stream().map(TreeSet::first).min(Long::compare).ifPresent(seed -> replay(seed, Detail.NONE));
        failures.forEach((kind, seeds) -> out.printf(
                "FAILED %,d: %s; seeds %s%n",
                seeds.size(), kind, seeds.stream().limit(SEEDS_SHOWN).toList()));
        out.printf(
                "%,d seeds, %,d failed, in %.1f s on %d threads. A seed took %.0f ms, for %.1f virtual seconds and %,d events.%n",
                runs, failed, seconds, threads, 1e3 * seconds * threads / runs, virtualNs / 1e9 / runs, events / runs);
    }

    /** Runs one seed. With no detail asked for, a failure shows its faults and its last moments. */
    public boolean replay(long seed, Detail detail) {
        // The check of a long history needs as deep a stack here as it had when the seed was first run.
        return CompletableFuture.supplyAsync(() -> runAndReport(seed, detail), SeedRunner::start)
                .join();
    }

    private boolean runAndReport(long seed, Detail detail) {
        ArrayDeque<String> last = new ArrayDeque<>();
        List<String> earlier = new ArrayList<>();
        SeedResult result = detail != Detail.NONE
                ? run(seed, detail, out::println)
                : run(seed, Detail.EVENTS, line -> {
                    last.add(line);
                    if (last.size() <= ACCOUNT_LINES) return;
                    String dropped = last.remove();
                    if (earlier.isEmpty() || dropped.matches(".* ms  [A-Z]{3}.*|.* A CLEAN.*")) earlier.add(dropped);
                });
        InvariantViolation violation = result.violation();
        if (violation == null) {
            out.printf("seed %d passes: %,d events, trace hash %016x%n", seed, result.events(), result.hash());
            return true;
        }
        earlier.forEach(out::println);
        if (!earlier.isEmpty()) out.println("           ...");
        last.forEach(out::println);
        if (violation.cause() != null) violation.cause().printStackTrace(out);
        out.printf("seed %d fails at %.3f ms: %s%n", seed, violation.atNs() / 1e6, violation.kind());
        String only =
                subjects.size() == 1 ? " --only " + subjects.iterator().next().word() : "";
        out.printf(
                "To see all of it: ./driftwood simulate --seed %d%s%s --trace [--frames]%n",
                seed, only, faultsOption());
        return false;
    }

    private String faultsOption() {
        if (faults.size() == FaultKind.values().length) return "";
        return " --faults "
                + (faults.isEmpty()
                        ? "none"
                        : faults.stream().map(FaultKind::word).collect(Collectors.joining(",")));
    }
}
