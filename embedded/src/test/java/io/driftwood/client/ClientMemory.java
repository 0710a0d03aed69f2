package io.driftwood.client;

import java.util.concurrent.CompletableFuture;

/** What a client's first loop keeps in the Java heap. */
public final class ClientMemory {
    private ClientMemory() {}

    /** They are counted in a callback, and so after those of all the calls that have ended. */
    public static int openCalls(Driftwood heap) {
        CallFuture<Boolean> behind = new CallFuture<>();
        var count = behind.thenApply(_ -> heap.engine().openCalls.count());
        heap.engine().post(() -> behind.done(true));
        return count.join();
    }

    /** The loop does nothing from when this returns until the future completes. */
    public static void stall(Driftwood heap, CompletableFuture<?> until) {
        var stalled = new CompletableFuture<Boolean>();
        heap.engine().post(() -> {
            stalled.complete(true);
            until.join();
        });
        stalled.join();
    }

    /** Gives it the share that it would have of a smaller heap. */
    public static void limit(Driftwood heap, long bytes) {
        Engine engine = heap.engine();
        engine.openCalls.maxBytes = bytes;
        engine.openCalls.maxClientBytes = bytes;
        engine.post(() -> engine.program.limitQueues(bytes));
    }
}
