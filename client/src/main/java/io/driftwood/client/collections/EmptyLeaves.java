package io.driftwood.client.collections;

import io.driftwood.client.Deferred;
import io.driftwood.client.typed.TypedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The empty leaves that an attempt's scans have crossed. It would lose to their merge, so that waits until it has committed. */
final class EmptyLeaves implements Deferred {
    /** With more, it may be too large ever to commit, and another attempt after the merge is the quicker way. */
    private static final int MAX_WAITING = 256;

    private final List<Runnable> reports = new ArrayList<>();

    static EmptyLeaves of(TypedTransaction tx) {
        return tx.raw().deferred(null, EmptyLeaves.class, EmptyLeaves::new);
    }

    void add(Merger merger, byte[] key) {
        synchronized (reports) {
            reports.add(() -> merger.mergeSoon(key));
            if (reports.size() < MAX_WAITING) return;
        }
        report();
    }

    private void report() {
        List<Runnable> due;
        synchronized (reports) {
            due = List.copyOf(reports);
            reports.clear();
        }
        due.forEach(Runnable::run);
    }

    @Override
    public CompletableFuture<?> flush() {
        return Pace.DONE;
    }

    @Override
    public void committed() {
        report();
    }
}
