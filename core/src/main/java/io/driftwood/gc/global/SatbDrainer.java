package io.driftwood.gc.global;

import io.driftwood.gc.CycleState;
import io.driftwood.gc.GcContext;
import io.driftwood.gc.GcCounters;
import io.driftwood.gc.GcLog;
import io.driftwood.gc.GcLogRecord;
import io.driftwood.platform.Alarm;
import io.driftwood.wire.LongQueue;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * G9: keeps the remote SATB queue short, however long a cycle lasts. When it is filling, a leader sends all of it in
 * batches, and as each is acknowledged has the log drop it.
 *
 * <p>G11: it also has the log sort the unsorted cuts, a slice at a time.
 *
 * <p>It has an outbox of its own, which G5 does not look at: under load it may never be empty.
 */
final class SatbDrainer {
    /** Sending begins at this fraction of the bound. The rest is for what comes meanwhile. */
    private static final int BATCHES_IN_BOUND = 16;

    private static final int SLICE_REFS = 2048;
    private static final long PATIENCE_NS = 1_000_000_000;

    /** All that is on its way through the log may be applied in one turn. */
    private static final int MAX_UNAPPLIED_REFS = 8 * SLICE_REFS;

    private final int shard;
    private final CycleState state;
    private final GcLog log;
    private final GcContext context;
    private final GcCounters counters;
    private final ArrayDeque<Writer> spareFrames = new ArrayDeque<>();
    private final MarkFilter filter;

    /** Null until the remote SATB queue first fills in a cycle. */
    private @Nullable MarkOutbox outbox;

    /** The queue's end when it was last filling. Batches go on up to here. */
    private long goal;

    // Positions in the queue: the batch's end, how much of it is in the outbox, and what the log is to drop.
    private long end;
    private long queued;
    private long proposed;

    /** How many of the unsorted cuts the log has been asked to sort. */
    private long taken;

    private long movedAtNs;

    SatbDrainer(int shard, CycleState state, GcLog log, GcContext context, GcCounters counters) {
        this.shard = shard;
        this.state = state;
        this.log = log;
        this.context = context;
        this.counters = counters;
        this.filter = new MarkFilter(context.settings().filterSize());
    }

    void end() {
        outbox = null;
        goal = 0;
        taken = 0;
    }

    /** Returns whether it did any work. It needs no TRACE: a shard takes marks as soon as its barrier is on. */
    boolean slice(long nowNs, Alarm alarm) {
        if (!state.phase().isMarking()) return false;
        boolean took = proposeToSort();
        return drainRemote(nowNs, alarm) || took;
    }

    boolean proposeToSort() {
        LongQueue queue = state.unsortedCuts();
        taken = Math.max(taken, queue.start());
        if (taken == queue.end() || taken - queue.start() >= MAX_UNAPPLIED_REFS) return false;
        Writer record = GcLogRecord.SORT_CUTS.begin(log, 16);
        if (record == null) return false;
        taken = Math.min(
                queue.end(), taken + Math.min(SLICE_REFS, context.settings().sliceWork()));
        record.i64(state.cycle()).i64(taken);
        log.endRecord();
        return true;
    }

    private boolean drainRemote(long nowNs, Alarm alarm) {
        if (isFilling()) goal = state.remoteSatb().end();
        long start = state.remoteSatb().start();
        if ((outbox == null || start >= end) && start < goal) beginBatch(nowNs);
        MarkOutbox marks = outbox;
        if (marks == null || state.remoteSatb().start() >= end || proposed == end) return false;
        queued = Math.max(queued, start);
        boolean queues = queued < end && !marks.isFull();
        for (long stop = Math.min(end, queued + SLICE_REFS); queues && queued < stop; queued++) {
            long ref = state.remoteSatb().get(queued);
            if (filter.passes(ref)) marks.add(ref, 0);
        }
        // Not before: a mark that is only on its way dies with this leader, and the next one must find it queued.
        if (queued == end && marks.isEmpty()) return endBatch();
        alarm.ringWithin(marks.send(queued == end || marks.isFull(), nowNs), nowNs);
        return queues;
    }

    private boolean isFilling() {
        return state.remoteSatb().size() > context.settings().maxRemoteSatb() / BATCHES_IN_BOUND;
    }

    private void beginBatch(long nowNs) {
        if (outbox == null) {
            outbox = new MarkOutbox(shard, state.cycle(), context, counters, spareFrames, nowNs);
            filter.reset(state.presentShards());
        }
        queued = state.remoteSatb().start();
        proposed = queued;
        movedAtNs = nowNs;
        // A writer that waits for room gets it as each batch ends.
        int most = Math.max(SLICE_REFS, 2 * (context.settings().maxRemoteSatb() / BATCHES_IN_BOUND));
        end = Math.min(goal, queued + most);
    }

    private boolean endBatch() {
        if (proposeTrim(end)) proposed = end;
        return proposed == end;
    }

    /** All before this position must have been acknowledged. */
    boolean proposeTrim(long position) {
        Writer record = GcLogRecord.SATB_TRIM.begin(log, 16);
        if (record == null) return false;
        record.i64(state.cycle()).i64(position);
        log.endRecord();
        return true;
    }

    void acknowledged(int destination, long token, long nowNs) {
        if (outbox != null && outbox.acknowledge(destination, token, nowNs)) movedAtNs = nowNs;
    }

    /** Whether the queues will soon be shorter. They won't if a shard that they have marks for is silent. */
    boolean isMoving(long nowNs) {
        return outbox == null || outbox.isEmpty() || nowNs - movedAtNs < PATIENCE_NS;
    }
}
