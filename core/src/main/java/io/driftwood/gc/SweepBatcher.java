package io.driftwood.gc;

import io.driftwood.heap.Heap;
import java.util.function.IntToLongFunction;

/**
 * Cuts what a trace left unmarked into batches, one for each record of the log, that are quick both to find and to
 * free. Its user bounds their {@link #work}, and this their slots and their bytes: a large object is given back to the
 * system, or copied whole for a checkpoint, as it is freed.
 */
public final class SweepBatcher {
    private static final int MAX_WORDS = 1024;
    private static final int MAX_SKIPPED_WORDS = 4 * MAX_WORDS;
    private static final int MAX_LARGE_BYTES = 256 << 10;

    /** Objects in a run cost nothing each. But a watch is told of each, and another member may have them in a table. */
    private static final int DIRECT_OBJECTS_PER_WORK = 8;

    /** So much of a large object counts as one more, or a gigabyte would go in one burst that kept every member's cores busy. */
    private static final int LARGE_BYTES_PER_WORK = 1024;

    private final Heap heap;
    private final GcLog log;
    private final IntToLongFunction garbage;
    private final int maxInFlight;

    private int nextSlot;
    private int endWord;

    // Of the batch that is being cut.
    private int words;
    private int work;
    private int largeBytes;

    /** In batches. One that ends in a very large object counts as several. */
    private int inFlight;

    /** @param garbage the slots to free, given the number of a word */
    public SweepBatcher(Heap heap, GcLog log, IntToLongFunction garbage, int maxInFlight) {
        this.heap = heap;
        this.log = log;
        this.garbage = garbage;
        this.maxInFlight = maxInFlight;
    }

    /** Starts again, on so many words. */
    public void begin(int count) {
        nextSlot = 0;
        endWord = count;
    }

    public boolean isDone() {
        return nextWord() >= endWord;
    }

    public int nextSlot() {
        return nextSlot;
    }

    public int nextWord() {
        return nextSlot >>> 6;
    }

    /** Whether to wait for the log: all that is in flight may be applied in one turn. */
    public boolean isAhead() {
        return inFlight >= maxInFlight;
    }

    public boolean isApplied() {
        return inFlight == 0;
    }

    /** Skips some words that have no garbage, and returns whether it has come to any. */
    public boolean seek() {
        for (int skipped = 0; skipped < MAX_SKIPPED_WORDS && !isDone(); skipped++) {
            if (peek() != 0) return true;
            nextSlot = 64 * (nextWord() + 1);
        }
        return false;
    }

    private long peek() {
        return garbage.applyAsLong(nextWord()) & -1L << nextSlot;
    }

    public boolean hasRoom() {
        return !isDone() && words < MAX_WORDS && largeBytes < MAX_LARGE_BYTES;
    }

    /** Adds the next word's garbage to the batch, or as much of it as fills the batch. */
    public long take() {
        int word = nextWord();
        long taken = peek();
        words++;
        nextSlot = 64 * (word + 1);
        for (long large = taken & heap.largeIn(word); large != 0; large &= large - 1) {
            int bit = Long.numberOfTrailingZeros(large);
            largeBytes += heap.cellBytes(64 * word + bit);
            if (largeBytes < MAX_LARGE_BYTES) continue;
            nextSlot = 64 * word + bit + 1;
            taken &= -1L >>> (63 - bit);
            break;
        }
        int indirect = Long.bitCount(taken & heap.indirectIn(word));
        work += indirect + Math.ceilDiv(Long.bitCount(taken) - indirect, DIRECT_OBJECTS_PER_WORK);
        return taken;
    }

    /** What the batch that is being cut will cost, in small objects that are freed one by one. */
    public int work() {
        return work + largeBytes / LARGE_BYTES_PER_WORK;
    }

    /** Ends the batch, and the record that it was written to. */
    public void propose() {
        log.endRecord();
        int weight = Math.max(1, largeBytes / MAX_LARGE_BYTES);
        words = 0;
        work = 0;
        largeBytes = 0;
        inFlight += weight;
        log.afterApply(() -> inFlight -= weight);
    }
}
