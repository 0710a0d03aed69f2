package io.driftwood.bench.peers;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import site.ycsb.DBException;

/** YCSB on the primaries of a {@link RedisStore}. Callers share pipelines, and each write waits for the replica. */
public final class RedisBinding extends YcsbBinding {
    private static final List<RedisPipeline> READS = new ArrayList<>();
    private static final List<RedisPipeline> WRITES = new ArrayList<>();

    @Override
    public void init() throws DBException {
        synchronized (RedisBinding.class) {
            try {
                for (int shard = READS.size(); shard < PeerServers.COUNT; shard++) {
                    READS.add(new RedisPipeline(PeerServers.FIRST_PORT + shard, false));
                    WRITES.add(new RedisPipeline(PeerServers.FIRST_PORT + shard, true));
                }
            } catch (IOException | InterruptedException e) {
                throw new DBException(e);
            }
        }
    }

    @Override
    byte @Nullable [][] get(String key) {
        return split((byte[]) READS.get(shard(key)).send("GET", key).join());
    }

    @Override
    void put(String key, byte[][] row) {
        WRITES.get(shard(key)).send("SET", key, join(row)).join();
    }

    @Override
    boolean set(String key, int field, byte[] value) {
        Object length = WRITES.get(shard(key))
                .send("SETRANGE", key, Integer.toString(field * value.length), value)
                .join();
        return Integer.toString(FIELDS * value.length).equals(length);
    }

    @Override
    void remove(String key) {
        WRITES.get(shard(key)).send("DEL", key).join();
    }

    private static int shard(String key) {
        return ((key.hashCode() * 0x9E3779B9) >>> 16) % PeerServers.COUNT;
    }
}
