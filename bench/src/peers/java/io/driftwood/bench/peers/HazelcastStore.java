package io.driftwood.bench.peers;

import com.hazelcast.client.HazelcastClient;
import com.hazelcast.client.config.ClientConfig;
import com.hazelcast.config.Config;
import com.hazelcast.core.Hazelcast;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.map.IMap;
import com.hazelcast.nio.ObjectDataInput;
import com.hazelcast.nio.ObjectDataOutput;
import com.hazelcast.nio.serialization.IdentifiedDataSerializable;
import com.hazelcast.partition.PartitionAware;
import java.io.IOException;
import java.util.HashMap;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One IMap with one synchronous backup, through the smart client. */
final class HazelcastStore implements KeyValueStore {
    static final String MAP = "objects";

    /** Servers keep keys serialized, so nothing ever reads one back. */
    private record Key(long value) implements IdentifiedDataSerializable, PartitionAware<Integer> {
        @Override
        public Integer getPartitionKey() {
            return KeyValueStore.affinity(value);
        }

        @Override
        public int getFactoryId() {
            return 1;
        }

        @Override
        public int getClassId() {
            return 1;
        }

        @Override
        public void writeData(ObjectDataOutput out) throws IOException {
            out.writeLong(value);
        }

        @Override
        public void readData(ObjectDataInput in) {
            throw new UnsupportedOperationException();
        }
    }

    private final IMap<Key, byte[]> map;

    HazelcastStore(PeerServers servers) throws IOException, InterruptedException {
        servers.startJvms(Peer.HAZELCAST);
        var client = connect();
        while (client.getCluster().getMembers().size() < PeerServers.COUNT) Thread.sleep(100);
        map = client.getMap(MAP);
    }

    static HazelcastInstance connect() {
        var config = new ClientConfig();
        config.getNetworkConfig().getAutoDetectionConfig().setEnabled(false);
        config.getNetworkConfig().addAddress(address(0), address(1));
        return HazelcastClient.newHazelcastClient(config);
    }

    static void serve(int node) {
        var config = new Config();
        config.setProperty("hazelcast.phone.home.enabled", "false");
        config.setProperty("hazelcast.socket.bind.any", "false");
        var network =
                config.getNetworkConfig().setPort(PeerServers.FIRST_PORT + node).setPortAutoIncrement(false);
        network.getInterfaces().setEnabled(true).addInterface(PeerServers.HOST);
        network.getJoin().getMulticastConfig().setEnabled(false);
        network.getJoin().getAutoDetectionConfig().setEnabled(false);
        var tcp = network.getJoin().getTcpIpConfig().setEnabled(true);
        for (int i = 0; i < PeerServers.COUNT; i++) tcp.addMember(address(i));
        config.getMapConfig(MAP).setBackupCount(1).setAsyncBackupCount(0);
        Hazelcast.newHazelcastInstance(config);
    }

    private static String address(int node) {
        return PeerServers.HOST + ":" + (PeerServers.FIRST_PORT + node);
    }

    @Override
    public byte @Nullable [] get(long key) {
        return map.get(new Key(key));
    }

    @Override
    public void putAll(SortedMap<Long, byte[]> objects) {
        var batch = new HashMap<Key, byte[]>();
        objects.forEach((key, value) -> batch.put(new Key(key), value));
        map.setAll(batch);
    }

    @Override
    public boolean compareAndSet(long key, byte[] expected, byte[] update) {
        return map.replace(new Key(key), expected, update);
    }

    @Override
    public void deleteAll(long[] keys) {
        var pending = new CompletableFuture<?>[keys.length];
        for (int i = 0; i < keys.length; i++)
            pending[i] = map.deleteAsync(new Key(keys[i])).toCompletableFuture();
        CompletableFuture.allOf(pending).join();
    }
}
