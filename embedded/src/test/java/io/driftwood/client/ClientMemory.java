package io.driftwood.client;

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

    /** Gives it the share that it would have of a smaller heap. */
    public static void limit(Driftwood heap, long bytes) {
        Engine engine = heap.engine();
        engine.openCalls.maxBytes = bytes;
        engine.post(() -> engine.program.limitQueues(bytes));
    }
}
