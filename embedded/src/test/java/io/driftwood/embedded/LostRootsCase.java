package io.driftwood.embedded;

import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Operator;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;

/** A cluster whose roots' shard can be forced on from a member that was behind. */
abstract class LostRootsCase {
    final EmbeddedCluster cluster = settled();
    final Driftwood running = cluster.connect();
    final ClusterStatus.Group roots = group(running.rootShard());

    private static EmbeddedCluster settled() {
        EmbeddedCluster started = EmbeddedCluster.start(6, 64);
        started.awaitSettled();
        return started;
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    void sayAllStarted(Driftwood listener) {
        try (Operator operator = Operator.connect(cluster.options())) {
            if (listener.awaitsNodes()) operator.ask(AdminCommand.RECOVER, "all-started force");
        }
        await(() -> !listener.awaitsNodes());
    }

    void lose(Runnable writes) {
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
        sayAllStarted(running);
    }

    /** Other shards have lost their majorities with it. */
    void forceAll() {
        try (Operator operator = Operator.connect(cluster.options())) {
            for (ClusterStatus.Group shard : cluster.status().shards())
                await(() -> group(shard.id()).leader() != 0 || force(operator, shard.id()));
        }
        await(() -> cluster.status().shards().stream().allMatch(shard -> shard.leader() != 0));
        await(() -> cluster.status().programs().stream().anyMatch(program -> program.id() == running.programId()));
    }

    static boolean force(Operator operator, int group) {
        try {
            ClusterStatus status = operator.status();
            if ((status.coordinator() == 0) != (group == 0)) return false;
            operator.ask(AdminCommand.RECOVER, group + " force");
            return true;
        } catch (DriftwoodException notYet) {
            return false;
        }
    }

    int healthyShard() {
        return cluster.status().shards().stream()
                .map(ClusterStatus.Group::id)
                .filter(this::isHealthy)
                .findFirst()
                .orElseThrow();
    }

    boolean isHealthy(int shard) {
        return Arrays.stream(group(shard).nodes())
                .noneMatch(node -> Arrays.stream(roots.nodes()).anyMatch(lost -> lost == node));
    }

    ClusterStatus.Group group(int shard) {
        return cluster.status().shards().stream()
                .filter(each -> each.id() == shard)
                .findFirst()
                .orElseThrow();
    }

    static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean() && !Thread.currentThread().isInterrupted()) LockSupport.parkNanos(100_000_000);
    }
}
