package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayList;
import java.util.List;

/** Checks that garbage goes: object by object under load, by exact counts at rest, and in bulk through an outage. */
public final class GarbageCheck {
    public static final int CYCLES = 3;
    public static final double MAX_STORED_OVER_LIVE = 2.5;

    /** A cycle that is asked for takes under a second, and one that waits for a cut to heal takes 25. */
    static final long MAX_GAP_US = 10_000_000;

    private GarbageCheck() {}

    public static List<Violation> check(History history) {
        List<Violation> violations = new ArrayList<>();
        for (Call probe : history.of(LoadNames.LITTER, "probe")) {
            if (probe.isDone() && probe.result() != 0 && probe.value() >= CYCLES)
                violations.add(new Violation(
                        Promise.PROMPT, "garbage was still there after " + probe.value() + " complete cycles", probe));
        }
        for (Call count : history.of(LoadNames.WATCH, "count")) {
            String what = "%s stores %d objects, and %d are reachable, after %d complete cycles at rest"
                    .formatted(count.key(), count.result(), count.expect(), count.value());
            if (count.result() != count.expect())
                violations.add(
                        new Violation(count.result() > count.expect() ? Promise.PROMPT : Promise.DURABLE, what, count));
        }
        for (Call outage : history.of(LoadNames.WATCH, "outage")) {
            if (storedOverLive(outage) >= MAX_STORED_OVER_LIVE)
                violations.add(new Violation(
                        Promise.OUTAGE,
                        "stored objects reached %.2f times the live ones".formatted(storedOverLive(outage)),
                        outage));
        }
        for (Call cut : history.of(LoadNames.WATCH, "half-cut")) {
            String what =
                    "no cycle was completed for %d ms while a program that reached the coordinator was cut off from shard %d"
                            .formatted(cut.result() / 1000, cut.shard());
            if (cut.result() > MAX_GAP_US) violations.add(new Violation(Promise.PROMPT, what, cut));
        }
        for (Call cut : history.of(LoadNames.WATCH, "link-cut")) {
            String what = "no cycle was completed for %d ms while %s was cut off from the coordinator alone"
                    .formatted(cut.result() / 1000, cut.key());
            if (cut.result() > MAX_GAP_US) violations.add(new Violation(Promise.PROMPT, what, cut));
        }
        return violations;
    }

    public static double storedOverLive(Call outage) {
        return (double) outage.result() / outage.expect();
    }
}
