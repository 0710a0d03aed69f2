package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static io.driftwood.simulator.world.World.US;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.directory.DirectorySettings;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.storage.StorageSettings;
import io.driftwood.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes that lead eight shards each, and whose logs take many reads. */
@Slow
class ReturningNodeTest extends ThreeNodeCase {
    private static final int SHARDS_PER_NODE = 8;

    private final SplittableRandom random = new SplittableRandom(1);
    private final AsyncScope scope = connectOnceAtRest().scope().async();
    private final List<Ref> cells = new ArrayList<>();
    private final Machine returning = cluster.machines().getLast();
    private long longestCallNs;

    ReturningNodeTest() {
        super(tuning(), 200 * US);
        for (int shard : cluster.openShards())
            cells.add(await(scope.allocate(Place.onShard(shard), Draft.of().bytes(new byte[0]))));
        for (int i = 0; i < 3000; i++) await(write());
    }

    private static Tuning tuning() {
        Tuning usual = Tuning.PRODUCTION;
        DirectorySettings given = usual.directory();
        var directory = new DirectorySettings(
                SHARDS_PER_NODE,
                given.shardCapBytes(),
                given.heartbeatNs(),
                given.graceNs(),
                given.lease(),
                given.programsPerToken());
        return new Tuning(
                usual.memoryLimitBytes(),
                usual.turnNs(),
                usual.diskNs(),
                directory,
                usual.collector(),
                usual.replication(),
                new StorageSettings(256 << 10, 2, 1 << 20, 4 << 10),
                usual.budgetBytes());
    }

    @Test
    void itReadsItsLogOnceForAllItsShards() {
        restart();
        long fileBytes = returning.disk().usedBytes();
        long beforeBytes = returning.disk().readBytes();
        assertTrue(world.runUntil(this::hasCaughtUp, 120 * SECOND));
        long readBytes = returning.disk().readBytes() - beforeBytes;
        assertTrue(readBytes < fileBytes * 5 / 4, readBytes + " bytes were read, of " + fileBytes);
    }

    @Test
    void noCallWaitsForItsReplay() {
        for (int i = 0; i < 9000; i++) await(write());
        restart();
        returning.slowDown(1, 60);
        for (long endNs = world.nowNs() + 120 * SECOND; ledByIt() < SHARDS_PER_NODE; world.runFor(20 * MS)) {
            assertTrue(world.nowNs() < endNs, cluster::describe);
            long beganNs = world.nowNs();
            await(write());
            longestCallNs = Math.max(longestCallNs, world.nowNs() - beganNs);
        }
        assertTrue(longestCallNs < 500 * MS, longestCallNs / MS + " ms");
    }

    @Test
    void itsShardsGoBackAFewAtATime() {
        restart();
        long endNs = world.nowNs() + 120 * SECOND;
        for (long led = 0; led < SHARDS_PER_NODE; led = ledByIt()) {
            world.runFor(100 * MS);
            assertTrue(ledByIt() - led <= 3 && world.nowNs() < endNs, cluster::describe);
        }
    }

    private void restart() {
        returning.stop(() -> {});
        assertTrue(world.runUntil(() -> returning.node() == null, 10 * SECOND));
        returning.start();
    }

    private CompletableFuture<?> write() {
        byte[] bytes = new byte[500];
        random.nextBytes(bytes);
        return scope.setBytes(cells.get(random.nextInt(cells.size())), 0, bytes);
    }

    private boolean hasCaughtUp() {
        return IntStream.of(cluster.openShards())
                .allMatch(shard -> requireNonNull(returning.member(shard)).caughtUp());
    }

    private long ledByIt() {
        return IntStream.of(cluster.openShards())
                .filter(shard -> cluster.leaderOf(shard) == returning)
                .count();
    }
}
