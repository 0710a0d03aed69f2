package io.driftwood.bench.peers;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import site.ycsb.DBException;

/** YCSB on the primaries of a {@link RedisStore}. Callers share pipelines, and each write waits for the replica. */
public final class RedisBinding extends YcsbBinding {
    private static final List<Lane<List<?>, Optional<Object>>> READS = new ArrayList<>();
    private static final List<Lane<List<?>, Optional<Object>>> WRITES = new ArrayList<>();

    @Override
    public void init() throws DBException {
        synchronized (RedisBinding.class) {
            try {
                for (int shard = READS.size(); shard < PeerServers.COUNT; shard++) {
                    READS.add(pipeline(shard, false));
                    WRITES.add(pipeline(shard, true));
                }
            } catch (IOException | InterruptedException e) {
                throw new DBException(e);
            }
        }
    }

    private static Lane<List<?>, Optional<Object>> pipeline(int shard, boolean awaitsReplica)
            throws IOException, InterruptedException {
        RedisConnection redis = new RedisConnection(PeerServers.FIRST_PORT + shard);
        Lane<List<?>, Optional<Object>> lane = new Lane<>();
        lane.addThread(
                commands -> {
                    for (List<?> command : commands) redis.add(command);
                    List<@Nullable Object> replies = awaitsReplica ? redis.repliesOnceReplicated() : redis.replies();
                    return replies.stream().map(Optional::ofNullable).toList();
                },
                () -> {});
        return lane;
    }

    @Override
    byte @Nullable [][] get(String key) {
        return split((byte[]) call(READS, key, List.of("GET", key)));
    }

    @Override
    void put(String key, byte[][] row) {
        call(WRITES, key, List.of("SET", key, join(row)));
    }

    @Override
    boolean set(String key, int field, byte[] value) {
        Object length = call(WRITES, key, List.of("SETRANGE", key, Integer.toString(field * value.length), value));
        return Long.valueOf((long) FIELDS * value.length).equals(length);
    }

    @Override
    void remove(String key) {
        call(WRITES, key, List.of("DEL", key));
    }

    private static @Nullable Object call(List<Lane<List<?>, Optional<Object>>> lanes, String key, List<?> command) {
        var lane = lanes.get(((key.hashCode() * 0x9E3779B9) >>> 16) % PeerServers.COUNT);
        var reply = lane.add(command);
        lane.flush();
        return reply.join().orElse(null);
    }
}
