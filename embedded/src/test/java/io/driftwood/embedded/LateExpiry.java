package io.driftwood.embedded;

import io.driftwood.client.Driftwood;
import io.driftwood.client.HeldLoop;
import io.driftwood.client.Operator;
import io.driftwood.wire.AdminCommand;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** An expiry that the client hears of only when all that only its program held has been collected, as after a long pause. */
final class LateExpiry {
    private LateExpiry() {}

    /** Returns when the client has joined again. */
    static void expire(Driftwood heap, Operator operator) {
        CompletableFuture<Void> rejoined = new CompletableFuture<>();
        heap.afterEachRejoin(() -> rejoined.complete(null));
        HeldLoop.during(heap, () -> {
                    operator.ask(AdminCommand.EVICT, String.valueOf(heap.programId()));
                    long goal = operator.status().fullCycles() + 2;
                    while (operator.status().fullCycles() < goal) {
                        operator.collect();
                        LockSupport.parkNanos(50_000_000);
                    }
                })
                .join();
        rejoined.join();
    }

    static void expire(Driftwood heap, EmbeddedCluster cluster) {
        try (Operator operator = Operator.connect(cluster.options())) {
            expire(heap, operator);
        }
    }
}
