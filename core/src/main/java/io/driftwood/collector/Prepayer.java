package io.driftwood.collector;

import io.driftwood.platform.Alarm;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * G9: keeps {@code owed} short, however long a cycle lasts. When it is filling, a leader sends all of it as one
 * instalment, and once that is acknowledged has the log drop it.
 *
 * <p>It has an outbox of its own, which G5 does not look at: under load it may never be empty.
 */
final class Prepayer {
    /** An instalment begins at this fraction of the bound. The rest is for what comes while it is under way. */
    private static final int INSTALMENTS_IN_BOUND = 16;

    private static final int SLICE_REFS = 2048;

    private final int shard;
    private final CycleState state;
    private final Proposer log;
    private final Surroundings around;
    private final Counters counters;
    private final MarkFilter filter;

    /** Null until {@code owed} first fills in a cycle. */
    private @Nullable Outbox outbox;

    // Positions in owed: the instalment's end, how much of it is in the outbox, and what the log has been asked to
    // drop.
    private long end;
    private long queued;
    private long proposed;

    Prepayer(int shard, CycleState state, Proposer log, Surroundings around, Counters counters) {
        this.shard = shard;
        this.state = state;
        this.log = log;
        this.around = around;
        this.counters = counters;
        this.filter = new MarkFilter(around.settings().filterSize());
    }

    void end() {
        outbox = null;
    }

    /** Returns whether it did any work. It needs no TRACE: a shard takes marks from its ARM on, and none before. */
    boolean slice(long nowNs, Alarm alarm) {
        if (!state.phase.isMarking()) return false;
        if ((outbox == null || state.owed.start() >= end) && isFilling()) beginInstalment(nowNs);
        Outbox marks = outbox;
        if (marks == null || state.owed.start() >= end || proposed == end) return false;
        boolean queues = queued < end && !marks.isFull();
        for (long stop = Math.min(end, queued + SLICE_REFS); queues && queued < stop; queued++) {
            long ref = state.owed.get(queued);
            if (!filter.isRepeat(ref)) marks.add(ref);
        }
        // Not before: a mark that is only on its way dies with this leader, and the next one must find it in owed.
        if (queued == end && marks.isEmpty()) return proposePaid();
        alarm.ringWithin(marks.send(queued == end || marks.isFull(), nowNs), nowNs);
        return queues;
    }

    private boolean isFilling() {
        return state.owed.size() > around.settings().maxOwed() / INSTALMENTS_IN_BOUND;
    }

    private void beginInstalment(long nowNs) {
        if (outbox == null) {
            outbox = new Outbox(shard, state.cycle, around, counters, nowNs);
            filter.clear();
        }
        queued = state.owed.start();
        proposed = queued;
        end = state.owed.end();
    }

    private boolean proposePaid() {
        Writer record = Step.PAID.begin(log, 16);
        if (record == null) return false;
        record.i64(state.cycle).i64(end);
        log.endRecord();
        proposed = end;
        return true;
    }

    void acknowledged(int destination, long token, long nowNs) {
        if (outbox != null) outbox.acknowledge(destination, token, nowNs);
    }
}
