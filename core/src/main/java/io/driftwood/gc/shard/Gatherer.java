package io.driftwood.gc.shard;

import io.driftwood.gc.CycleState;
import io.driftwood.gc.GcLog;
import io.driftwood.gc.GcLogRecord;
import io.driftwood.gc.Phase;
import io.driftwood.gc.SatbBarrier;
import io.driftwood.heap.Heap;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.GatherMessage;

/**
 * G17: a leader's taking of programs' marks for other shards, so that reports do not cost a packet for each program and shard.
 *
 * <ol>
 *   <li>It logs them. Every member then takes them as references that its barrier has caught, so they join the remote SATB queue.
 *   <li>It acknowledges them if TRACE has not been applied by then.
 *   <li>All that is in that queue at TRACE is due (G5), under this leader or a later one. It leaves with the mark's other batches, where
 *       what many programs hold goes once.
 * </ol>
 */
public final class Gatherer {
    /** Of the queue's bound. What they take is no room for wide writes (G9), and a full queue loses the cycle (G7). */
    private static final double MAX_FULLNESS = 0.125;

    private final Heap heap;
    private final CycleState state;
    private final GcLog log;
    private int unappliedRefs;

    Gatherer(Heap heap, CycleState state, GcLog log) {
        this.heap = heap;
        this.state = state;
        this.log = log;
    }

    /** False if the program had better send them to their own shards. Marks that are dropped are sent again. */
    public boolean take(GatherMessage marks, Runnable acknowledge) {
        long[] refs = marks.refs();
        if (refs.length > MessageType.MAX_REFS) throw new MalformedException("too many marks in one frame");
        if (!isBeforeTrace(state, marks.cycle())
                || state.remoteSatbFullness(unappliedRefs + refs.length) > MAX_FULLNESS) return false;
        Writer record = GcLogRecord.GATHERED.begin(log, Long.BYTES * (1 + refs.length));
        if (record == null) return true;
        record.i64(marks.cycle());
        // The barrier marks by slot, and after a loss a dead reference's slot may be another object's.
        for (long ref : refs) if (!heap.isLocal(ref) || heap.contains(ref)) record.i64(ref);
        log.endRecord();
        unappliedRefs += refs.length;
        log.afterApply(() -> {
            unappliedRefs -= refs.length;
            if (isBeforeTrace(state, marks.cycle())) acknowledge.run();
        });
        return true;
    }

    /** On every member. */
    static void apply(Reader record, CycleState state, SatbBarrier barrier) {
        if (!isBeforeTrace(state, record.i64())) return;
        while (record.hasMore()) barrier.enqueue(record.i64());
    }

    /** G5 does not wait for what joins the queue later. */
    private static boolean isBeforeTrace(CycleState state, long cycle) {
        return cycle == state.cycle() && state.phase() == Phase.BARRIER_ON;
    }
}
