package io.driftwood.transport;

import io.driftwood.platform.Link;
import io.driftwood.wire.Reader;

/** What links and connections ask of their {@link EventLoop}. */
interface LoopCallbacks {
    /** Returns the time, which is also the turn's start if nothing has happened in it yet. */
    long beginTurn();

    void receive(Link from, Reader frame);

    /** See {@link io.driftwood.platform.Loop#reap}. */
    void reap(long nowNs);

    void disconnected(Link link);

    void arriving(String address);

    /** After this the actor gets no more calls, and nothing that it has queued is sent. */
    void fail(Throwable thrown);

    void schedule(long delayNs, Runnable task);

    /** The only one that other threads may call. */
    void execute(Runnable task);
}
