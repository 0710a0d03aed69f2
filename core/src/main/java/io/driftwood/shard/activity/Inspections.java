package io.driftwood.shard.activity;

import io.driftwood.gc.TurnBudget;
import io.driftwood.heap.Heap;
import io.driftwood.platform.Loop;
import io.driftwood.shard.access.Mutator;
import io.driftwood.wire.activity.ShardSample;
import io.driftwood.wire.activity.ShardUsage;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The samples and scans that operators have asked of one leader. Each is known by a number that its operator made up, who asks again until it
 * is done. So a repeat does no harm, and one whose operator has gone lapses by itself.
 */
public final class Inspections {
    private static final int MAX_UNFINISHED = 4;
    private static final int MAX_FINISHED = 8;
    private static final long KEEP_NS = 60_000_000_000L;

    private final Heap heap;
    private final Loop loop;
    private final TurnBudget turn;
    private final Sampler sampler;
    private final Consumer<@Nullable Sampler> install;

    private final Map<Long, Sampler.Sample> samples = new HashMap<>();
    private final Map<Long, UsageScan> scans = new HashMap<>();
    private final ArrayDeque<Long> unfinishedScans = new ArrayDeque<>();
    private final ArrayDeque<Long> finished = new ArrayDeque<>();
    private boolean isClosed;

    /** @param install is given what is to be shown each request, or null while there is nothing */
    public Inspections(Heap heap, Mutator mutator, Loop loop, TurnBudget turn, Consumer<@Nullable Sampler> install) {
        this.heap = heap;
        this.loop = loop;
        this.turn = turn;
        this.sampler = new Sampler(heap, mutator, loop);
        this.install = install;
    }

    /** Begins it, unless it has begun. Null until it is done. */
    public @Nullable ShardSample sample(long number, long spanMs) {
        if (spanMs < 1 || spanMs > ShardSample.MAX_SPAN_MS)
            throw new IllegalArgumentException("A sample lasts from 1 to " + ShardSample.MAX_SPAN_MS + " ms.");
        Sampler.Sample known = samples.get(number);
        if (known != null) return known.result;
        checkRoomFor(number);
        Sampler.Sample sample = sampler.begin();
        samples.put(number, sample);
        install.accept(sampler);
        loop.schedule(spanMs * 1_000_000, () -> {
            if (isClosed) return;
            sampler.end(sample);
            if (sampler.isIdle()) install.accept(null);
            keepAWhile(number);
        });
        return null;
    }

    /** The same for a scan. */
    public @Nullable ShardUsage usage(long number) {
        UsageScan known = scans.get(number);
        if (known != null) return known.result;
        checkRoomFor(number);
        scans.put(number, new UsageScan(heap));
        unfinishedScans.add(number);
        return null;
    }

    private void checkRoomFor(long number) {
        if (samples.containsKey(number) || scans.containsKey(number))
            throw new IllegalArgumentException("That number is in use.");
        if (samples.size() + scans.size() - finished.size() >= MAX_UNFINISHED)
            throw new IllegalArgumentException(
                    "The shard has " + MAX_UNFINISHED + " samples or scans under way. Try again when one has ended.");
    }

    private void keepAWhile(long number) {
        if (finished.size() == MAX_FINISHED) forget(finished.getFirst());
        finished.add(number);
        loop.schedule(KEEP_NS, () -> forget(number));
    }

    private void forget(long number) {
        if (!finished.remove(number)) return;
        samples.remove(number);
        scans.remove(number);
    }

    /** Returns whether it did anything. M4: the time comes out of the collector's, which bounds the sum for all of a loop's shards. */
    public boolean slice() {
        Long number = unfinishedScans.peek();
        UsageScan scan = number == null ? null : scans.get(number);
        if (scan == null) return false;
        long startNs = loop.nanoTime();
        long startCpuNs = loop.cpuTime(startNs);
        scan.slice();
        if (scan.result != null) keepAWhile(unfinishedScans.remove());
        long endNs = loop.nanoTime();
        turn.spend(startNs, endNs, loop.cpuTime(endNs) - startCpuNs);
        return true;
    }

    /** A follower applies entries on another thread, so nothing may be left that they would touch. */
    public void close() {
        isClosed = true;
        install.accept(null);
    }
}
