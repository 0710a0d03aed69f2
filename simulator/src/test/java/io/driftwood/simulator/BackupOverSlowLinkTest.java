package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.backup.BackupRun;
import io.driftwood.backup.Manifest;
import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.platform.Link;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.CostModel;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.testing.Slow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A backup of many shards, to a machine whose link can't carry one answer from each in a command's time. */
@Slow
class BackupOverSlowLinkTest implements BackupRun.Destination {
    private static final int SHARDS = 24;

    private final World world = new World(null);
    private final SeededRandom random = new SeededRandom(1);
    private final SimulatedNetwork net = new SimulatedNetwork(world, random.split(), CostModel.ORDINARY);
    private final ShadowShards shadows = new ShadowShards(world, Tuning.PRODUCTION.collector());
    private final Cluster cluster =
            new Cluster(world, net, random.split(), withManyShards(Tuning.PRODUCTION), shadows, 3);
    private final List<String> retries = new ArrayList<>();
    private long copiedBytes;

    private static Tuning withManyShards(Tuning usual) {
        return new Tuning(
                usual.memoryLimitBytes(),
                usual.turnNs(),
                usual.diskNs(),
                usual.directory().withShardsPerNode(SHARDS / 3),
                usual.collector(),
                usual.replication(),
                usual.storage(),
                usual.budgetBytes());
    }

    @AfterEach
    void close() {
        cluster.close();
        shadows.close();
        assertNull(world.violation());
    }

    @Test
    void itTakesOneAttempt() {
        fill();
        SimulatedHost host = net.addHost("backup", Link.Role.OPERATOR);
        host.limitLink(250_000);
        SimulatedProcess process = host.start(random.split());
        var embedded = Operator.embed(
                Options.seeds(cluster.seeds()).deadline(Duration.ofSeconds(10)), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        BackupRun.Nodes nodes = (address, command, words) -> address == null
                ? embedded.operator().askAsync(command, words)
                : embedded.operator().askNodeAsync(address, command, words);
        CompletableFuture<Manifest> backup = new BackupRun(process, nodes).take(this);
        world.runUntil(() -> backup.isDone() || !retries.isEmpty(), 200 * SECOND);
        assertEquals(List.of(), retries);
        assertEquals(SHARDS, backup.resultNow().shards().size());
        assertEquals(backup.resultNow().bytes(), copiedBytes);
    }

    private void fill() {
        shadows.compareSeldom();
        world.allowEvents(Long.MAX_VALUE);
        assertTrue(world.runUntil(() -> cluster.openShards().length == SHARDS && cluster.isAtRest(), 60 * SECOND));
        SimulatedProcess process = net.addHost("program", Link.Role.PROGRAM).start(random.split());
        var embedded = Driftwood.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        AsyncScope scope = await(embedded.connected()).scope().async();
        for (int shard : cluster.openShards())
            await(scope.allocate(
                    Place.onShard(shard), Draft.of().longs(random.longs(1 << 15).toArray())));
    }

    private <T> T await(CompletableFuture<T> future) {
        assertTrue(world.runUntil(future::isDone, 30 * SECOND));
        return future.join();
    }

    @Override
    public void begin(long expectedBytes) {
        copiedBytes = 0;
    }

    @Override
    public void append(int shard, byte[] bytes) {
        copiedBytes += bytes.length;
    }

    @Override
    public void retrying(String why) {
        retries.add(why);
    }
}
