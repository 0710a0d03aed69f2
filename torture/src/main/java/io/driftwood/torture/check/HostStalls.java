package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** What the control saw: how long the machine kept threads waiting that have nothing to do with Driftwood. */
final class HostStalls {
    /** A sync that is no more than this over the usual is not a stall. */
    private static final long SYNC_JITTER_US = 1_000;

    private final List<Call> sleeps;
    private final List<Call> syncs;
    private final List<Stall> stalls = new ArrayList<>();
    private final List<Call> crowds;
    private final List<Call> stops;

    private record Stall(long start, long end, boolean ofDisk) {}

    HostStalls(History history) {
        sleeps = history.of(LoadNames.CONTROL, "sleep");
        syncs = history.of(LoadNames.CONTROL, "sync");
        crowds = history.of(LoadNames.CONTROL, "crowded");
        stops = history.of(LoadNames.CONTROL, "stopped");
        for (Call late : history.of(LoadNames.CONTROL, "late")) stalls.add(new Stall(late.start(), late.end(), false));
        history.of(LoadNames.CONTROL, "synced").stream()
                .collect(Collectors.groupingBy(Call::key))
                .values()
                .forEach(this::addDiskStalls);
        stalls.sort(Comparator.comparingLong(Stall::start));
    }

    /** Every write is forgiven the usual wait already, so only the rest of a slow sync counts. */
    private void addDiskStalls(List<Call> ofOneDisk) {
        long usualUs = ofOneDisk.stream().mapToLong(Call::waited).sorted().toArray()[(ofOneDisk.size() - 1) / 2];
        for (Call sync : ofOneDisk) {
            if (sync.waited() > usualUs + SYNC_JITTER_US)
                stalls.add(new Stall(sync.start() + usualUs, sync.end(), true));
        }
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

    /** For how much of the interval some core, or some disk, was keeping its control waiting. Overlaps count once. */
    long stalledUs(long from, long to, boolean ofCores, boolean ofDisks) {
        long covered = from;
        long total = 0;
        for (Stall stall : stalls) {
            if (stall.start() >= to) break;
            if (!(stall.ofDisk() ? ofDisks : ofCores)) continue;
            long end = Math.min(stall.end(), to);
            total += Math.max(0, end - Math.max(covered, stall.start()));
            covered = Math.max(covered, end);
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
