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
    private long latestNs;

    /** Starts the read in its turn. It must then {@link #leave}, once. */
    void add(Runnable read) {
        waiting.add(read);
        startWhatFits();
    }

    /** @param hadData an empty answer comes quickly over any link */
    void answered(long tookNs, boolean hadData) {
        if (hadData) latestNs = tookNs;
        if (tookNs > MAX_WAIT_NS) size = Math.max(1, size - 1);
        else if (hadData && tookNs < MAX_WAIT_NS / 2 && !waiting.isEmpty()) size++;
    }

    void leave() {
        inFlight--;
        startWhatFits();
    }

    /** A read that has taken so long is waiting for its node, and not for the link. */
    long overdueNs() {
        return 2 * Math.max(MAX_WAIT_NS, latestNs);
    }

    private void startWhatFits() {
        while (inFlight < size && !waiting.isEmpty()) {
            inFlight++;
            waiting.remove().run();
        }
    }
}
