package io.driftwood.collector;

import io.driftwood.heap.Heap;
import io.driftwood.platform.Alarm;
import io.driftwood.wire.Writer;

/** G6: a leader puts what it left unmarked into the log, a stretch at a time, and every member frees the same. */
final class Sweeper {
    private static final int STRETCHES_IN_FLIGHT = 16;
    private static final long NS_PER_OBJECT = 2000;
    /** In objects freed for each that is allocated. */
    private static final double SLOWEST_PACE = 2;

    private static final double FASTEST_PACE = 6;
    private static final double NEARLY_FULL = 0.8;

    /** A busy loop takes few turns, so it may make up for several in one. */
    private static final int MOST_BUDGETS_IN_A_STRETCH = 4;

    private final Heap heap;
    private final CycleState state;
    private final Marker marker;
    private final Proposer log;
    private final Surroundings around;
    private final Stretches stretches;

    /** The cycle that this leader has been told to sweep. */
    private long cycle;

    private boolean isSweeping;
    /** 0 if this leader has seen no ARM, which makes the mark seem long. */
    private long allocatedAtArm;

    private double pace;

    // Of the latest stretch.
    private int proposed;
    private long proposedNs;
    private long allocatedThen;

    Sweeper(Heap heap, CycleState state, Marker marker, Proposer log, Surroundings around) {
        this.around = around;
        this.heap = heap;
        this.state = state;
        this.marker = marker;
        this.log = log;
        this.stretches = new Stretches(heap, log, this::garbage, STRETCHES_IN_FLIGHT);
    }

    void armed() {
        allocatedAtArm = heap.allocated();
    }

    void begin(long nowNs) {
        if (cycle == state.cycle) return;
        cycle = state.cycle;
        proposed = 0;
        proposedNs = nowNs;
        isSweeping = true;
        pace = leisurelyPace();
        stretches.begin(state.opening ? 0 : heap.words());
    }

    /**
     * Every member frees the garbage, two of them on a core that a disk's thread needs, and requests wait meanwhile. So
     * a sweep takes all the time until the coordinator will want the next cycle. All amounts here are in objects.
     */
    private double leisurelyPace() {
        if (heap.bytes() > NEARLY_FULL * around.routes().limitBytes(heap.shard())) return FASTEST_PACE;
        int percent = around.settings().garbagePercent();
        double allowed = (double) heap.objects() * percent / (100 + percent);
        double bornInMark = (double) (heap.allocated() - allocatedAtArm);
        double bornInCycle = allowed - CollectorSettings.MARGIN * bornInMark;
        double bornInSweep = bornInCycle - bornInMark;
        return bornInSweep > 0 ? Math.clamp(bornInCycle / bornInSweep, SLOWEST_PACE, FASTEST_PACE) : FASTEST_PACE;
    }

    /** Proposes the next stretch, of about so many objects unless it is behind. Returns whether it did any work. */
    boolean slice(int budget, long nowNs, Alarm alarm) {
        if (!isSweeping || stretches.isAhead()) return false;
        // A new ARM cancels an unfinished sweep: the mark bits are about to mean something else.
        if (cycle != state.cycle || state.phase.isOver()) {
            isSweeping = false;
            return false;
        }
        long earned =
                Math.max((nowNs - proposedNs) / NS_PER_OBJECT, (long) (pace * (heap.allocated() - allocatedThen)));
        long due = Math.min(proposed, budget);
        if (earned < due) {
            alarm.ringWithin((due - earned) * NS_PER_OBJECT, nowNs);
            return false;
        }
        if (!stretches.seek()) {
            if (!stretches.isDone()) return true;
            isSweeping = !proposeEnd(Phase.SWEPT);
            return !isSweeping;
        }
        Writer record = Step.SWEEP.begin(log, 12 + 8 * Stretches.MAX_WORDS);
        if (record == null) return false;
        record.i64(cycle).i32(stretches.nextWord());
        int wanted = Math.clamp(earned, budget, MOST_BUDGETS_IN_A_STRETCH * budget);
        proposed = 0;
        proposedNs = nowNs;
        allocatedThen = heap.allocated();
        while (proposed < wanted && stretches.hasRoom()) {
            long word = stretches.take();
            record.i64(word);
            proposed += Long.bitCount(word);
        }
        stretches.propose();
        return true;
    }

    private long garbage(int word) {
        return heap.live().word(word) & ~marker.markedWord(word) & ~state.bornSinceArm.word(word);
    }

    boolean proposeEnd(Phase outcome) {
        Writer record = Step.END.begin(log, 9);
        if (record == null) return false;
        record.i64(state.cycle).code(outcome);
        log.endRecord();
        return true;
    }
}
