package io.driftwood.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.driftwood.admin.CommandException;
import io.driftwood.bench.load.LoadSpec;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Its exit status is 0 unless an answer was wrong or the job could not be done, whether or not the run qualifies. */
@Command(name = "bench", description = "Measures replans a second on the freight workload. See bench/README.md.")
public final class BenchCommand implements Callable<Integer> {
    private static final int MIN_SECONDS = 20;
    private static final int MAX_SECONDS = 900;
    private static final int PROBE_WARM_UP_S = 1;
    private static final int CONFIRMATIONS = 6;
    private static final int CYCLES_SHOWN = 20;

    /** After each full run that fails, the rate falls by this much more than it did before. */
    private static final double BACK_OFF = 0.04;

    private static final double FIRST_RATE_PER_NODE = 1500;
    private static final double UNLOADED_RATE_PER_NODE = 50;

    @Option(names = "--rate", paramLabel = "R", description = "Replans a second. Default: the highest that qualifies.")
    private double rate;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "How long to measure. Default: 20 s, or more to span ten cycles.")
    private int seconds;

    @Option(names = "--warm-up", paramLabel = "S", description = "Unmeasured seconds first. Default: ${DEFAULT-VALUE}.")
    private int warmUpS = 15;

    @Option(
            names = "--probe",
            paramLabel = "S",
            description = "Seconds for each step of the search. Default: ${DEFAULT-VALUE}.")
    private int probeS = 4;

    @Option(
            names = "--probes",
            paramLabel = "N",
            description = "How many probes the search makes near the limit. Default: ${DEFAULT-VALUE}.")
    private int probes = 24;

    @Option(names = "--search-from", paramLabel = "R", description = "The first rate that the search tries.")
    private double searchFrom;

    @Option(
            names = "--ramp",
            paramLabel = "R",
            split = ",",
            description = "Probes these rates until one fails twice, in place of the search.")
    private List<Double> ramp = new ArrayList<>();

    @Option(
            names = "--step",
            paramLabel = "WORDS",
            description = "A trial before the main run, such as rate=50000,seconds=60,scatter. May be repeated.")
    private List<String> stepTexts = new ArrayList<>();

    @Option(
            names = "--p99-limit",
            paramLabel = "MS",
            description = "What a probe must meet, on a network too slow for the 10 ms that qualifies.")
    private double limitMs = Trial.P99_LIMIT_MS;

    @Option(names = "--json", paramLabel = "FILE", description = "Default: bench.json, under --dir.")
    private @Nullable Path json;

    @Option(names = "--chart", paramLabel = "FILE", description = "Default: the JSON's name, with .svg.")
    private @Nullable Path chart;

    @Option(names = "--kill-at", paramLabel = "S", description = "With --rate: kills a node after S measured seconds.")
    private int killAt;

    @Option(names = "--restart-at", paramLabel = "S", description = "Starts that node again after S measured seconds.")
    private int restartAt;

    @Option(names = "--kill-node", paramLabel = "N", description = "Which node that is. Default: ${DEFAULT-VALUE}.")
    private int killNode = 1;

    @Option(names = "--join", description = "With --seeds: only runs planners, for a bench on another machine.")
    private boolean join;

    @Mixin
    private final JobOptions options = new JobOptions();

    private final PrintWriter out = new PrintWriter(System.out, true, Charset.defaultCharset());
    private final List<Trial> trials = new ArrayList<>();

    @Override
    public Integer call() throws InterruptedException {
        check();
        if (join) {
            try (PlannerProcesses planners = new PlannerProcesses(options, options.seeds, options.credentials)) {
                return planners.join() ? 0 : 1;
            }
        }
        BenchReport report = Job.run(options, out, this::measure);
        Path jsonFile = jsonFile();
        Path chartFile = chart != null ? chart : besideJson(".svg");
        report.write(jsonFile, chartFile);
        out.printf("Wrote %s and %s.%n%n", jsonFile, chartFile);
        report.summarize(out);
        return report.result().wrong() == 0 ? 0 : 1;
    }

    private Path jsonFile() {
        return json != null ? json : options.directory.resolve("bench.json");
    }

    private Path besideJson(String ending) {
        return Path.of(jsonFile().toString().replaceFirst("(\\.json)?$", ending));
    }

    private void check() {
        for (String text : stepTexts) {
            if (ScenarioStep.isOne(text)) ScenarioStep.parse(text);
            else BenchStep.parse(text);
        }
        require(
                rate >= 0 && seconds >= 0 && warmUpS >= 0 && probeS > 0 && searchFrom >= 0,
                "rates and times can't be negative");
        require(probes > 0, "--probes must be positive");
        require(limitMs > 0 && ramp.stream().allMatch(step -> step > 0), "--ramp and --p99-limit must be positive");
        require(!join || !options.startsCluster(), "--join needs --seeds");
        require(options.remotePlanners == 0 || !options.startsCluster(), "--remote-planners needs --seeds");
        require(
                killAt == 0 || rate > 0 && options.startsCluster(),
                "--kill-at needs --rate, and can't go with --seeds");
        require(restartAt == 0 || killAt > 0 && restartAt > killAt, "--restart-at must come after --kill-at");
        require(killNode >= 1 && killNode <= options.nodes, "there is no node " + killNode + " to kill");
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) throw new CommandException(otherwise);
    }

    private BenchReport measure(Job job, NodeKiller killer) throws InterruptedException {
        int nodes = job.nodes();
        for (int i = 0; i < stepTexts.size(); i++) {
            String text = stepTexts.get(i);
            if (ScenarioStep.isOne(text)) take(job, i + 1, ScenarioStep.parse(text));
            else take(job, i + 1, BenchStep.parse(text));
        }
        OptionalDouble searched = OptionalDouble.empty();
        if (!ramp.isEmpty()) {
            double passed = climb(job);
            fullRun(job, killer, rate > 0 ? rate : passed, false);
        } else if (rate > 0) {
            fullRun(job, killer, rate, false);
        } else {
            double found = search(job);
            searched = OptionalDouble.of(found);
            for (int run = 1; !fullRun(job, killer, found, run < CONFIRMATIONS) && run < CONFIRMATIONS; run++)
                found *= 1 - run * BACK_OFF;
        }
        Trial last = trials.removeLast();
        return new BenchReport(job.workload(), nodes, options, limitMs, searched, trials, last, job.finish());
    }

    /** Its figures are written at once, so that a later failure does not lose them. */
    private void take(Job job, int number, BenchStep step) throws InterruptedException {
        job.stage().recover();
        out.printf("Step %d, at %s: %s.%n", number, Instant.now(), step.text());
        Trial trial = job.run(step, stage -> {
            LoadSpec task = step.searches() ? search(stage, step.task(), job.nodes()) : step.task();
            out.println(SecondStats.heading());
            return stage.trial(task, stats -> {
                out.println(stats.lines());
                return step.goesOnAfter(stats);
            });
        });
        out.printf("Step %d: %s%n", number, trial.line());
        printDetails(trial);
        TrialFigures figures = new TrialFigures(trial, job.nodes());
        String name = "-step-" + number;
        figures.write(
                figures.json().put("step", step.text()),
                besideJson(name + ".json"),
                besideJson(name + ".svg"),
                limitMs);
    }

    private void take(Job job, int number, ScenarioStep step) throws InterruptedException {
        job.stage().recover();
        ObjectNode figures = job.run(step);
        out.printf("Step %d: %s%n", number, figures);
        TrialFigures.save(besideJson("-step-" + number + ".json"), figures.toPrettyString() + "\n");
    }

    /** Returns the last rate of the ramp that passed, or else its first. */
    private double climb(Job job) throws InterruptedException {
        out.printf("Warming up for %d s, then probing rates until p99 is over %.0f ms.%n", warmUpS, limitMs);
        job.trial(ramp.get(Math.min(1, ramp.size() - 1)), warmUpS, _ -> false);
        double passed = ramp.getFirst();
        for (double step : ramp) {
            boolean atOnce = probe(job, step);
            if (!atOnce && !probe(job, step)) break;
            passed = step;
        }
        return passed;
    }

    private double search(Job job) throws InterruptedException {
        double unloaded = UNLOADED_RATE_PER_NODE * job.nodes();
        double first = Math.max(unloaded, searchFrom > 0 ? searchFrom : FIRST_RATE_PER_NODE * job.nodes());
        out.printf("Warming up for %d s, then searching for the highest rate with p99 <= %.0f ms.%n", warmUpS, limitMs);
        job.trial(first, warmUpS, _ -> false);
        OptionalDouble found = RateSearch.typical(first, unloaded, probes, next -> probe(job, next));
        if (found.isPresent()) return found.getAsDouble();
        limitMs = Math.max(limitMs, 2 * trials.getLast().p99Ms());
        out.printf("MISS: no rate meets 10 ms. Searching again with twice the unloaded p99: %.1f ms.%n", limitMs);
        return RateSearch.typical(first, unloaded, probes, next -> probe(job, next))
                .orElse(unloaded);
    }

    /** Returns a step's work at the rate that a search finds for it, or else at a nearly idle one. */
    private LoadSpec search(Job.Stage stage, LoadSpec task, int nodes) throws InterruptedException {
        double unloaded = Math.min(task.ratePerS(), UNLOADED_RATE_PER_NODE * nodes);
        stage.trial(task, _ -> false);
        OptionalDouble found =
                RateSearch.typical(task.ratePerS(), unloaded, probes, next -> passes(probe(stage, task, next)));
        if (found.isEmpty()) out.printf("MISS: no rate meets %.0f ms.%n", limitMs);
        stage.recover();
        return task.at(found.orElse(unloaded), task.warmUpS());
    }

    private boolean probe(Job job, double probeRate) throws InterruptedException {
        trials.add(probe(job.stage(), LoadSpec.replans(probeRate, PROBE_WARM_UP_S), probeRate));
        return passes(trials.getLast());
    }

    private Trial probe(Job.Stage stage, LoadSpec task, double probeRate) throws InterruptedException {
        stage.recover();
        Trial trial = stage.trial(
                task.at(probeRate, PROBE_WARM_UP_S),
                stats -> stats.second() < PROBE_WARM_UP_S + probeS && !isSwamped(stats));
        out.println((passes(trial) ? "  pass " : "  fail ") + trial.line());
        return trial;
    }

    private boolean passes(Trial probe) {
        return probe.strains(limitMs).isEmpty();
    }

    /** @param mayGiveUp whether to stop as soon as it is plain that a lower rate will have to be tried */
    private boolean fullRun(Job job, NodeKiller killer, double runRate, boolean mayGiveUp) throws InterruptedException {
        job.stage().recover();
        out.printf("Running at %,.0f replans/s.%n%s%n", runRate, SecondStats.heading());
        Trial trial = job.trial(runRate, warmUpS, stats -> {
            out.println(stats.lines());
            int measuredS = stats.second() - warmUpS;
            if (measuredS == killAt && killAt > 0) killer.kill(killNode);
            if (measuredS == restartAt && restartAt > 0) killer.restart(killNode);
            if (mayGiveUp && isSwamped(stats)) return false;
            if (seconds > 0) return measuredS < seconds;
            return measuredS < MIN_SECONDS || stats.cycles() < Trial.MIN_CYCLES && measuredS < MAX_SECONDS;
        });
        trials.add(trial);
        out.println(trial.line());
        printDetails(trial);
        return trial.strains(limitMs).isEmpty()
                && !(mayGiveUp && isSwamped(trial.timeline().getLast()));
    }

    private void printDetails(Trial trial) {
        out.println(new TailFigures(trial.planners()).table());
        out.println(new FailureFigures(trial.planners()).table());
        List<Double> cyclesS = trial.cluster().cyclesS();
        out.printf(
                "The median node used %.2f cores, and the busiest %.2f. Seconds of the last cycles: %s.%n",
                trial.cluster().nodeCoresAt(0.5),
                trial.cluster().nodeCoresAt(1),
                cyclesS.subList(Math.max(0, cyclesS.size() - CYCLES_SHOWN), cyclesS.size()));
    }

    private boolean isSwamped(SecondStats stats) {
        return stats.p50Ms() > 20 * limitMs || stats.stored() > Trial.MAX_STORED_OVER_LIVE * stats.live();
    }
}
