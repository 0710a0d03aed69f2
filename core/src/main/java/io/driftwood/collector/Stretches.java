package io.driftwood.collector;

import io.driftwood.heap.Heap;
import java.util.function.IntToLongFunction;

/**
 * Cuts what a trace left unmarked into stretches, one for each record of the log, that are quick both to find and to
 * free. Its user bounds their objects, and this their slots and their bytes: a large object is given back to the
 * system, or copied whole for a checkpoint, as it is freed.
 */
final class Stretches {
    static final int MAX_WORDS = 1024;
    private static final int MAX_SKIPPED_WORDS = 4 * MAX_WORDS;
    private static final int MAX_LARGE_BYTES = 256 << 10;

    private final Heap heap;
    private final Proposer log;
    private final IntToLongFunction garbage;
    private final int mostInFlight;

    private int nextSlot;
    private int endWord;

    // Of the stretch that is being cut.
    private int words;
    private int largeBytes;

    /** In stretches. One that ends in a very large object counts as several. */
    private int inFlight;

    /** @param garbage the slots to free, given the number of a word */
    Stretches(Heap heap, Proposer log, IntToLongFunction garbage, int mostInFlight) {
        this.heap = heap;
        this.log = log;
        this.garbage = garbage;
        this.mostInFlight = mostInFlight;
    }

    /** Starts again, on so many words. */
    void begin(int count) {
        nextSlot = 0;
        endWord = count;
    }

    boolean isDone() {
        return nextWord() >= endWord;
    }

    int nextWord() {
        return nextSlot >>> 6;
    }

    /** Whether to wait for the log: all that is in flight may be applied in one turn. */
    boolean isAhead() {
        return inFlight >= mostInFlight;
    }

    boolean isApplied() {
        return inFlight == 0;
    }

    /** Skips some words that have no garbage, and returns whether it has come to any. */
    boolean seek() {
        for (int skipped = 0; skipped < MAX_SKIPPED_WORDS && !isDone(); skipped++) {
            if (peek() != 0) return true;
            nextSlot = 64 * (nextWord() + 1);
        }
        return false;
    }

    private long peek() {
        return garbage.applyAsLong(nextWord()) & -1L << nextSlot;
    }

    boolean hasRoom() {
        return !isDone() && words < MAX_WORDS && largeBytes < MAX_LARGE_BYTES;
    }

    /** Adds the next word's garbage to the stretch, or as much of it as fills the stretch. */
    long take() {
        int word = nextWord();
        long taken = peek();
        words++;
        nextSlot = 64 * (word + 1);
        for (long large = taken & heap.largeIn(word); large != 0; large &= large - 1) {
            int bit = Long.numberOfTrailingZeros(large);
            largeBytes += heap.cellBytes(64 * word + bit);
            if (largeBytes < MAX_LARGE_BYTES) continue;
            nextSlot = 64 * word + bit + 1;
            return taken & (-1L >>> (63 - bit));
        }
        return taken;
    }

    /** Ends the stretch, and the record that it was written to. */
    void propose() {
        log.endRecord();
        int weight = Math.max(1, largeBytes / MAX_LARGE_BYTES);
        words = 0;
        largeBytes = 0;
        inFlight += weight;
        log.afterApply(new Landing(this, weight));
    }

    private record Landing(Stretches of, int weight) implements Runnable {
        @Override
        public void run() {
            of.inFlight -= weight;
        }
    }
}
