package io.driftwood.bench.peers;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeSet;
import org.apache.ignite.IgniteCache;
import org.apache.ignite.Ignition;
import org.apache.ignite.cache.CacheAtomicityMode;
import org.apache.ignite.cache.CacheWriteSynchronizationMode;
import org.apache.ignite.cache.affinity.rendezvous.RendezvousAffinityFunction;
import org.apache.ignite.configuration.CacheConfiguration;
import org.apache.ignite.configuration.DataRegionConfiguration;
import org.apache.ignite.configuration.DataStorageConfiguration;
import org.apache.ignite.configuration.IgniteConfiguration;
import org.apache.ignite.spi.communication.tcp.TcpCommunicationSpi;
import org.apache.ignite.spi.discovery.tcp.TcpDiscoverySpi;
import org.apache.ignite.spi.discovery.tcp.ipfinder.vm.TcpDiscoveryVmIpFinder;
import org.jspecify.annotations.Nullable;

/** One in-memory ATOMIC, FULL_SYNC cache with one backup, through a client node. */
final class IgniteStore implements KeyValueStore {
    /** Co-locates plain long keys, which are cheaper than affinity-key objects. */
    public static final class ByAffinity extends RendezvousAffinityFunction {
        private static final long serialVersionUID = 1;

        @Override
        public int partition(Object key) {
            return super.partition(KeyValueStore.affinity((Long) key));
        }
    }

    /** Ignite's default pools are sized for 8 cores or more. */
    private static final int SERVER_THREADS = 2;

    private final IgniteCache<Long, byte[]> cache;

    IgniteStore(PeerServers servers) throws IOException {
        servers.startJvms(Peer.IGNITE);
        cache = Ignition.start(config(PeerServers.COUNT, servers.directory).setClientMode(true))
                .getOrCreateCache(new CacheConfiguration<Long, byte[]>("objects")
                        .setAtomicityMode(CacheAtomicityMode.ATOMIC)
                        .setWriteSynchronizationMode(CacheWriteSynchronizationMode.FULL_SYNC)
                        .setBackups(1)
                        .setReadFromBackup(false)
                        .setAffinity(new ByAffinity()));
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
    public byte @Nullable [] get(long key) {
        return cache.get(key);
    }

    @Override
    public void putAll(SortedMap<Long, byte[]> objects) {
        cache.putAll(objects);
    }

    @Override
    public boolean compareAndSet(long key, byte[] expected, byte[] update) {
        return cache.replace(key, expected, update);
    }

    @Override
    public void deleteAll(long[] keys) {
        var sorted = new TreeSet<Long>();
        for (long key : keys) sorted.add(key);
        cache.removeAll(sorted);
    }
}
