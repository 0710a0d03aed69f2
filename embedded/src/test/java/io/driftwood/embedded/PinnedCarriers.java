package io.driftwood.embedded;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/** Until it is closed no virtual thread runs, as on a JVM that has none. A thread that waits below a native frame keeps its carrier. */
final class PinnedCarriers implements AutoCloseable {
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    PinnedCarriers() {
        int carriers = Runtime.getRuntime().availableProcessors();
        var pinned = new CountDownLatch(carriers);
        for (int i = 0; i < carriers; i++)
            Thread.startVirtualThread(() -> StackWalker.getInstance().walk(_ -> {
                pinned.countDown();
                return closed.join();
            }));
        try {
            pinned.await();
        } catch (InterruptedException e) {
            close();
            throw new AssertionError(e);
        }
    }

    @Override
    public void close() {
        closed.complete(true);
    }
}
