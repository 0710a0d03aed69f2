package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.Loads;
import java.util.List;

/** What the control saw: how long the machine kept threads waiting that have nothing to do with Driftwood. */
final class Hiccups {
    private final List<Call> sleeps;
    private final List<Call> syncs;
    private final List<Call> stalls;
    private final List<Call> crowds;
    private final List<Call> stops;

    Hiccups(History history) {
        sleeps = history.of(Loads.CONTROL, "sleep");
        syncs = history.of(Loads.CONTROL, "sync");
        stalls = history.of(Loads.CONTROL, "late");
        crowds = history.of(Loads.CONTROL, "crowded");
        stops = history.of(Loads.CONTROL, "stopped");
    }

    /**
     * For how much of a call's wait no thread of its own process can have run. Processor time that was used at any point
     * of a stop is taken to have been used during the call.
     */
    long callerStoppedUs(Call call) {
        long total = 0;
        for (Call stop : stops) {
            if (!stop.who().equals(call.who())) continue;
            long overlapUs = Math.min(stop.end(), call.start() + call.waited()) - Math.max(stop.start(), call.start());
            total += Math.max(0, overlapUs - stop.result());
        }
        return total;
    }

    /** Whether cores were short, or JVMs compiling, at some time in the interval. */
    boolean wasCrowded(long from, long to) {
        return crowds.stream().anyMatch(slot -> slot.waitedDuring(from, to));
    }

    /** For how much of the interval some core was keeping its sentry waiting. Stalls that overlap count once. */
    long stalledUs(long from, long to) {
        long covered = from;
        long total = 0;
        for (Call stall : stalls) {
            long end = Math.min(stall.end(), to);
            total += Math.max(0, end - Math.max(covered, stall.start()));
            if (stall.start() < to) covered = Math.max(covered, end);
        }
        return total;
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
