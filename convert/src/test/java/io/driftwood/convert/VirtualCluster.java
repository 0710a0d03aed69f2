package io.driftwood.convert;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Message;
import io.driftwood.node.HostProcess;
import io.driftwood.node.LoopCounts;
import io.driftwood.node.NodeSettings;
import io.driftwood.node.ServerNode;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.server.disk.ReadOnlyDisk;
import io.driftwood.server.disk.Seal;
import io.driftwood.shard.ShardObserver;
import io.driftwood.simulator.cluster.Tuning;
import io.driftwood.simulator.disk.SimulatedDisk;
import io.driftwood.simulator.world.NetworkProfile;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.simulator.world.SimulatedNetwork;
import io.driftwood.simulator.world.SimulatedProcess;
import io.driftwood.simulator.world.World;
import io.driftwood.storage.Disk;
import io.driftwood.storage.StorageSettings;
import io.driftwood.wire.Site;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Nodes of this build in the simulator's world, on disks that begin as converted directories. */
final class VirtualCluster implements AutoCloseable {
    private static final List<String> SEEDS = List.of("n1:7000", "n2:7000", "n3:7000");

    private static final int MAX_HOSTS = 30;

    private final World world = new World(null);
    private final SeededRandom random;
    private final SimulatedNetwork net;
    private final Tuning tuning;
    private final List<Host> hosts = new ArrayList<>();

    /** How many of the messages in the census came as repeats. */
    long repeats;

    /** @param directories each is named for its node's address */
    VirtualCluster(List<Path> directories, SeededRandom random) throws IOException {
        this.random = random;
        net = new SimulatedNetwork(world, random.split(), NetworkProfile.fair(World.MS));
        tuning = Tuning.draw(random.split()).withMemory(1 << 28);
        // The map may list a machine that has gone for good.
        for (int number = 1; number <= MAX_HOSTS; number++) net.addHost("n" + number, Link.Role.NODE);
        for (Path directory : directories) hosts.add(new Host(directory));
    }

    /** For the writes that fill a disk before it has a node. */
    private record BareLoop(World world, SeededRandom random) implements Loop {
        @Override
        public long nanoTime() {
            return world.nowNs();
        }

        @Override
        public void schedule(long delayNs, Runnable task) {
            world.after(delayNs, task);
        }
    }

    private final class Host {
        private final SimulatedHost host;
        private final SimulatedDisk disk = new SimulatedDisk(random.split());
        private @Nullable SimulatedProcess process;
        private @Nullable ServerNode node;

        Host(Path directory) throws IOException {
            host = net.addHost(directory.getFileName().toString(), Link.Role.NODE);
            Disk mounted = mount(new BareLoop(world, random));
            for (String file : Seal.measure(directory).keySet()) {
                byte[] bytes = Files.readAllBytes(directory.resolve(file));
                if (bytes.length == 0) continue;
                var written = new CompletableFuture<Boolean>();
                var buffer = mounted.allocate(bytes.length).put(0, bytes);
                mounted.write(Disk.IoQueue.BULK, file, 0, buffer, true, _ -> written.complete(true));
                assertTrue(world.runUntil(written::isDone, VirtualClient.PATIENCE_NS));
            }
        }

        /** The files were written for the blocks of a real disk, which are larger than the simulator's. */
        private Disk mount(Loop loop) {
            Disk small = disk.mount(loop);
            return (Disk) Proxy.newProxyInstance(
                    Disk.class.getClassLoader(),
                    new Class<?>[] {Disk.class},
                    (_, method, arguments) -> method.getName().equals("blockBytes")
                            ? ReadOnlyDisk.BLOCK_BYTES
                            : method.invoke(small, arguments));
        }

        void restart() {
            if (process != null) process.kill(true);
            disk.crash();
            if (node != null) node.close();
            process = host.start(random);
            var settings = new NodeSettings(
                    "simulated",
                    host.address(),
                    Site.ofHost(host.address()),
                    SEEDS,
                    tuning.memoryLimitBytes(),
                    tuning.directory(),
                    tuning.collector(),
                    tuning.replication(),
                    new StorageSettings(256 << 10, 2, 4 << 20, 16 << 10),
                    LoopCounts.ONE);
            var usage = HostProcess.NONE;
            node = new ServerNode(settings, process, process, mount(process), usage, ShardObserver.NONE);
            process.begin(node, () -> {});
            node.start();
        }

        boolean hasCollectedTwice() {
            var directory = node == null ? null : node.directory();
            return directory != null && directory.cycles().full() >= 2;
        }
    }

    /** Starts the nodes, cuts the power of some while they found the cluster, and takes a census once cycles have run. */
    List<String> census() {
        hosts.forEach(Host::restart);
        for (int cuts = random.nextInt(4); cuts > 0; cuts--) {
            world.runFor(random.spread(World.MS, 500 * World.MS));
            random.pick(hosts).restart();
        }
        assertTrue(
                world.runUntil(() -> hosts.stream().anyMatch(Host::hasCollectedTwice), VirtualClient.PATIENCE_NS),
                () -> "no cycles run: " + world.violation() + " "
                        + hosts.stream()
                                .map(each -> each.node == null ? null : each.node.health())
                                .toList());
        var client = new VirtualClient("census", world, net, SEEDS);
        List<String> lines = client.census();
        repeats = client.received.stream().filter(Message::isRepeat).count();
        return lines;
    }

    @Override
    public void close() {
        for (Host host : hosts) if (host.node != null) host.node.close();
    }
}
