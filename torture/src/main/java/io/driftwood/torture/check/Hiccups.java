package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.Loads;
import java.util.List;

/** What the control saw: how long the machine kept threads waiting that have nothing to do with Driftwood. */
final class Hiccups {
    private final List<Call> sleeps;
    private final List<Call> syncs;

    Hiccups(History history) {
        sleeps = history.of(Loads.CONTROL, "sleep");
        syncs = history.of(Loads.CONTROL, "sync");
    }

    /** The longest that a sleeping thread was woken late in the interval. */
    long cpuUs(long from, long to) {
        return worst(sleeps, from, to);
    }

    /** The longest that a small write took to reach the disk in the interval. */
    long diskUs(long from, long to) {
        return worst(syncs, from, to);
    }

    long eitherUs(long from, long to) {
        return Math.max(cpuUs(from, to), diskUs(from, to));
    }

    private static long worst(List<Call> samples, long from, long to) {
        return samples.stream()
                .filter(sample -> sample.waitedDuring(from, to))
                .mapToLong(Call::result)
                .max()
                .orElse(0);
    }
}
