package io.driftwood.bench.load;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;

/** One planner's failures in the measured part of a run, beside the time that its machine was given. */
public final class PlannerAccount {
    /** A planner is starved while the host has taken this share of its machine, or more. It was fixed before any run (journal/audit-in-pieces.md). */
    public static final double STARVED_SHARE = 0.5;

    /** That is over a call's deadline, which is as far back as a call that fails now can have been held up. */
    public static final int STARVED_WINDOW_S = 5;

    private final String name;
    private final Deque<MachineTime> window = new ArrayDeque<>();
    private final Map<String, Long> failuresStarved = new TreeMap<>();
    private MachineTime machine = MachineTime.NONE;
    private double stolenLately;
    private double stolenAtWorst;
    private int seconds;
    private int starvedSeconds;
    private long ended;
    private long failed;
    private long failedStarved;

    PlannerAccount(String name) {
        this.name = name;
    }

    void addSecond(MachineTime second, boolean isMeasured) {
        window.addLast(second);
        if (window.size() > STARVED_WINDOW_S) window.removeFirst();
        stolenLately =
                window.stream().reduce(MachineTime.NONE, MachineTime::plus).stolenShare();
        if (!isMeasured) return;
        machine = machine.plus(second);
        stolenAtWorst = Math.max(stolenAtWorst, stolenLately);
        seconds++;
        if (isStarved()) starvedSeconds++;
    }

    /** Replans that ended in the latest second, or after the last. */
    void add(Tally tally) {
        ended += tally.ended();
        failed += tally.failed();
        if (!isStarved()) return;
        failedStarved += tally.failed();
        tally.failures().forEach((kind, count) -> failuresStarved.merge(kind, count, Long::sum));
    }

    boolean isStarved() {
        return stolenLately >= STARVED_SHARE;
    }

    /** Its process and its machine. */
    public String name() {
        return name;
    }

    public MachineTime machine() {
        return machine;
    }

    /** The largest share that was stolen in any window. */
    public double stolenAtWorst() {
        return stolenAtWorst;
    }

    public int seconds() {
        return seconds;
    }

    public int starvedSeconds() {
        return starvedSeconds;
    }

    public long ended() {
        return ended;
    }

    public long failed() {
        return failed;
    }

    public long failedStarved() {
        return failedStarved;
    }

    public long failedStarved(String kind) {
        return failuresStarved.getOrDefault(kind, 0L);
    }
}
