package io.driftwood.transport;

import io.netty.util.concurrent.FastThreadLocalThread;
import org.jspecify.annotations.Nullable;

/** A thread that drives an {@link EventLoop}, or did until a callback held it up. */
public final class LoopThread extends FastThreadLocalThread {
    /** Set while it runs a client's own code, which no callback may interrupt. Only this thread uses it. */
    @Nullable
    CallbackQueue deferTo;

    LoopThread(Runnable work, String name) {
        super(work, name);
        setDaemon(true);
    }

    /**
     * Runs something that may lead into the application's code, such as the completion of a future, or a logger. From a client's own
     * code on its loop, it waits in the {@link CallbackQueue} until later in the turn. From anywhere else it runs at once.
     */
    public static void callBack(Runnable callback) {
        if (Thread.currentThread() instanceof LoopThread loop && loop.deferTo != null) loop.deferTo.add(callback);
        else callback.run();
    }
}
