package io.driftwood.collector;

import io.driftwood.heap.Bitmap;
import io.driftwood.heap.Heap;
import io.driftwood.platform.Alarm;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Message;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's part in the global mark (G3 to G5).
 *
 * <p>G8. Whatever is marked here can be reached from the pins, the committed {@code seeds}, or seeds that have been
 * proposed, along local edges that still exist: the barrier seeds the target of every edge or pin that goes. So a new
 * leader finds it all again, and a mark for an object that is marked already needs no place in the log.
 */
final class Marker implements Tracer.Kind {
    private final Heap heap;
    private final CycleState state;
    private final Owner owner;
    private final Proposer log;
    private final Surroundings around;
    private final Counters counters;
    private final Tracer tracer;
    private final MarkFilter filter;
    private final Prepayer prepayer;
    private final long[] arrivals = new long[128];

    /** Null unless this leader has marks for the current cycle. */
    private @Nullable Outbox outbox;

    private long work;

    /** How much of {@code owed} has gone into the outbox, and how much of it dates from before the latest work. */
    private long owedQueued;

    private long owedDue;

    Marker(Heap heap, CycleState state, Owner owner, Proposer log, Surroundings around, Counters counters) {
        this.heap = heap;
        this.state = state;
        this.owner = owner;
        this.log = log;
        this.around = around;
        this.counters = counters;
        this.tracer = new Tracer(heap, this);
        this.filter = new MarkFilter(around.settings().filterSize());
        this.prepayer = new Prepayer(heap.shard(), state, log, around, counters);
    }

    /** At TRACE, or when a new leader finds a mark under way. */
    void begin() {
        outbox = new Outbox(
                heap.shard(), state.cycle, around, counters, around.loop().nanoTime());
        filter.clear();
        tracer.scansGarbage = !state.kept.isNone();
        tracer.begin(state.opening ? null : owner.walkPins());
        owedQueued = state.owed.start();
        // G5. The last leader may have done work whose marks it never sent, so all of owed is due again.
        countWork();
    }

    /** G8 lets a leader start from the replicated state at any time, and so take each word of it at a different one. */
    @Override
    public long grey(int word) {
        // Q1: a cycle that opens a horizon frees nothing, so it has nothing to trace.
        return state.opening ? 0 : state.seeds.word(word) | state.old(word);
    }

    @Override
    public long black(int word) {
        return state.bornSinceTrace.word(word);
    }

    void end() {
        outbox = null;
        prepayer.end();
    }

    /** G9: what has left {@code owed} was acknowledged, which is all that G5 asks of it. */
    void paid() {
        owedQueued = Math.max(owedQueued, state.owed.start());
        owedDue = Math.max(owedDue, state.owed.start());
    }

    private boolean isTracing() {
        return outbox != null && state.phase == Phase.TRACING;
    }

    void born(int slot) {
        if (outbox != null) tracer.marked.set(slot);
    }

    void seeded(int slot) {
        if (isTracing()) tracer.shade(slot);
    }

    long markedWord(int word) {
        return tracer.marked.word(word);
    }

    /**
     * G5. An edge that is cut before its holder is scanned is owed before this work, and must be acknowledged. One
     * that is cut later was seen by the scan. So marks owed after the latest work are not waited for, which is why
     * traffic cannot keep a mark from ending.
     */
    private void countWork() {
        work++;
        owedDue = state.owed.end();
    }

    long work() {
        return work;
    }

    boolean isQuiet() {
        return outbox != null && isTracing() && !tracer.hasGrey() && owedQueued == owedDue && outbox.isEmpty();
    }

    /** The filter and the outbox are this leader's alone, so a repeat that is dropped still waits for the first (G4). */
    @Override
    public void remote(long ref) {
        if (outbox != null && state.present.get(Refs.shard(ref)) && !filter.isRepeat(ref)) outbox.add(ref);
    }

    /** Does a slice of marking if there is any to do, and sends what is ready. Returns whether it did a slice. */
    boolean slice(int budget, long nowNs, Alarm alarm) {
        boolean prepaid = prepayer.slice(nowNs, alarm);
        return mark(budget, nowNs, alarm) || prepaid;
    }

    private boolean mark(int budget, long nowNs, Alarm alarm) {
        Outbox marks = outbox;
        if (marks == null || !isTracing()) return false;
        boolean scans = canScan();
        if (scans && tracer.hasGrey()) {
            tracer.scan(budget);
            countWork();
        }
        for (long stop = Math.min(owedDue, owedQueued + budget); scans && owedQueued < stop; owedQueued++) {
            remote(state.owed.get(owedQueued));
        }
        if (!marks.isEmpty()) alarm.ringWithin(marks.send(!canScan(), nowNs), nowNs);
        return scans;
    }

    boolean canScan() {
        return outbox != null && isTracing() && !outbox.isFull() && (tracer.hasGrey() || owedQueued < owedDue);
    }

    /**
     * G4. Tracing starts at once, so a chain across shards advances at the speed of the network. Only the
     * acknowledgement waits for the log: until then the sender is not quiet, and will tell the next leader.
     */
    void receive(long cycle, long[] refs, int count, Runnable acknowledge) {
        if (count > Message.MAX_REFS) throw new MalformedException("too many marks in one frame");
        if (cycle != state.cycle || !state.phase.isMarking()) return;
        Writer record = Step.SEED.begin(log, 8 + 4 * count);
        if (record == null) return;
        record.i64(cycle);
        boolean tracing = isTracing();
        Bitmap known = tracing ? tracer.marked : state.seeds;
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

    void acknowledged(int destination, long cycle, long token) {
        // G7: a mark of another cycle went into seeds that have been cleared since.
        if (cycle != state.cycle) return;
        long nowNs = around.loop().nanoTime();
        if (outbox != null) outbox.acknowledge(destination, token, nowNs);
        prepayer.acknowledged(destination, token, nowNs);
    }

    long residentBytes() {
        return tracer.residentBytes();
    }
}
