package io.driftwood.simulator;

import static io.driftwood.simulator.world.World.MS;
import static io.driftwood.simulator.world.World.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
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
import io.driftwood.simulator.cluster.Machine;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.storage.Disk;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A backup is made while every shard has a leader, whatever else is wrong with the disks. */
class BackupSourcesTest extends ThreeNodeCase implements BackupRun.Destination {
    private final SeededRandom random = new SeededRandom(2);
    private final Driftwood heap = connectOnceAtRest();
    private final SimulatedHost host = net.addHost("backup", Link.Role.OPERATOR);
    private long copiedBytes;
    private long bytesOfAllAttempts;
    private Runnable afterAppend = () -> {};

    BackupSourcesTest() {
        super(Tuning.PRODUCTION.withMemory(43 << 20).withDisk(129 << 20), MS);
        shadows.compareSeldom();
    }

    @Test
    void oneDiskFails() {
        cluster.machines().getLast().disk().setFailing(true);
        assertBackedUp();
    }

    @Test
    void oneDiskHangs() {
        cluster.machines().getLast().disk().setHung(Set.of(Disk.IoQueue.values()));
        assertBackedUp();
    }

    @Test
    void aNodeThatIsHalfFullIsTheSourceOfTwoShards() {
        fill(21);
        cluster.machines().getLast().crash(false);
        world.runFor(5 * SECOND);
        assertBackedUp();
    }

    @Test
    void anUpgradeThatIsFinishedBeforeTheCutIsInTheManifest() {
        var isFirst = new AtomicBoolean(true);
        Manifest manifest = assertBackedUp(bytes -> {
            if (!isFirst.getAndSet(false)) return bytes;
            Reader answer = Reader.of(bytes);
            Writer earlier = new Writer().string(answer.string());
            ClusterMap.read(answer).withProtocol(VersionRange.FIRST).write(earlier);
            return earlier.toArray();
        });
        assertEquals(VersionRange.SPOKEN.newest(), manifest.map().protocol());
    }

    /** The node is the source of one shard in three, so to fetch that again would add a third at most. */
    @Test
    void aSourceThatRestartsCostsOnlyItsOwnShard() {
        fill(12);
        host.limitLink(2_000_000);
        afterAppend = () -> {
            if (copiedBytes < 6 << 20) return;
            afterAppend = () -> {};
            Machine source = cluster.machines().getLast();
            world.after(0, () -> source.stop(source::start));
        };
        assertBackedUp();
        assertTrue(3 * bytesOfAllAttempts <= 4 * copiedBytes, bytesOfAllAttempts + " bytes for " + copiedBytes);
    }

    private void fill(int mebibytes) {
        AsyncScope scope = heap.scope().async();
        for (int i = 0; i < mebibytes; i++)
            await(scope.allocate(
                    Place.onShard(1 + i % 3),
                    Draft.of().longs(random.longs(1 << 17).toArray())));
    }

    private void assertBackedUp() {
        assertBackedUp(answer -> answer);
    }

    private Manifest assertBackedUp(UnaryOperator<byte[]> fromCoordinator) {
        SimulatedProcess process = host.start(random.split());
        var embedded = Operator.embed(Options.seeds(cluster.seeds()), process, process, process::wake);
        process.begin(embedded.actor(), () -> {});
        BackupRun.Nodes nodes = (address, command, words) -> address == null
                ? embedded.operator().askAsync(command, words).thenApply(fromCoordinator)
                : embedded.operator().askNodeAsync(address, command, words);
        Manifest manifest = await(new BackupRun(process, nodes).take(this));
        assertEquals(cluster.openShards().length, manifest.shards().size());
        assertEquals(manifest.bytes(), copiedBytes);
        return manifest;
    }

    @Override
    public void begin(long expectedBytes) {
        copiedBytes = 0;
    }

    @Override
    public void append(int shard, byte[] bytes) {
        copiedBytes += bytes.length;
        bytesOfAllAttempts += bytes.length;
        afterAppend.run();
    }

    @Override
    public void retrying(String why) {}
}
