package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.HeldLoop;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whichever step of a call its loop throws at, the call ends, and what it says of its effect is true. */
@WithDriftwood
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FailedStepsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** Each adds 1 to a counter. */
    enum Call {
        PLAIN(1),
        ON_ONE_SHARD(2),
        ON_TWO_SHARDS(4),
        CREATING(3),
        RECEIVING(3);

        final int requests;

        Call(int requests) {
            this.requests = requests;
        }
    }

    @ParameterizedTest
    @EnumSource
    void theCallEndsWithATrueOutcome(Call call, EmbeddedCluster cluster) throws Exception {
        var random = new SplittableRandom(call.ordinal());
        for (int step = 0; step <= call.requests; step++) {
            String root = call + " after " + step;
            Throwable failure = failureOf(call, cluster, root, step, random.nextLong(500_000));
            try (Driftwood next = cluster.connect();
                    Scope scope = next.scope(PATIENCE)) {
                View counter = scope.read(requireNonNull(scope.getRoot(root)));
                long count = counter.getLong(0);
                if (failure == null) assertEquals(1, count, root);
                else if (!assertInstanceOf(DriftwoodException.class, failure, root)
                        .mayHaveTakenEffect()) assertEquals(0, count, root);
                Ref other = requireNonNull(counter.getRef(0));
                if (call == Call.ON_TWO_SHARDS) assertEquals(count, scope.getLong(other, 0), root);
                if (call == Call.RECEIVING)
                    assertEquals(
                            count == 0,
                            scope.receive(other, count == 0 ? PATIENCE : Duration.ZERO)
                                    .isPresent(),
                            root);
            }
        }
    }

    private static @Nullable Throwable failureOf(
            Call call, EmbeddedCluster cluster, String root, int step, long delayNs) throws Exception {
        try (Driftwood heap = Driftwood.connect(cluster.options().loops(1, 1).neverRejoin());
                Scope scope = heap.scope(PATIENCE)) {
            Ref other = call == Call.RECEIVING
                    ? scope.openChannel(Place.onShard(2), 1)
                    : scope.allocate(Place.onShard(2), Draft.of().longs(0));
            if (call == Call.RECEIVING) scope.send(other, Draft.of());
            Ref counter =
                    scope.allocate(Place.onShard(1), Draft.of().refs(other).longs(0));
            scope.setRoot(root, counter);
            var ended = new CompletableFuture<Boolean>();
            HeldLoop.failAfter(heap, step, delayNs, ended);
            start(call, scope, counter, other)
                    .whenComplete((_, _) -> ended.complete(true))
                    .get(60, TimeUnit.SECONDS);
            return null;
        } catch (ExecutionException e) {
            return e.getCause();
        }
    }

    private static CompletableFuture<?> start(Call call, Scope blocking, Ref counter, Ref other) {
        AsyncScope scope = blocking.async();
        return switch (call) {
            case PLAIN -> scope.getAndAdd(counter, 0, 1);
            case ON_ONE_SHARD -> scope.transact(tx -> increment(tx, counter));
            case ON_TWO_SHARDS -> scope.transact(tx -> increment(tx, counter).thenCompose(_ -> increment(tx, other)));
            case CREATING ->
                scope.transact(tx -> increment(tx, counter)
                        .thenRun(() -> tx.setRef(counter, 0, tx.create(Place.onShard(3), Draft.of()))));
            case RECEIVING ->
                CompletableFuture.supplyAsync(() -> blocking.transact(tx -> {
                    tx.receive(other, PATIENCE);
                    tx.add(counter, 0, 1);
                    return true;
                }));
        };
    }

    private static CompletableFuture<Void> increment(Transaction tx, Ref counter) {
        return tx.getLongAsync(counter, 0).thenAccept(count -> tx.setLong(counter, 0, count + 1));
    }
}
