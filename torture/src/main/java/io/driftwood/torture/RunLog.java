package io.driftwood.torture;

import io.driftwood.torture.check.Violation;
import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Tells the run in plain words, on the terminal and in a file. */
record RunLog(PrintStream out, Path file) {
    private static final int EXAMPLES_OF_EACH = 2;

    void say(String line) {
        out.println(line);
        try {
            Files.writeString(file, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void tell(History history, List<Violation> violations) {
        for (Call call : history.calls()) {
            String when = "  %s %5.1f s  ".formatted(Clock.format(call.start()).substring(0, 12), call.waited() / 1e6);
            if (call.load().equals(LoadNames.FAULT)) say(when + call.op() + " " + call.key() + "  " + call.note());
            if (call.is(LoadNames.WATCH, "recovery")) say(when + "the cluster became whole");
            if (call.is(LoadNames.WATCH, "recover")) say(when + "OPERATOR: recover " + call.key() + ": " + call.note());
            if (call.is(LoadNames.WATCH, "half-cut"))
                say(when
                        + "meanwhile %d cycles were completed, at most %d ms apart"
                                .formatted(call.value(), call.result() / 1000));
            if (call.is(LoadNames.WATCH, "outage"))
                say(when
                        + "without %s: %d live, %d allocated, at most %d stored, %s"
                                .formatted(call.key(), call.expect(), call.value(), call.result(), call.note()));
        }
        // One bug can break the same promise in the same way thousands of times.
        Map<String, List<Violation>> alike = violations.stream()
                .collect(Collectors.groupingBy(
                        violation -> violation.promise() + violation.what().replaceAll("[0-9]+", ""),
                        LinkedHashMap::new,
                        Collectors.toList()));
        for (List<Violation> group : alike.values()) {
            group.stream().limit(EXAMPLES_OF_EACH).forEach(violation -> say(violation.describe()));
            if (group.size() > EXAMPLES_OF_EACH) say("  and " + (group.size() - EXAMPLES_OF_EACH) + " more like it");
        }
    }

    void conclude(RunSummary summary) {
        summary.asMap().forEach((name, value) -> {
            if (!name.equals("first_violations")) say("  " + name + ": " + (value == null ? "not measured" : value));
        });
        String clean = "no violation in " + summary.operations() + " operations";
        say(
                switch (summary.verdict()) {
                    case KEPT ->
                        "PASSED: " + clean + ". Promise 5 was "
                                + summary.asMap().get("promise_5") + ".";
                    case INCONCLUSIVE ->
                        "INCONCLUSIVE: " + clean + ", but not all of the timing could be judged."
                                + " See promise_5_doubts, pauses_inconclusive and waits_inconclusive.";
                    case BROKEN ->
                        "FAILED: " + summary.violations() + " violations. The record and this account are in "
                                + file.getParent();
                });
    }
}
