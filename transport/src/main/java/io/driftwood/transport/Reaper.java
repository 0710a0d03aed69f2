package io.driftwood.transport;

import io.driftwood.platform.Actor;

/** Takes the completions of a loop's own writes to the disk: when they are signalled, after each turn's input, and within a long turn. */
final class Reaper {
    /** A quick disk's sync takes about this long, and a shorter turn is better left in one piece. */
    private static final long MIN_GAP_NS = 100_000;

    private static final long MAX_GAP_NS = 1_000_000;

    private final Sockets sockets;
    private Runnable task = () -> {};
    private long reapedNs;
    private long gapNs = MIN_GAP_NS;

    Reaper(Sockets sockets) {
        this.sockets = sockets;
    }

    /** See {@link EventLoop#watch}. */
    boolean watch(MovableIoLoop io, int eventFd, Runnable completer) {
        if (!EventFdHandle.register(io, eventFd, sockets.context.loop, completer)) return false;
        task = completer;
        return true;
    }

    void turnBegan(long nowNs) {
        reapedNs = nowNs;
    }

    /**
     * Each reap can cost two submissions and two packets. A loop whose turns are long has least to spare, and its groups commit on
     * their other members meanwhile (journal/replicating-first.md).
     */
    void turnTook(long tookNs) {
        gapNs = Math.max(MIN_GAP_NS, Math.min(MAX_GAP_NS, tookNs / 2));
    }

    void takeCompletions() {
        task.run();
    }

    /** See {@link io.driftwood.platform.Loop#reap}. */
    void midTurn(Actor actor, long nowNs) {
        if (nowNs - reapedNs < gapNs) return;
        reapedNs = nowNs;
        task.run();
        sockets.context.isHurrying = true;
        actor.afterReap();
        sockets.context.isHurrying = false;
        sockets.writeHurried(nowNs);
    }
}
