package io.driftwood.client.collections;

import io.driftwood.client.Deferred;
import io.driftwood.client.typed.TypedTransaction;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The empty leaves that an attempt's scans have crossed. They are merged once it has committed. */
final class EmptyLeaves implements Deferred {
    private final Queue<Runnable> reports = new ConcurrentLinkedQueue<>();

    static EmptyLeaves of(TypedTransaction tx) {
        return tx.raw().deferred(null, EmptyLeaves.class, EmptyLeaves::new);
    }

    void add(Merger merger, byte[] key) {
        reports.add(() -> merger.mergeSoon(key));
    }

    @Override
    public CompletableFuture<?> flush() {
        return Pace.DONE;
    }

    @Override
    public void committed() {
        reports.forEach(Runnable::run);
    }
}
