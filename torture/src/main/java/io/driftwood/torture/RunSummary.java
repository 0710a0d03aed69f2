package io.driftwood.torture;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.driftwood.torture.check.Checker;
import io.driftwood.torture.check.GarbageCheck;
import io.driftwood.torture.check.OverloadCheck;
import io.driftwood.torture.check.Verdict;
import io.driftwood.torture.check.Violation;
import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The totals of a run. torture/README.md says what each means. */
public final class RunSummary {
    private static final int MAX_EXAMPLES = 20;

    private final Checker checker;
    private final Map<String, Object> figures = new LinkedHashMap<>();
    private final Map<String, Long> byLoad = new TreeMap<>();
    private final Map<String, Long> byOutcome = new TreeMap<>();
    private final Map<String, Long> byFault = new TreeMap<>();
    private final Map<String, String> skipped = new TreeMap<>();
    private final List<String> examples = new ArrayList<>();
    private final List<String> operatorCommands = new ArrayList<>();
    private final List<String> overloads = new ArrayList<>();
    private long violations;
    private long operations;
    private long faults;
    private long counts;
    private long outages;
    private long longestRecoveryUs;
    private long halfCutGapUs;
    private double storedOverLive;

    RunSummary(long clockErrorUs) {
        checker = new Checker(clockErrorUs);
    }

    public long violations() {
        return violations;
    }

    public Verdict verdict() {
        return violations > 0 ? Verdict.BROKEN : checker.timing().verdict();
    }

    public long operations() {
        return operations;
    }

    public long faults() {
        return faults;
    }

    /** Checks a record, and adds it to the totals. */
    List<Violation> check(History history) {
        for (Call call : history.calls()) {
            if (LoadNames.callsCluster(call.load())) {
                operations++;
                byLoad.merge(call.load(), 1L, Long::sum);
                boolean awaited = call.isDone() && call.waited() < call.end() - call.start();
                byOutcome.merge(
                        awaited ? "unknown_then_done" : call.outcome().name().toLowerCase(Locale.ROOT), 1L, Long::sum);
            } else if (call.load().equals(LoadNames.FAULT) && !call.op().equals(Scenario.OUTSIDE_FAULTS.word())) {
                faults++;
                byFault.merge(call.op(), 1L, Long::sum);
            } else if (call.load().equals(LoadNames.WATCH)) {
                note(call);
            }
        }
        overloads.addAll(OverloadCheck.describe(history));
        List<Violation> found = checker.check(history);
        violations += found.size();
        found.stream()
                .limit(MAX_EXAMPLES - examples.size())
                .map(Violation::describe)
                .forEach(examples::add);
        return found;
    }

    private void note(Call seen) {
        switch (seen.op()) {
            case "count" -> counts++;
            case "skipped" -> skip(seen.key(), seen.note());
            case "recover" -> operatorCommands.add("recover " + seen.key() + ": " + seen.note());
            case "recovery" -> longestRecoveryUs = Math.max(longestRecoveryUs, seen.waited());
            case "half-cut" -> halfCutGapUs = Math.max(halfCutGapUs, seen.result());
            case "outage" -> {
                outages++;
                storedOverLive = Math.max(storedOverLive, GarbageCheck.storedOverLive(seen));
            }
            default -> {}
        }
    }

    void skip(String what, String why) {
        skipped.put(what, why);
    }

    boolean hasHad(String fault) {
        return byFault.containsKey(fault) || skipped.containsKey(fault);
    }

    void put(String name, Object value) {
        figures.put(name, value);
    }

    /** A figure that the run did not measure is null. */
    Map<String, @Nullable Object> asMap() {
        Map<String, @Nullable Object> all = new LinkedHashMap<>();
        all.put("verdict", verdict().word());
        all.put("violations", violations);
        all.put("operations_checked", operations);
        all.put("faults", faults);
        all.put("cycles", null);
        all.put("longest_wait_one_node_paused_ms", null);
        all.put("longest_transaction_wait_one_node_paused_ms", null);
        all.put("longest_wait_mid_commit_ms", null);
        all.put("bystander_p99_ratio", null);
        all.putAll(checker.timing().report());
        all.put("outages", outages);
        all.put("outage_stored_over_live_max", outages == 0 ? null : Math.round(storedOverLive * 100) / 100.0);
        all.put("half_cut_cycle_gap_max_ms", halfCutGapUs == 0 ? null : halfCutGapUs / 1000);
        all.put("overloads", overloads);
        all.put("member_counts_checked", counts);
        all.put("longest_recovery_s", Math.round(longestRecoveryUs / 1e5) / 10.0);
        all.putAll(figures);
        all.put("operations_by_load", byLoad);
        all.put("operations_by_outcome", byOutcome);
        all.put("faults_by_kind", byFault);
        all.put("skipped", skipped);
        all.put("operator_commands", operatorCommands);
        all.put("first_violations", examples);
        return all;
    }

    public void write(Path file) {
        try {
            new ObjectMapper().writerWithDefaultPrettyPrinter().writeValue(file.toFile(), asMap());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
