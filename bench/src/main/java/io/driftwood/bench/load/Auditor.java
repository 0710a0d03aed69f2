package io.driftwood.bench.load;

import io.driftwood.bench.audit.Audit;
import io.driftwood.bench.audit.AuditFindings;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.freight.OrderBook;
import io.driftwood.freight.Retry;
import io.driftwood.freight.Share;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** A worker's client for the audit, which has seen nothing of the run. It connects in the background. It may be starved for as long as a driver waits, and keep its lease. */
final class Auditor implements AutoCloseable {
    /** On a starved machine a read may wait for seconds behind the others, and to refuse it would only add work. */
    private static final Duration DEADLINE = Duration.ofSeconds(30);

    private final CompletableFuture<Driftwood> heap;
    private final CompletableFuture<Audit> audit;

    Auditor(Options options, String book, IntUnaryOperator nodeOfShard) {
        heap = CompletableFuture.supplyAsync(
                () -> Retry.get(
                        () -> Driftwood.connect(options.deadline(DEADLINE).lease(Retry.LIMIT))),
                Thread::startVirtualThread);
        audit = heap.thenApplyAsync(
                fresh -> new Audit(OrderBook.open(fresh, book), nodeOfShard), Thread::startVirtualThread);
    }

    AuditFindings inspect(Share piece, Consumer<String> firstWrong) {
        try {
            return audit.join().inspect(piece, firstWrong);
        } catch (CompletionException e) {
            throw Retry.cause(e);
        }
    }

    /** Any inspection that is under way fails. */
    @Override
    public void close() {
        var _ = heap.thenAccept(Driftwood::close);
    }
}
