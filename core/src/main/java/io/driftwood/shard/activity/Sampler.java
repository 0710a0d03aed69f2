package io.driftwood.shard.activity;

import io.driftwood.heap.Heap;
import io.driftwood.platform.Loop;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.access.Touches;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Refs;
import io.driftwood.wire.activity.Culprit;
import io.driftwood.wire.activity.HotSpot.Event;
import io.driftwood.wire.activity.ShardSample;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks at some of a leader's requests, for as long as an operator has asked. It begins with all of them, so that a shard with few is
 * counted exactly, and takes a smaller share as more go by. Each that it takes stands for the average gap at that time.
 */
public final class Sampler implements Touches {
    private static final int MAX_GAP = 32;
    private static final int REQUESTS_PER_STEP = 2048;

    /** M4: of a request that uses more objects, the rest are not counted. */
    private static final int MAX_TOUCHED = 64;

    private static final byte[] NO_KEY = {};

    private final Heap heap;
    private final Mutator mutator;
    private final Loop loop;
    private final SplittableRandom random;
    private final List<Sample> running = new ArrayList<>();

    private long requests;
    private long requestsAtLatestStart;
    private int untilNext;
    private int weight = 1;

    // Of the request that is being sampled.
    private final long[] touched = new long[MAX_TOUCHED];
    private final boolean[] isWritten = new boolean[MAX_TOUCHED];
    private int touchedCount;
    private boolean isSampling;
    private boolean hasFailed;
    private int program;

    /** One operator's. */
    static final class Sample {
        private final FrequentSpots reads = new FrequentSpots();
        private final FrequentSpots writes = new FrequentSpots();
        private final FrequentSpots contended = new FrequentSpots();
        private long beganNs;
        private long requestsBefore;

        @Nullable
        ShardSample result;
    }

    Sampler(Heap heap, Mutator mutator, Loop loop) {
        this.heap = heap;
        this.mutator = mutator;
        this.loop = loop;
        this.random = new SplittableRandom(loop.nanoTime());
    }

    boolean isIdle() {
        return running.isEmpty();
    }

    Sample begin() {
        Sample sample = new Sample();
        sample.beganNs = loop.nanoTime();
        sample.requestsBefore = requests;
        running.add(sample);
        requestsAtLatestStart = requests;
        untilNext = 1;
        weight = 1;
        return sample;
    }

    void end(Sample sample) {
        running.remove(sample);
        sample.result = new ShardSample(
                (loop.nanoTime() - sample.beganNs) / 1_000_000,
                requests - sample.requestsBefore,
                Stream.of(sample.reads, sample.writes, sample.contended)
                        .flatMap(table -> table.most(ShardSample.MAX_LISTED))
                        .toList());
    }

    public void beginRequest(int ofProgram) {
        requests++;
        if (--untilNext > 0) return;
        isSampling = true;
        hasFailed = false;
        touchedCount = 0;
        program = ofProgram;
        mutator.touches = this;
    }

    @Override
    public void read(long ref) {
        placeOf(ref);
    }

    @Override
    public void write(long ref) {
        int place = placeOf(ref);
        if (place >= 0) isWritten[place] = true;
    }

    private int placeOf(long ref) {
        for (int i = touchedCount - 1; i >= 0; i--) if (touched[i] == ref) return i;
        if (touchedCount == MAX_TOUCHED) return -1;
        touched[touchedCount] = ref;
        isWritten[touchedCount] = false;
        return touchedCount++;
    }

    /** The request has no effect, so it has only read. */
    public void failed() {
        hasFailed = true;
    }

    public boolean isSampling() {
        return isSampling;
    }

    /** Of a request that is being sampled. */
    public void contended(Outcome outcome, Culprit where, Supplier<byte[]> key) {
        if (where.object() == Refs.NULL) return;
        Event event =
                outcome == Outcome.LOCKED ? Event.LOCK_WAIT : outcome == Outcome.CLAIMED ? Event.QUEUE : Event.CONFLICT;
        for (Sample sample : running) sample.contended.add(event, where, key, program, weight);
    }

    /** @param mayWrite whether it came in a WRITE frame */
    public void endRequest(boolean mayWrite) {
        if (!isSampling) return;
        isSampling = false;
        mutator.touches = null;
        for (int i = 0; i < touchedCount; i++) count(touched[i], isWritten[i], mayWrite);
        weight = (int) Math.min(MAX_GAP, 1 + (requests - requestsAtLatestStart) / REQUESTS_PER_STEP);
        // At random, or a program that repeats a few kinds of request in turn might show only one.
        untilNext = random.nextInt(1, 2 * weight);
    }

    private void count(long ref, boolean isEdited, boolean mayWrite) {
        if (!heap.contains(ref)) return;
        int type = heap.type(Refs.slot(ref));
        // A channel has no fields to edit, and whatever is logged for one changes its queue.
        boolean wrote = !hasFailed && (isEdited || (mayWrite && type == ObjectLayout.CHANNEL));
        Culprit where = Culprit.of(ref, type);
        for (Sample sample : running) {
            if (wrote) sample.writes.add(Event.WRITE, where, () -> NO_KEY, program, weight);
            else sample.reads.add(Event.READ, where, () -> NO_KEY, program, weight);
        }
    }
}
