package io.driftwood.client;

import java.util.concurrent.CompletableFuture;

/** Holds up a client's loop, as a pause of its process would. No callback can do that, since the loop would go on without it. */
public final class HeldLoop {
    private HeldLoop() {}

    /** Has one of the client's loops throw, as a bug of its own would. */
    public static void fail(Driftwood heap, int loop) {
        heap.engine().all.members().get(loop).post(() -> {
            throw new IllegalStateException("the test has broken this loop");
        });
    }

    /** The client does nothing that it is asked from now on, and hears nothing, until the action has run on a thread of its own. */
    public static CompletableFuture<Void> during(Driftwood heap, Runnable action) {
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> ended = begun.thenRunAsync(action, Thread::startVirtualThread);
        heap.engine().post(() -> {
            begun.complete(null);
            ended.exceptionally(_ -> null).join();
        });
        return ended;
    }
}
