package io.driftwood.gc.global;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.gc.CycleState;
import io.driftwood.gc.GcContext;
import io.driftwood.gc.GcCounters;
import io.driftwood.gc.GcLog;
import io.driftwood.gc.GcLogRecord;
import io.driftwood.gc.Phase;
import io.driftwood.gc.RootProvider;
import io.driftwood.gc.Tracer;
import io.driftwood.heap.Bitmap;
import io.driftwood.heap.Heap;
import io.driftwood.platform.Alarm;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's part in the global mark (G3 to G5): tri-colour marking, in which an edge to another shard becomes a message,
 * as in Hudak and Keller's marking tree. There is no tree here: a mark is acknowledged once it is in the receiver's log,
 * not once all that it leads to is marked, and the coordinator detects the end.
 *
 * <p>G8. Whatever is marked here can be reached from the pins or the mark roots, committed or proposed, along local edges
 * that still exist: the barrier makes a mark root of the target of every edge or pin that goes. So a new
 * leader finds it all again, and a mark for an object that is marked already needs no place in the log.
 */
public final class Marker implements Tracer.Policy {
    private final Heap heap;
    private final CycleState state;
    private final RootProvider roots;
    private final GcLog log;
    private final GcContext context;
    private final GcCounters counters;
    private final Tracer tracer;
    private final MarkFilter filter;
    private final SatbDrainer drainer;
    private final long[] arrivals = new long[128];

    /** Null unless this leader has marks for the current cycle. */
    private @Nullable MarkOutbox outbox;

    private long activityCount;

    /** How much of the remote SATB queue has gone into the outbox, and how much of it dates from before the latest activity. */
    private long satbQueued;

    private long satbDue;

    public Marker(Heap heap, CycleState state, RootProvider roots, GcLog log, GcContext context, GcCounters counters) {
        this.heap = heap;
        this.state = state;
        this.roots = roots;
        this.log = log;
        this.context = context;
        this.counters = counters;
        this.tracer = new Tracer(heap, this);
        this.filter = new MarkFilter(context.settings().filterSize());
        this.drainer = new SatbDrainer(heap.shard(), state, log, context, counters);
    }

    /** At TRACE, or when a new leader finds a mark under way. */
    public void begin() {
        outbox = new MarkOutbox(
                heap.shard(), state.cycle(), context, counters, context.loop().nanoTime());
        filter.clear();
        tracer.setScansGarbage(!state.boundary().isNone());
        tracer.begin(state.isOpening() ? null : roots.walkPins());
        satbQueued = state.remoteSatb().start();
        // G5. The last leader may have scanned objects whose marks it never sent, so the whole queue is due again.
        countActivity();
    }

    /** G8 lets a leader start from the replicated state at any time, and so take each word of it at a different one. */
    @Override
    public long grey(int word) {
        // Q1: a cycle that opens an outage boundary frees nothing, so it has nothing to trace.
        return state.isOpening() ? 0 : state.markRoots().word(word) | state.preOutage(word);
    }

    @Override
    public long black(int word) {
        return state.allocatedBlack().word(word);
    }

    public void end() {
        outbox = null;
        drainer.end();
    }

    /** G9: what has left the remote SATB queue was acknowledged, which is all that G5 asks of it. */
    public void satbTrimmed() {
        satbQueued = Math.max(satbQueued, state.remoteSatb().start());
        satbDue = Math.max(satbDue, state.remoteSatb().start());
    }

    private boolean isTracing() {
        return outbox != null && state.phase() == Phase.TRACING;
    }

    public void onAllocate(int slot) {
        if (outbox != null) tracer.markBlack(slot);
    }

    public void onMarkRoot(int slot) {
        if (isTracing()) tracer.shade(slot);
    }

    /** Whether the mark bits are of the current cycle. */
    boolean hasMarks() {
        return outbox != null;
    }

    long markedWord(int word) {
        return tracer.marked().word(word);
    }

    /**
     * G5. An edge that is cut before its holder is scanned is queued before this activity, and must be acknowledged. One
     * that is cut later was seen by the scan. So marks queued after the latest activity are not waited for, which is why
     * traffic cannot keep a mark from ending.
     */
    private void countActivity() {
        check(satbQueued <= state.remoteSatb().end(), "G9: the queue is not restarted under a mark");
        activityCount++;
        satbDue = state.remoteSatb().end();
    }

    public long activityCount() {
        return activityCount;
    }

    public boolean isPassive() {
        return outbox != null && isTracing() && !tracer.hasGrey() && satbQueued == satbDue && outbox.isEmpty();
    }

    /** The filter and the outbox are this leader's alone, so a repeat that is dropped still waits for the first (G4). */
    @Override
    public void remote(long ref) {
        if (outbox != null && state.takesPart(Refs.shard(ref)) && !filter.isRepeat(ref)) outbox.add(ref);
    }

    /** Does a slice of marking if there is any to do, and sends what is ready. Returns whether it did a slice. */
    public boolean slice(int budget, long nowNs, Alarm alarm) {
        boolean drained = drainer.slice(nowNs, alarm);
        return mark(budget, nowNs, alarm) || drained;
    }

    private boolean mark(int budget, long nowNs, Alarm alarm) {
        MarkOutbox marks = outbox;
        if (marks == null || !isTracing()) return false;
        boolean scans = canScan();
        if (scans && tracer.hasGrey()) {
            tracer.scan(budget);
            countActivity();
        }
        for (long stop = Math.min(satbDue, satbQueued + budget); scans && satbQueued < stop; satbQueued++) {
            remote(state.remoteSatb().get(satbQueued));
        }
        if (!marks.isEmpty()) alarm.ringWithin(marks.send(!canScan(), nowNs), nowNs);
        return scans;
    }

    public boolean canScan() {
        return outbox != null && isTracing() && !outbox.isFull() && (tracer.hasGrey() || satbQueued < satbDue);
    }

    /**
     * G4. Tracing starts at once, so a chain across shards advances at the speed of the network. Only the
     * acknowledgement waits for the log: until then the sender is not passive, and will tell the next leader.
     */
    public void receive(long cycle, long[] refs, int count, Runnable acknowledge) {
        if (count > MessageType.MAX_REFS) throw new MalformedException("too many marks in one frame");
        if (cycle != state.cycle() || !state.phase().isMarking()) return;
        Writer record = GcLogRecord.MARK_ROOTS.begin(log, 8 + 4 * count);
        if (record == null) return;
        record.i64(cycle);
        boolean tracing = isTracing();
        Bitmap known = tracing ? tracer.marked() : state.markRoots();
        for (int left = count; left > 0; ) {
            int news = 0;
            for (; left > 0 && news < arrivals.length; left--) {
                arrivals[news] = refs[count - left];
                if (!known.get(Refs.slot(arrivals[news]))) news++;
            }
            // A loop of its own, so that the cache misses overlap.
            for (int i = 0; i < news; i++) if (!heap.contains(arrivals[i])) arrivals[i] = Refs.NULL;
            for (int i = 0; i < news; i++) {
                if (arrivals[i] == Refs.NULL) continue;
                record.i32(Refs.slot(arrivals[i]));
                if (tracing) tracer.shade(Refs.slot(arrivals[i]));
            }
        }
        log.endRecord();
        counters.marksReceived += count;
        log.afterApply(acknowledge);
    }

    public void acknowledged(int destination, long cycle, long token) {
        // G7: a mark of another cycle went into mark roots that have been cleared since.
        if (cycle != state.cycle()) return;
        long nowNs = context.loop().nanoTime();
        if (outbox != null) outbox.acknowledge(destination, token, nowNs);
        drainer.acknowledged(destination, token, nowNs);
    }

    public long residentBytes() {
        return tracer.residentBytes();
    }
}
