package io.driftwood.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.driftwood.bench.PlanningOptions.PlanningJob;
import io.driftwood.bench.planning.PlanningAudit;
import io.driftwood.bench.planning.PlanningData;
import io.driftwood.bench.planning.PlanningLoad;
import io.driftwood.bench.planning.PlanningStore;
import io.driftwood.freight.service.PlanningService;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** What is the same in every system's run of the planning service: the data, the closed loops, the audit and the report. */
public final class PlanningRun {
    public static final String REPORT = "planning.json";

    private static final int CANDIDATES = 20;
    private static final Duration SETTLING = Duration.ofSeconds(2);
    private static final int FAULTS_SHOWN = 10;

    public final PlanningData data;

    private final PlanningOptions options;
    private final PlanningAudit audit;
    private final PrintWriter out = new PrintWriter(System.out, true, Charset.defaultCharset());
    private final long beganNs = System.nanoTime();
    private final ObjectNode report = TrialFigures.MAPPER.createObjectNode();
    private final ArrayNode jobs = report.putArray("jobs");

    public PlanningRun(PlanningOptions options) {
        this.options = options;
        data = new PlanningData(options.seed, options.orders, options.voyages, options.zipf, options.voyageZipf);
        audit = new PlanningAudit(data);
        report.put("orders", options.orders)
                .put("voyages", options.voyages)
                .put("zipf", options.zipf)
                .put("voyage_zipf", options.voyageZipf)
                .put("seconds", options.seconds)
                .put("delay_ms", options.delayMs)
                .put("seed", options.seed);
    }

    public void say(String what) {
        out.printf("%4.0f s  %s%n", (System.nanoTime() - beganNs) / 1e9, what);
    }

    /** Returns the load that the jobs are to use. */
    public PlanningLoad warmUp(PlanningStore store) {
        say("Warming up for " + options.warmUpS + " s.");
        PlanningLoad load = new PlanningLoad(store, data, audit);
        load.checkChoices(CANDIDATES);
        load.closedLoop(
                PlanningService.LEGS, options.callers.getFirst(), Duration.ZERO, Duration.ofSeconds(options.warmUpS));
        return load;
    }

    /** Runs the indexed or the choosing job with each number of callers. */
    public void closedLoops(PlanningLoad load, PlanningJob job) {
        int candidates = job == PlanningJob.CHOOSING ? CANDIDATES : PlanningService.LEGS;
        for (int callers : options.callers)
            note(job, load.closedLoop(candidates, callers, SETTLING, Duration.ofSeconds(options.seconds)));
    }

    void note(PlanningJob job, ObjectNode figures) {
        out.printf("%-9s  %s%n", job, line(figures));
        jobs.addObject().put("job", job.toString()).setAll(figures);
    }

    public static String line(ObjectNode figures) {
        return figures.propertyStream()
                .map(figure -> figure.getKey() + "=" + figure.getValue().asText())
                .collect(Collectors.joining(" "));
    }

    /** Audits, writes the report, and returns the exit status. */
    public int finish(PlanningStore.Contents contents) {
        say("Auditing every order, voyage and index.");
        List<String> wrong = audit.check(contents);
        wrong.stream().limit(FAULTS_SHOWN).forEach(fault -> out.println("  ! " + fault));
        say("wrong=" + wrong.size());
        TrialFigures.save(
                options.directory.resolve(REPORT),
                report.put("wrong", wrong.size()).toPrettyString() + "\n");
        return wrong.isEmpty() ? 0 : 1;
    }
}
