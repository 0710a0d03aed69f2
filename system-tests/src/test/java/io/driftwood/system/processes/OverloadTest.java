package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Batch;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.OverloadedException;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A1 to A3 with real processes. The simulator's test of the same name has the rates and times. */
class OverloadTest extends ClusterCase {
    /** Each call rewrites an object of this size, so it is far cheaper to ask than to do. */
    private static final int OBJECT_BYTES = 512 << 10;

    private final AtomicLong begun = new AtomicLong();
    private final AtomicLong done = new AtomicLong();
    private final AtomicLong overloaded = new AtomicLong();
    private final AtomicLong ended = new AtomicLong();

    @Test
    void aBurstIsDoneAndAFloodIsRefusedWithNoEffect() throws InterruptedException {
        start(plan(3));
        Driftwood heap = connect();
        Scope patient = closing(heap.scope(PATIENCE));
        Ref small = patient.allocate(Draft.of().longs(0));
        CompletableFuture.allOf(Stream.generate(() -> patient.async().getAndAdd(small, 0, 1))
                        .limit(10_000)
                        .toArray(CompletableFuture[]::new))
                .join();
        assertEquals(10_000, patient.getLong(small, 0));

        Ref large = patient.allocate(Draft.of().longs(0).bytes(new byte[OBJECT_BYTES], new byte[0]));
        Scope scope = closing(heap.scope());
        long startNs = System.nanoTime();
        // The rate doubles each second, so it outgrows any machine.
        for (double perTick = 4; overloaded.get() < 1000; perTick *= 1.007) {
            assertTrue(System.nanoTime() - startNs < PATIENCE.toNanos(), "nothing is refused");
            for (int i = 0; i < Math.min(perTick, 1000); i++) add(scope, large);
            Thread.sleep(10);
        }
        await("every call to end", () -> ended.get() == begun.get());
        insist(() -> assertEquals(done.get(), scope.getLong(large, 0)));
    }

    private void add(Scope scope, Ref large) {
        begun.incrementAndGet();
        Batch batch = scope.batch();
        batch.setBytes(large, 1, new byte[(int) (begun.get() % 2) * 8]);
        batch.getAndAdd(large, 0, 1);
        note(batch.commitAsync());
    }

    private void note(CompletableFuture<?> call) {
        var _ = call.whenComplete(
                (_, failure) -> ended(failure instanceof CompletionException ? failure.getCause() : failure));
    }

    private void ended(@Nullable Throwable failure) {
        if (failure instanceof OutcomeUnknownException unknown) {
            note(unknown.outcome());
            return;
        }
        if (failure == null) done.incrementAndGet();
        if (failure instanceof OverloadedException) overloaded.incrementAndGet();
        if (failure == null || failure instanceof RefusedException) ended.incrementAndGet();
    }
}
