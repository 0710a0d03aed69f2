package io.driftwood.backup;

import java.util.ArrayDeque;
import java.util.Queue;

/** Keeps only as many reads in flight as the link carries in about a second, so that none is late for waiting behind the others. */
final class ReadWindow {
    private static final long MAX_WAIT_NS = 1_000_000_000L;

    /** At most one for each shard. */
    private final Queue<Runnable> waiting = new ArrayDeque<>();

    private int size = 3;
    private int inFlight;

    /** Starts the read in its turn. */
    void add(Runnable read) {
        waiting.add(read);
        startWhatFits();
    }

    /** @param hadData an empty answer comes quickly over any link */
    void answered(long tookNs, boolean hadData) {
        inFlight--;
        if (tookNs > MAX_WAIT_NS) size = Math.max(1, size - 1);
        else if (hadData && tookNs < MAX_WAIT_NS / 2 && !waiting.isEmpty()) size++;
        startWhatFits();
    }

    private void startWhatFits() {
        while (inFlight < size && !waiting.isEmpty()) {
            inFlight++;
            waiting.remove().run();
        }
    }
}
