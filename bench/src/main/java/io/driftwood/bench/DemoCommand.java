package io.driftwood.bench;

import io.driftwood.admin.CommandException;
import io.driftwood.bench.load.Tally;
import io.driftwood.bench.load.Tally.Count;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Its verdict is about being right, not about being fast, so it is the same on a laptop with two cores. */
@Command(name = "demo", description = "Runs freight planners on a small cluster, kills a node, and audits the result.")
public final class DemoCommand implements Callable<Integer> {
    private static final int VICTIM = 2;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "How long the planners run. Default: ${DEFAULT-VALUE}.")
    private int seconds = 40;

    @Option(names = "--seed", paramLabel = "S", description = "Of the data and the load. Default: a new one.")
    void seed(long seed) {
        options.seed = seed;
    }

    @Option(names = "--dir", paramLabel = "DIR", description = "Where to keep data and logs meanwhile.")
    void directory(Path directory) {
        options.directory = directory;
    }

    private final JobOptions options = new JobOptions();
    private final PrintWriter out = new PrintWriter(System.out, true, Charset.defaultCharset());
    private final boolean smallMachine = Runtime.getRuntime().availableProcessors() < 8;

    @Override
    public Integer call() throws InterruptedException {
        if (seconds < 9) throw new CommandException("the demo needs at least 9 seconds");
        options.planners = 2;
        options.ordersPerNode = smallMachine ? 1_000 : 10_000;
        // Six JVMs warming up at once would spend a small machine's first minute in the optimizing compiler.
        if (smallMachine) options.nodeJvm = List.of("-XX:TieredStopAtLevel=1");
        options.plannerJvm.addAll(options.nodeJvm);
        options.plannerJvm.add(PlannerProcesses.LITTLE_MEMORY);
        out.println("""
                Planners replan freight orders. Each replan leaves its old plan behind: six objects that point to each
                other, usually across nodes. Nothing is ever deleted, so watch the collector keep "stored" near "live".
                """);
        boolean passed = Job.run(options, out, this::show);
        out.println(
                passed
                        ? "PASS: nothing was lost, nothing was wrong, and all the garbage is gone."
                        : "FAIL: see above.");
        return passed ? 0 : 1;
    }

    private boolean show(Job job, NodeKiller killer) throws InterruptedException {
        out.println(SecondStats.heading());
        Trial trial = job.trial(smallMachine ? 300 : 3_000, 0, stats -> {
            out.println(stats.lines());
            if (stats.second() == seconds / 3) killer.kill(VICTIM);
            if (stats.second() == 2 * seconds / 3) killer.restart(VICTIM);
            return stats.second() < seconds;
        });
        killer.awaitSettled();
        AuditResult result = job.finish();
        Tally tally = trial.tally();
        out.printf(
                "%n  Replans:    %,d acknowledged and %,d refused, through the death and return of a node%n",
                tally.acknowledged(), tally.get(Count.MISSED));
        out.printf(
                "  Audit:      %,d orders checked, %,d wrong answers%n",
                result.findings().plans(),
                result.wrongReads() + result.findings().wrong());
        out.printf("  Plans:      %.0f%% span nodes%n", 100 * result.findings().spanningShare());
        out.printf(
                "  Collector:  %,d objects stored at the end, and %,d reachable%n%n",
                result.stored(), result.reachable());
        return result.wrong() == 0 && tally.get(Count.WON) > 0;
    }
}
