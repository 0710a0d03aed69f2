package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DelayTest {
    private static final int DELAY_MS = 10;

    /** Only the least time is checked, which a busy machine cannot spoil. */
    @Test
    void aWriteIsDelayedOnItsWayToTheLeaderAndAgainToAFollower(@TempDir Path directory) {
        ClusterPlan plan =
                PortRange.planOnOwnPorts(directory, 3).memory(512L << 20).delayMs(DELAY_MS);
        byte[] large = new byte[1 << 20];
        new Random(1).nextBytes(large);
        try (LocalCluster cluster = LocalCluster.start(plan);
                Driftwood heap = Driftwood.connect(cluster.options());
                Scope scope = heap.scope(Duration.ofSeconds(30))) {
            Ref object = scope.allocate(Draft.of().longs(0).bytes(large));
            cluster.kill(2);
            cluster.start(2);
            cluster.awaitSettled(Duration.ofMinutes(1));
            for (int i = 0; i < 20; i++) {
                long beganNs = System.nanoTime();
                scope.setLong(object, 0, i);
                assertTrue(System.nanoTime() - beganNs >= 4 * DELAY_MS * 1_000_000L);
            }
            assertArrayEquals(large, scope.read(object).getBytes(0));
        }
    }

    /**
     * Each locks what the other's home must write, so both lose, and go on losing for as long as they keep in step. The network is also slow
     * enough that shards open only if the coordinator waits longer for them.
     */
    @Test
    void opposedTransactionsSoonFallOutOfStep(@TempDir Path directory) {
        ClusterPlan plan =
                PortRange.planOnOwnPorts(directory, 3).memory(512L << 20).delayMs(4 * DELAY_MS);
        int pairs = 40;
        AtomicInteger attempts = new AtomicInteger();
        try (LocalCluster cluster = LocalCluster.start(plan);
                Driftwood heap = Driftwood.connect(cluster.options());
                Scope scope = heap.scope(Duration.ofSeconds(60));
                ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Ref> ones = allocate(scope, Place.onNode(1), pairs);
            List<Ref> others = allocate(scope, Place.onNode(2), pairs);
            IntStream.range(0, pairs)
                    .mapToObj(i -> List.of(ones.get(i), others.get(i)))
                    .flatMap(pair -> Stream.of(pair, pair.reversed()))
                    .map(pair -> CompletableFuture.supplyAsync(
                            () -> scope.transact(tx -> {
                                for (Ref object : pair) tx.setLong(object, 0, 1);
                                return attempts.incrementAndGet();
                            }),
                            callers))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        double mean = attempts.get() / (2.0 * pairs);
        assertTrue(mean < 5, () -> mean + " attempts each");
    }

    private static List<Ref> allocate(Scope scope, Place place, int count) {
        return scope.transact(tx -> Stream.generate(
                        () -> tx.create(place, Draft.of().longs(0)))
                .limit(count)
                .toList());
    }
}
