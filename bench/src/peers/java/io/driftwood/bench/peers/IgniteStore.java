package io.driftwood.bench.peers;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import javax.cache.processor.EntryProcessorResult;
import javax.cache.processor.MutableEntry;
import org.apache.ignite.IgniteCache;
import org.apache.ignite.Ignition;
import org.apache.ignite.cache.CacheAtomicityMode;
import org.apache.ignite.cache.CacheEntryProcessor;
import org.apache.ignite.cache.CacheWriteSynchronizationMode;
import org.apache.ignite.cache.affinity.AffinityFunctionContext;
import org.apache.ignite.cache.affinity.rendezvous.RendezvousAffinityFunction;
import org.apache.ignite.cluster.ClusterNode;
import org.apache.ignite.configuration.CacheConfiguration;
import org.apache.ignite.configuration.DataRegionConfiguration;
import org.apache.ignite.configuration.DataStorageConfiguration;
import org.apache.ignite.configuration.IgniteConfiguration;
import org.apache.ignite.spi.communication.tcp.TcpCommunicationSpi;
import org.apache.ignite.spi.discovery.tcp.TcpDiscoverySpi;
import org.apache.ignite.spi.discovery.tcp.ipfinder.vm.TcpDiscoveryVmIpFinder;
import org.jspecify.annotations.Nullable;

/** One in-memory ATOMIC, FULL_SYNC cache with one backup, through a client node. */
final class IgniteStore implements KeyValueStore, KeyValueStore.Connection {
    /** Gives each server one partition and the backup of another, so that a batch is one message to each of two. */
    public static final class OneEach extends RendezvousAffinityFunction {
        private static final long serialVersionUID = 1;

        public OneEach() {
            super(false, PARTITIONS);
        }

        @Override
        public int partition(Object key) {
            return KeyValueStore.partition((Long) key);
        }

        @Override
        public List<List<ClusterNode>> assignPartitions(AffinityFunctionContext context) {
            List<ClusterNode> nodes = context.currentTopologySnapshot();
            return IntStream.range(0, PARTITIONS)
                    .mapToObj(i -> List.of(nodes.get(i % nodes.size()), nodes.get((i + 1) % nodes.size())))
                    .toList();
        }
    }

    /** It runs on the primary, which sends the backup what it has set. */
    private static final class Change implements CacheEntryProcessor<Long, byte[], byte[]> {
        private static final long serialVersionUID = 1;

        private final byte[] bytes;

        Change(byte[] bytes) {
            this.bytes = bytes;
        }

        @Override
        public byte @Nullable [] process(MutableEntry<Long, byte[]> entry, Object... arguments) {
            return EntryChange.apply(bytes, entry::getValue, value -> {
                if (value == null) entry.remove();
                else entry.setValue(value);
            });
        }
    }

    /** Ignite's default pools are sized for 8 cores or more. */
    private static final int SERVER_THREADS = 2;

    private final IgniteCache<Long, byte[]> cache;

    IgniteStore(PeerServers servers) throws IOException {
        servers.startJvms(Peer.IGNITE, List.of());
        cache = Ignition.start(config(PeerServers.COUNT, servers.directory).setClientMode(true))
                .getOrCreateCache(new CacheConfiguration<Long, byte[]>("objects")
                        .setAtomicityMode(CacheAtomicityMode.ATOMIC)
                        .setWriteSynchronizationMode(CacheWriteSynchronizationMode.FULL_SYNC)
                        .setBackups(1)
                        .setReadFromBackup(false)
                        .setAffinity(new OneEach()));
    }

    static void serve(int node, Path directory) {
        var region = new DataRegionConfiguration().setInitialSize(2L << 30).setMaxSize(4L << 30);
        Ignition.start(config(node, directory)
                .setDataStorageConfiguration(new DataStorageConfiguration().setDefaultDataRegionConfiguration(region)));
    }

    /** The client is the node after the last server. */
    private static IgniteConfiguration config(int node, Path directory) {
        System.setProperty("IGNITE_UPDATE_NOTIFIER", "false");
        int port = PeerServers.FIRST_PORT + 20;
        var finder = new TcpDiscoveryVmIpFinder()
                .setAddresses(List.of(PeerServers.HOST + ":" + port + ".." + (port + PeerServers.COUNT - 1)));
        var communication = new TcpCommunicationSpi().setLocalPort(port + 10 + node);
        var config = new IgniteConfiguration();
        if (node < PeerServers.COUNT) {
            config.setStripedPoolSize(SERVER_THREADS);
            communication.setSelectorsCount(SERVER_THREADS);
        }
        return config.setLocalHost(PeerServers.HOST)
                .setWorkDirectory(directory.resolve("work").toString())
                .setConnectorConfiguration(null)
                .setClientConnectorConfiguration(null)
                .setDiscoverySpi(new TcpDiscoverySpi().setLocalPort(port + node).setIpFinder(finder))
                .setCommunicationSpi(communication);
    }

    @Override
    public Connection connect(int partition) {
        return this;
    }

    @Override
    public long size() {
        return cache.sizeLong();
    }

    @Override
    public List<byte @Nullable []> getAll(List<Long> keys) {
        Map<Long, byte[]> found = cache.getAll(new TreeSet<>(keys));
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        for (Long key : keys) values.add(found.get(key));
        return values;
    }

    @Override
    public List<Boolean> write(Writes batch) {
        SortedMap<Long, Change> changes = new TreeMap<>();
        EntryChange.of(batch).forEach((key, bytes) -> changes.put(key, new Change(bytes)));
        Map<Long, EntryProcessorResult<byte[]>> results = cache.invokeAll(changes);
        return EntryChange.outcomes(
                batch, key -> requireNonNull(results.get(key)).get());
    }
}
