package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Promise 5 in one spell without faults, probe by probe. From each one's wait it takes the usual wait of its kind, and
 * the time for which something that it needed was seen to be stalled during that very wait: a core, or for a write a disk.
 * What is left is unexplained, and may not pass the limit.
 */
final class CalmSpell {
    static final long LIMIT_US = 5_000;
    static final List<String> KINDS = List.of("read", "write");

    /** If the control was never later than this in the whole spell, neither crowding nor a core's stall is an excuse. */
    private static final long STEADY_US = 1_000;

    /** A thread with work to do waits for a core longer than the control, which has none, but not so many times longer. */
    private static final int CROWDING_FACTOR = 10;

    private static final long MIN_CROWDING_US = 30_000;
    private static final long MAX_CROWDING_US = 100_000;

    /** The longest that the probe leaves between two calls of a kind. */
    private static final long PROBE_PERIOD_US = 2_000;

    /** Stalls that fill more of a spell would meet a pause by chance. */
    private static final int MAX_STALLED_PERCENT = 10;

    private final Call calm;
    private final HostStalls stalls;
    private final boolean steady;
    private final boolean busyMachine;
    private final List<Judged> judged = new ArrayList<>();
    private final Set<String> doubts = new TreeSet<>();

    /** @param extraUs how much longer it waited than is usual */
    record Judged(Call probe, long waitUs, long extraUs, long unexplainedUs, boolean crowded, boolean broken) {}

    CalmSpell(History history, Call calm, HostStalls stalls) {
        this.calm = calm;
        this.stalls = stalls;
        steady = stalls.cpuUs(calm.start(), calm.end()) <= STEADY_US;
        busyMachine = !history.of(LoadNames.WATCH, "busy-machine").isEmpty();
        if (calm.result() == 0) doubts.add("no cycle was completed");
        for (String kind : KINDS) {
            judge(
                    kind,
                    history.of(LoadNames.PROBE, kind).stream()
                            .filter(probe -> probe.start() >= calm.start() && probe.start() < calm.end())
                            .toList());
        }
    }

    List<Judged> judged() {
        return judged;
    }

    /** Why it does not show that the promise was kept. */
    Set<String> doubts() {
        return doubts;
    }

    Verdict verdict() {
        if (judged.stream().anyMatch(Judged::broken)) return Verdict.BROKEN;
        return doubts.isEmpty() ? Verdict.KEPT : Verdict.INCONCLUSIVE;
    }

    private void judge(String kind, List<Call> probes) {
        if (probes.isEmpty()) {
            doubts.add("no " + kind + " was probed");
            return;
        }
        long usualUs = probes.stream().mapToLong(this::waitUs).sorted().toArray()[(probes.size() - 1) / 2];
        // The usual wait is forgiven, so a pause that met most probes could hide in it.
        if (usualUs > LIMIT_US) doubts.add("the usual " + kind + " took over 5 ms");
        if (hasBlindSpot(probes)) doubts.add("for over 5 ms no " + kind + " was probed");
        for (Call probe : probes) judged.add(judge(probe, usualUs));
    }

    /** A probe that outlasts the spell counts up to its end: what came next may have been a fault. */
    private long waitUs(Call probe) {
        return Math.min(probe.waited(), calm.end() - probe.start());
    }

    /** A pause of the probe's own client would show only as calls that were never made. */
    private boolean hasBlindSpot(List<Call> probes) {
        long lastUs = calm.start();
        for (Call probe : probes) {
            if (!probe.isDone()) continue;
            if (isBlind(lastUs, probe.start())) return true;
            lastUs = probe.start();
        }
        return isBlind(lastUs, calm.end());
    }

    private boolean isBlind(long fromUs, long toUs) {
        long overUs = toUs - fromUs - PROBE_PERIOD_US - LIMIT_US;
        return overUs > 0 && overUs > stalls.stalledUs(fromUs, toUs, !steady, false);
    }

    private Judged judge(Call probe, long usualUs) {
        long waitUs = waitUs(probe);
        long endUs = probe.start() + waitUs;
        long extraUs = waitUs - usualUs;
        boolean write = probe.op().equals("write");
        long unexplainedUs = extraUs - stalls.stalledUs(probe.start(), endUs, !steady, write);
        boolean crowded = !steady && stalls.wasCrowded(probe.start(), endUs);
        boolean broken = false;
        if (unexplainedUs > LIMIT_US) {
            if (crowded && unexplainedUs <= crowdingUs(probe.start(), endUs, usualUs))
                doubts.add("a probe was slow while the machine was crowded");
            else if (busyMachine && !steady) doubts.add("a probe was slow on a machine that was said to be busy");
            else broken = true;
        } else if (extraUs > LIMIT_US && isOftenStalled(write)) {
            doubts.add("a probe was slow, and the machine stalled too often to tell why");
        }
        return new Judged(probe, waitUs, extraUs, unexplainedUs, crowded, broken);
    }

    /** The longest wait that crowding could be to blame for. */
    private long crowdingUs(long fromUs, long toUs, long usualUs) {
        long byControlUs = Math.clamp(CROWDING_FACTOR * stalls.cpuUs(fromUs, toUs), MIN_CROWDING_US, MAX_CROWDING_US);
        return Math.max(byControlUs, CROWDING_FACTOR * usualUs);
    }

    private boolean isOftenStalled(boolean orDisks) {
        long stalledUs = stalls.stalledUs(calm.start(), calm.end(), !steady, orDisks);
        return 100 * stalledUs > MAX_STALLED_PERCENT * (calm.end() - calm.start());
    }
}
