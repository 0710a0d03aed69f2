package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Operator;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.Declaration;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The roots' shard is forced on from a member that was behind. What programs do afterwards must be right. */
@Timeout(180)
class AfterALossTest {
    record Booking(long id, long kilos) {}

    record Refund(long account, long cents) {}

    private final EmbeddedCluster cluster = settled();
    private final Driftwood running = cluster.connect();
    private final ClusterStatus.Group roots = group(running.rootShard());

    private static EmbeddedCluster settled() {
        EmbeddedCluster started = EmbeddedCluster.start(6, 64);
        started.awaitSettled();
        return started;
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aMoveThatWasUndoneLeavesOneObject() {
        Scope scope = running.scope();
        Ref object = scope.allocate(Place.onShard(roots.id()), Draft.of().longs(1));
        scope.setRoot("moved", object);
        int shard = healthyShard();
        lose(() -> scope.migrate(object, Place.onShard(shard)));

        scope.setLong(object, 0, 100);
        Scope other = cluster.connect().scope();
        assertEquals(100, other.getLong(requireNonNull(other.getRoot("moved")), 0));
    }

    /** Its write leaves before it can have asked for the new map. */
    @Test
    void theSameForAProgramThatWasPausedMeanwhile() {
        Driftwood paused =
                Driftwood.connect(cluster.options().lease(Duration.ofMinutes(5)).deadline(Duration.ofMinutes(1)));
        Scope scope = paused.scope();
        Ref object = scope.allocate(Place.onShard(roots.id()), Draft.of().longs(1));
        scope.setRoot("moved", object);
        int shard = healthyShard();
        var resumed = new CompletableFuture<Void>();
        try {
            lose(() -> {
                scope.migrate(object, Place.onShard(shard));
                var _ = paused.after(Duration.ofMillis(100)).thenRun(resumed::join);
            });
            await(() -> paused.silence().toMillis() > 3000);
            CompletableFuture<?> write = scope.async().setLong(object, 0, 100);
            resumed.complete(null);
            write.join();
        } finally {
            resumed.complete(null);
            paused.close();
        }
        Scope other = cluster.connect().scope();
        assertEquals(100, other.getLong(requireNonNull(other.getRoot("moved")), 0));
    }

    @Test
    void aTypeThatWasLostKeepsItsNumber() {
        int shard = healthyShard();
        Schema[] schema = new Schema[1];
        lose(() -> schema[0] = Schema.declare(running, Booking.class));
        TypedScope refunds = Schema.declare(cluster.connect(), Refund.class).scope();
        Schema.declare(cluster.connect(), Booking.class); // Before the lost line is back, so it takes another.

        TypedScope scope = schema[0].scope();
        scope.setRoot("booking", scope.transact(tx -> tx.create(new Booking(77, 24_000), Place.onShard(shard))));
        assertThrows(
                WrongTypeException.class, () -> refunds.get(requireNonNull(refunds.getRoot("booking", Refund.class))));

        await(() -> Declaration.inHeap(schema[0].scope().raw()).size() == 3);
        TypedScope later = Schema.declare(cluster.connect(), Booking.class).scope();
        assertEquals(new Booking(77, 24_000), later.get(requireNonNull(later.getRoot("booking", Booking.class))));
    }

    private void lose(Runnable writes) {
        int[] nodes = roots.nodes();
        cluster.awaitCollection();
        cluster.node(nodes[2]).kill();
        writes.run();
        cluster.node(nodes[0]).kill();
        cluster.node(nodes[1]).kill();
        cluster.node(nodes[2]).start();
        try (Operator operator = Operator.connect(cluster.options())) {
            await(() -> force(operator, roots.id()) || (force(operator, 0) && force(operator, roots.id())));
        }
        await(() -> running.rootEpoch() == 1 && group(roots.id()).leader() != 0);
    }

    private static boolean force(Operator operator, int group) {
        try {
            ClusterStatus status = operator.status();
            if ((status.coordinator() == 0) != (group == 0)) return false;
            operator.ask(AdminCommand.RECOVER, group + " force");
            return true;
        } catch (DriftwoodException notYet) {
            return false;
        }
    }

    private int healthyShard() {
        return cluster.status().shards().stream()
                .filter(shard -> Arrays.stream(shard.nodes())
                        .noneMatch(node -> Arrays.stream(roots.nodes()).anyMatch(lost -> lost == node)))
                .findFirst()
                .orElseThrow()
                .id();
    }

    private ClusterStatus.Group group(int shard) {
        return cluster.status().shards().stream()
                .filter(each -> each.id() == shard)
                .findFirst()
                .orElseThrow();
    }

    private static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean() && !Thread.currentThread().isInterrupted()) LockSupport.parkNanos(100_000_000);
    }
}
