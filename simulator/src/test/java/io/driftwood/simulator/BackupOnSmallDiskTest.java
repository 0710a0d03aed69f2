package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.backup.BackupRun;
import io.driftwood.backup.Manifest;
import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.platform.Link;
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** S9 and K3: one shard has most of each node's state, and a slow backup's cut of it is soon a third copy on the disk. */
@Slow
class BackupOnSmallDiskTest extends ThreeNodeCase implements BackupRun.Destination {
    private static final int PAGE_BYTES = 32 << 10;

    private final SeededRandom random = new SeededRandom(2);
    private final AsyncScope scope = connectOnceAtRest().scope().async();
    private final SimulatedProcess process =
            net.addHost("backup", Link.Role.OPERATOR).start(random.split());
    private final Ref busy = await(scope.allocate(Place.onShard(1), Draft.of().bytes(page())));
    private final List<String> retries = new ArrayList<>();

    BackupOnSmallDiskTest() {
        super(
                Tuning.PRODUCTION
                        .withSync(MS)
                        .withMemory(6 << 20)
                        .withDisk(16 << 20)
                        .withCheckpointsAfter(1 << 20),
                MS);
        shadows.compareSeldom();
    }

    @Test
    void theLogMakesDoWithWhatIsLeft() {
        CompletableFuture<Manifest> backup = beginWithPages(128);
        while (!backup.isDone()) write();
        assertEquals(List.of(), retries);
        assertEquals(3, backup.join().shards().size());
    }

    @Test
    void ifNothingIsLeftTheCutMakesWayThoughNobodyReadsIt() {
        CompletableFuture<Manifest> backup = beginWithPages(165);
        world.runFor(2 * SECOND);
        assertFalse(backup.isDone());
        process.kill(false);
        for (long endNs = world.nowNs() + 12 * SECOND; world.nowNs() < endNs; ) write();
    }

    private CompletableFuture<Manifest> beginWithPages(int pages) {
        for (int i = 0; i < pages; i++)
            await(scope.allocate(Place.onShard(1), Draft.of().bytes(page())));
        var embedded = Operator.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        BackupRun.Nodes nodes = (address, command, words) -> address == null
                ? embedded.operator().askAsync(command, words)
                : embedded.operator().askNodeAsync(address, command, words).thenCompose(this::overSlowLink);
        return new BackupRun(process, nodes).take(this);
    }

    private CompletableFuture<byte[]> overSlowLink(byte[] answer) {
        return CompletableFuture.supplyAsync(
                () -> answer, task -> process.schedule(answer.length * SECOND / 200_000, task));
    }

    private void write() {
        await(scope.setBytes(busy, 0, page()));
        world.runFor(20 * MS);
        for (Machine machine : cluster.machines()) {
            var health = requireNonNull(machine.node()).health();
            assertTrue(health.healthy(), health::toString);
        }
    }

    private byte[] page() {
        byte[] bytes = new byte[PAGE_BYTES];
        random.nextBytes(bytes);
        return bytes;
    }

    @Override
    public void begin(long expectedBytes) {}

    @Override
    public void append(int shard, byte[] bytes) {}

    @Override
    public void retrying(String why) {
        retries.add(why);
    }
}
