package io.driftwood.gc.global;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.gc.CycleState;
import io.driftwood.gc.GcContext;
import io.driftwood.gc.GcLog;
import io.driftwood.gc.GcLogRecord;
import io.driftwood.gc.Phase;
import io.driftwood.gc.SweepBatcher;
import io.driftwood.heap.Heap;
import io.driftwood.platform.Alarm;
import io.driftwood.wire.Writer;

/** G6: once the mark is in the log, whoever leads says which slots are to be swept next, and every member frees the same. */
public final class Sweeper {
    private static final int BATCHES_IN_FLIGHT = 16;
    private static final long NS_PER_WORK = 2000;
    /** In {@link SweepBatcher#work} for each object that is allocated. */
    private static final double SLOWEST_PACE = 2;

    private static final double FASTEST_PACE = 6;
    private static final double NEARLY_FULL = 0.8;

    /** A busy loop takes few turns, so it may make up for several in one. */
    private static final int MAX_BUDGETS_IN_A_BATCH = 4;

    private final Heap heap;
    private final CycleState state;
    private final GcLog log;
    private final GcContext context;
    private final SweepBatcher batcher;

    /** The cycle that this leader has begun to sweep. */
    private long cycle;

    private boolean isSweeping;
    /** 0 if this leader has seen no BARRIER_ON, which makes the mark seem long. */
    private long allocatedAtStart;

    private double pace;

    // Of the latest batch.
    private int proposed;
    private long proposedNs;
    private long allocatedThen;

    public Sweeper(Heap heap, CycleState state, GcLog log, GcContext context) {
        this.context = context;
        this.heap = heap;
        this.state = state;
        this.log = log;
        this.batcher = new SweepBatcher(heap, log, state::garbage, BATCHES_IN_FLIGHT);
    }

    public void onBarrierOn() {
        allocatedAtStart = heap.allocated();
    }

    private void begin(long nowNs) {
        cycle = state.cycle();
        proposed = 0;
        proposedNs = nowNs;
        isSweeping = true;
        pace = leisurelyPace();
        batcher.begin(heap.words());
    }

    /**
     * Every member frees the garbage, two of them on a core that a disk's thread needs, and requests wait meanwhile. So
     * a sweep takes all the time until the coordinator will want the next cycle. All amounts here are in objects.
     */
    private double leisurelyPace() {
        if (heap.bytes() > NEARLY_FULL * log.limitBytes()) return FASTEST_PACE;
        int percent = context.settings().garbagePercent();
        double allowed = (double) heap.objects() * percent / (100 + percent);
        double allocatedInMark = (double) (heap.allocated() - allocatedAtStart);
        double allocatedInCycle = allowed - CollectorSettings.MARGIN * allocatedInMark;
        double allocatedInSweep = allocatedInCycle - allocatedInMark;
        return allocatedInSweep > 0
                ? Math.clamp(allocatedInCycle / allocatedInSweep, SLOWEST_PACE, FASTEST_PACE)
                : FASTEST_PACE;
    }

    /** Proposes the next batch, of about so much work unless it is behind. Returns whether it did any work. */
    public boolean slice(int budget, long nowNs, Alarm alarm) {
        if (state.phase() == Phase.SWEEPING && cycle != state.cycle()) begin(nowNs);
        if (!isSweeping || batcher.isAhead()) return false;
        // A new BARRIER_ON cancels an unfinished sweep: the mark bits are about to mean something else.
        if (cycle != state.cycle() || state.phase().isOver()) {
            isSweeping = false;
            return false;
        }
        long earned = Math.max((nowNs - proposedNs) / NS_PER_WORK, (long) (pace * (heap.allocated() - allocatedThen)));
        long due = Math.min(proposed, budget);
        if (earned < due) {
            alarm.ringWithin((due - earned) * NS_PER_WORK, nowNs);
            return false;
        }
        if (!batcher.seek()) {
            if (!batcher.isDone()) return true;
            isSweeping = !proposeEnd(Phase.SWEPT);
            return !isSweeping;
        }
        Writer record = GcLogRecord.SWEEP.begin(log, 16);
        if (record == null) return false;
        record.i64(cycle).i32(batcher.nextSlot());
        int wanted = Math.clamp(earned, budget, MAX_BUDGETS_IN_A_BATCH * budget);
        proposedNs = nowNs;
        allocatedThen = heap.allocated();
        while (batcher.work() < wanted && batcher.hasRoom()) batcher.take();
        proposed = batcher.work();
        record.i32(batcher.nextSlot());
        batcher.propose();
        return true;
    }

    public boolean proposeEnd(Phase outcome) {
        Writer record = GcLogRecord.END.begin(log, 9);
        if (record == null) return false;
        record.i64(state.cycle()).code(outcome);
        log.endRecord();
        return true;
    }
}
