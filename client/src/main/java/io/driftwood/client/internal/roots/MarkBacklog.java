package io.driftwood.client.internal.roots;

import java.util.ArrayDeque;

/**
 * One report's full batches of marks, to all shards together, until they are acknowledged. The JVM must copy them in its pauses, so the scan
 * waits while there are many, and their lists are used again (journal/bugs/report-pauses-program.md).
 */
final class MarkBacklog {
    static final int BATCH = 2048;

    private static final int MAX_BATCHES = 128;

    /** A program's handles often lie shard by shard, and then its scan feeds only one at a time. So a few shards may share this wider window. */
    private static final int SHARED_WINDOW = 8;

    private final ArrayDeque<LongList> spare = new ArrayDeque<>();
    private int batches;
    private int inFlight;

    LongList emptyList(boolean isLikelyToFill) {
        return spare.isEmpty() ? new LongList(isLikelyToFill ? BATCH : 0) : spare.removeLast();
    }

    void filled() {
        batches++;
    }

    void sent() {
        inFlight++;
    }

    void acknowledged(LongList refs) {
        batches--;
        inFlight--;
        refs.dropFirst(refs.size());
        spare.add(refs);
    }

    boolean isFull() {
        return batches >= MAX_BATCHES;
    }

    boolean hasRoomInFlight() {
        return inFlight < SHARED_WINDOW;
    }

    void clear() {
        spare.clear();
        batches = 0;
        inFlight = 0;
    }
}
