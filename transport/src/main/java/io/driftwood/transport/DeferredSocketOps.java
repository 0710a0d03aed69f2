package io.driftwood.transport;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * The opening and closing of sockets, a few in each turn. Each takes several system calls, and one turn can call for a
 * thousand: done at once, they would hold up every timer, and with them the calls' deadlines (R6).
 *
 * <p>A link or a connection has at most one operation waiting.
 */
final class DeferredSocketOps {
    static final long MIN_SLICE_NS = 500_000;
    static final long MAX_SLICE_NS = 10_000_000;

    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    private final LongSupplier clock;

    DeferredSocketOps(LongSupplier clock) {
        this.clock = clock;
    }

    void add(Runnable op) {
        waiting.add(op);
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Does at least one. A busy loop has few turns, so the slice grows with the rest of the turn. */
    void doSlice(long turnBeganNs) {
        if (waiting.isEmpty()) return;
        long nowNs = clock.getAsLong();
        long endNs = nowNs + Math.max(MIN_SLICE_NS, Math.min(MAX_SLICE_NS, (nowNs - turnBeganNs) / 2));
        do waiting.remove().run();
        while (!waiting.isEmpty() && clock.getAsLong() - endNs < 0);
    }
}
