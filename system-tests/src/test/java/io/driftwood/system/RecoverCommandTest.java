package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.wire.ClusterStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node never comes back, with real processes, while a program counts on every shard. */
@Timeout(600)
class RecoverCommandTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String ADVICE = "'driftwood recover --gone 3'";

    private static LocalCluster start(Path directory) {
        return LocalCluster.start(PortRange.planOnOwnPorts(directory.resolve(".driftwood/cluster"), 3));
    }

    @Test
    void oneIsGoneAndAnotherRestartsBeforeItIsReplaced(@TempDir Path directory) {
        var driftwood = new Commands(directory);
        try (LocalCluster cluster = start(directory);
                var counters = new Counters(cluster)) {
            driftwood.fails("recover --gone 3 --force", "is not gone");
            cluster.pause(3);
            cluster.await("miss node 3", PATIENCE, status -> isSilent(status, 3));
            driftwood.fails("recover --gone 3 --force", "is not gone");
            cluster.kill(3);
            counters.awaitProgress(cluster);
            cluster.kill(2);
            cluster.start(2);
            awaitAdvice(cluster);

            String preview = driftwood.succeeds(
                    "recover --gone 3",
                    "The directory is stuck",
                    "Shard 3 is stuck",
                    "Nothing confirmed can be lost, provided",
                    "To do it: driftwood recover --gone 3 --force");
            assertFalse(preview.contains("MAY BE LOST"), preview);
            assertEquals(0, cluster.status().coordinator());
            // It gives up after its first step, as if it had been interrupted there.
            driftwood.fails("recover --gone 3 --force --wait 0s", "Run it again");
            driftwood.succeeds("recover --gone 3 --force", "Node 3 is forgotten");
            driftwood.succeeds("recover --gone 3 --force", "does not list 3");
            checkForgotten(cluster.status());
            counters.check(cluster);
        }
    }

    @Test
    void allAreStoppedAndOneNeverReturns(@TempDir Path directory) {
        checkThatNoSalvageIsNeeded(directory, cluster -> {
            cluster.stop(1);
            // Node 2 will pledge to the node that it has heard last. If that were 1, the two might rightly need no
            // operator (R11).
            commitInEveryGroup(cluster);
            cluster.pause(3);
            cluster.stop(2);
            cluster.resume(3);
            cluster.stop(3);
        });
    }

    @Test
    void allAreStoppedAtOnceAndOneNeverReturns(@TempDir Path directory) {
        checkThatNoSalvageIsNeeded(directory, cluster -> {
            List<CompletableFuture<Void>> stops = new ArrayList<>();
            for (int number : List.of(1, 2, 3))
                stops.add(CompletableFuture.runAsync(() -> cluster.stop(number), Thread::startVirtualThread));
            stops.forEach(CompletableFuture::join);
        });
    }

    @Test
    void allAreStoppedInTurnAndTheLastNeverReturns(@TempDir Path directory) {
        checkThatNoSalvageIsNeeded(directory, cluster -> List.of(1, 2, 3).forEach(cluster::stop));
    }

    /** The directory logs a program's joining. */
    private static void commitInEveryGroup(LocalCluster cluster) {
        try (Driftwood heap = Driftwood.connect(cluster.options().deadline(PATIENCE));
                Scope scope = heap.scope()) {
            for (int shard = 1; shard <= 3; shard++) {
                var _ = scope.allocate(Place.onShard(shard), Draft.of().longs(0));
            }
        }
    }

    private static void checkThatNoSalvageIsNeeded(Path directory, Consumer<LocalCluster> stopAll) {
        var driftwood = new Commands(directory);
        try (LocalCluster cluster = start(directory);
                var counters = new Counters(cluster)) {
            stopAll.accept(cluster);
            cluster.start(1);
            cluster.start(2);
            cluster.addNode();
            awaitAdvice(cluster);

            driftwood.succeeds(
                    "recover --gone " + cluster.address(3) + " --force",
                    "Nothing confirmed can be lost, provided",
                    "Node 3 is forgotten");
            checkForgotten(cluster.awaitSettled(PATIENCE));
            counters.check(cluster);
        }
    }

    private static boolean isSilent(ClusterStatus status, int id) {
        return status.nodes().stream().anyMatch(node -> node.id() == id && node.state() != ClusterStatus.NodeState.UP);
    }

    private static void awaitAdvice(LocalCluster cluster) {
        cluster.await(
                "advise the command for every group",
                PATIENCE,
                status -> status.problems().stream()
                                .filter(problem -> problem.contains(ADVICE))
                                .count()
                        == 4);
    }

    private static void checkForgotten(ClusterStatus status) {
        for (var shard : status.shards()) assertTrue(shard.leader() != 0);
        assertTrue(status.nodes().stream().noneMatch(node -> node.id() == 3));
    }

    /** One for each shard, under a named root. Each add must find every add that was confirmed before it. */
    private static final class Counters implements AutoCloseable {
        private final Driftwood heap;
        private final List<AtomicLong> confirmed = new ArrayList<>();
        private final List<CompletableFuture<Long>> workers = new ArrayList<>();
        private volatile boolean stopping;

        Counters(LocalCluster cluster) {
            cluster.awaitSettled(PATIENCE);
            heap = Driftwood.connect(cluster.options());
            for (int shard = 1; shard <= 3; shard++) {
                Ref counter = heap.automatic()
                        .allocate(Place.onShard(shard), Draft.of().longs(0));
                heap.automatic().setRoot("counter " + shard, counter);
                AtomicLong adds = new AtomicLong();
                confirmed.add(adds);
                workers.add(CompletableFuture.supplyAsync(() -> work(counter, adds), Thread::startVirtualThread));
            }
            awaitProgress(cluster);
        }

        /** Returns how many adds may or may not have happened. */
        private long work(Ref counter, AtomicLong adds) {
            long unknown = 0;
            while (!stopping) {
                try (Scope scope = heap.scope()) {
                    assertBetween(adds.get(), scope.getAndAdd(counter, 0, 1), unknown);
                    adds.incrementAndGet();
                } catch (OutcomeUnknownException e) {
                    unknown++;
                } catch (RefusedException e) {
                    // It has not happened.
                }
                LockSupport.parkNanos(1_000_000);
            }
            return unknown;
        }

        private static void assertBetween(long confirmed, long count, long unknown) {
            assertTrue(
                    count >= confirmed && count <= confirmed + unknown,
                    () -> count + " after " + confirmed + " confirmed adds and " + unknown + " unknown");
        }

        void awaitProgress(LocalCluster cluster) {
            for (int i = 0; i < workers.size(); i++) {
                AtomicLong adds = confirmed.get(i);
                CompletableFuture<Long> worker = workers.get(i);
                long target = adds.get() + 20;
                cluster.await("confirm adds", PATIENCE, _ -> adds.get() >= target || worker.isDone());
                if (worker.isDone()) worker.join();
            }
        }

        /** The same program goes on, and a new one finds the same counts. */
        void check(LocalCluster cluster) {
            awaitProgress(cluster);
            stopping = true;
            try (Driftwood fresh = Driftwood.connect(cluster.options());
                    Scope scope = fresh.scope()) {
                for (int i = 0; i < workers.size(); i++) {
                    long unknown = workers.get(i).join();
                    Ref counter = Objects.requireNonNull(scope.getRoot("counter " + (i + 1)));
                    assertBetween(confirmed.get(i).get(), scope.getLong(counter, 0), unknown);
                }
            }
        }

        @Override
        public void close() {
            stopping = true;
            heap.close();
        }
    }
}
