package io.driftwood.bench.peers;

import static java.util.Objects.requireNonNull;

import com.hazelcast.client.HazelcastClient;
import com.hazelcast.client.config.ClientConfig;
import com.hazelcast.config.Config;
import com.hazelcast.config.SerializationConfig;
import com.hazelcast.core.Hazelcast;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.map.EntryProcessor;
import com.hazelcast.map.IMap;
import com.hazelcast.nio.ObjectDataInput;
import com.hazelcast.nio.ObjectDataOutput;
import com.hazelcast.nio.serialization.IdentifiedDataSerializable;
import com.hazelcast.partition.PartitionAware;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One IMap with one synchronous backup, through the smart client. Each member has one partition, so a batch is one operation. */
final class HazelcastStore implements KeyValueStore, KeyValueStore.Connection {
    static final String MAP = "objects";

    private static final int FACTORY = 1;
    private static final int KEY = 1;
    private static final int CHANGES = 2;

    private static final class Key implements IdentifiedDataSerializable, PartitionAware<Integer> {
        private long value;
        private int partitionKey;

        @Override
        public Integer getPartitionKey() {
            return partitionKey;
        }

        @Override
        public int getFactoryId() {
            return FACTORY;
        }

        @Override
        public int getClassId() {
            return KEY;
        }

        @Override
        public void writeData(ObjectDataOutput out) throws IOException {
            out.writeLong(value);
        }

        @Override
        public void readData(ObjectDataInput in) throws IOException {
            value = in.readLong();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Key key && key.value == value;
        }

        @Override
        public int hashCode() {
            return Long.hashCode(value);
        }
    }

    /** A whole batch of writes. The backup runs it too. */
    private record Changes(Map<Long, byte[]> byKey)
            implements IdentifiedDataSerializable, EntryProcessor<Key, byte[], byte[]> {
        @Override
        public byte @Nullable [] process(Map.Entry<Key, byte[]> entry) {
            byte[] change = requireNonNull(byKey.get(entry.getKey().value));
            return EntryChange.apply(change, entry::getValue, entry::setValue);
        }

        @Override
        public int getFactoryId() {
            return FACTORY;
        }

        @Override
        public int getClassId() {
            return CHANGES;
        }

        @Override
        public void writeData(ObjectDataOutput out) throws IOException {
            out.writeInt(byKey.size());
            for (Map.Entry<Long, byte[]> change : byKey.entrySet()) {
                out.writeLong(change.getKey());
                out.writeByteArray(change.getValue());
            }
        }

        @Override
        public void readData(ObjectDataInput in) throws IOException {
            for (int left = in.readInt(); left > 0; left--) byKey.put(in.readLong(), in.readByteArray());
        }
    }

    private final IMap<Key, byte[]> map;

    /** For each partition, a number that Hazelcast hashes to it. */
    private final int[] partitionKeys = new int[PARTITIONS];

    HazelcastStore(PeerServers servers) throws IOException, InterruptedException {
        HazelcastInstance client = start(servers, List.of("-Dhazelcast.partition.count=" + PARTITIONS));
        map = client.getMap(MAP);
        for (int partition = 0; partition < PARTITIONS; partition++) {
            while (client.getPartitionService()
                            .getPartition(partitionKeys[partition])
                            .getPartitionId()
                    != partition) partitionKeys[partition]++;
        }
    }

    /** Returns a client, once all the members have joined. */
    static HazelcastInstance start(PeerServers servers, List<String> jvmOptions)
            throws IOException, InterruptedException {
        servers.startJvms(Peer.HAZELCAST, jvmOptions);
        HazelcastInstance client = connect();
        while (client.getCluster().getMembers().size() < PeerServers.COUNT) Thread.sleep(100);
        return client;
    }

    private static void addTypes(SerializationConfig config) {
        config.addDataSerializableFactory(FACTORY, type -> type == KEY ? new Key() : new Changes(new HashMap<>()));
    }

    static HazelcastInstance connect() {
        var config = new ClientConfig();
        addTypes(config.getSerializationConfig());
        config.getNetworkConfig().getAutoDetectionConfig().setEnabled(false);
        config.getNetworkConfig().addAddress(address(0), address(1));
        return HazelcastClient.newHazelcastClient(config);
    }

    static void serve(int node) {
        var config = new Config();
        addTypes(config.getSerializationConfig());
        config.setProperty("hazelcast.phone.home.enabled", "false");
        config.setProperty("hazelcast.socket.bind.any", "false");
        var network =
                config.getNetworkConfig().setPort(PeerServers.FIRST_PORT + node).setPortAutoIncrement(false);
        network.getInterfaces().setEnabled(true).addInterface(PeerServers.HOST);
        network.getJoin().getMulticastConfig().setEnabled(false);
        network.getJoin().getAutoDetectionConfig().setEnabled(false);
        var tcp = network.getJoin().getTcpIpConfig().setEnabled(true);
        for (int i = 0; i < PeerServers.COUNT; i++) tcp.addMember(address(i));
        config.getMapConfig(MAP).setBackupCount(1).setAsyncBackupCount(0).setStatisticsEnabled(false);
        Hazelcast.newHazelcastInstance(config);
    }

    private static String address(int node) {
        return PeerServers.HOST + ":" + (PeerServers.FIRST_PORT + node);
    }

    @Override
    public Connection connect(int partition) {
        return this;
    }

    @Override
    public long size() {
        return map.size();
    }

    @Override
    public List<byte @Nullable []> getAll(List<Long> keys) {
        Map<Key, byte[]> found = map.getAll(keysOf(keys));
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        for (long key : keys) values.add(found.get(keyOf(key)));
        return values;
    }

    @Override
    public List<Boolean> write(Writes batch) {
        Map<Long, byte[]> changes = EntryChange.of(batch);
        Map<Key, byte[]> results = map.executeOnKeys(keysOf(changes.keySet()), new Changes(changes));
        return EntryChange.outcomes(batch, key -> requireNonNull(results.get(keyOf(key))));
    }

    private Set<Key> keysOf(Collection<Long> keys) {
        return keys.stream().map(this::keyOf).collect(Collectors.toSet());
    }

    private Key keyOf(long value) {
        Key key = new Key();
        key.value = value;
        key.partitionKey = partitionKeys[KeyValueStore.partition(value)];
        return key;
    }
}
