package io.driftwood.bench.peers;

import static io.driftwood.bench.peers.PeerServers.COUNT;
import static io.driftwood.bench.peers.PeerServers.FIRST_PORT;
import static io.driftwood.bench.peers.PeerServers.HOST;

import io.driftwood.admin.CommandException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Four primaries that the client shards over, each with a replica on the next one's cores. No disk, and no failover. */
final class RedisStore implements KeyValueStore {
    private static final String SERVER = "redis-server";
    private static final String COMPARE_AND_SET =
            "if redis.call('GET',KEYS[1])==ARGV[1] then redis.call('SET',KEYS[1],ARGV[2]) return 1 end return 0";

    /** Apart, so that a read does not wait for a replica. */
    private final RedisPipeline[] reads = new RedisPipeline[COUNT];

    private final RedisPipeline[] writes = new RedisPipeline[COUNT];
    private final Object[] scripts = new Object[COUNT];

    RedisStore(PeerServers servers) throws IOException, InterruptedException {
        for (int shard = 0; shard < COUNT; shard++) {
            int port = FIRST_PORT + shard;
            servers.start(shard, command(servers, port));
            reads[shard] = new RedisPipeline(port, false);
            writes[shard] = new RedisPipeline(port, true);
            servers.start((shard + 1) % COUNT, command(servers, port + COUNT, "--replicaof", HOST, "" + port));
            scripts[shard] =
                    writes[shard].send("SCRIPT", "LOAD", COMPARE_AND_SET).join();
        }
    }

    /** Throws if it is not installed. */
    static String version() {
        try {
            return new ProcessBuilder(SERVER, "--version").start().inputReader().readLine();
        } catch (IOException e) {
            throw new CommandException(SERVER + " is not on the PATH. Get it with 'apt install redis-server',"
                    + " 'dnf install redis' or 'brew install redis'. It need not be running.");
        }
    }

    private static List<String> command(PeerServers servers, int port, String... more) {
        List<String> command = new ArrayList<>(List.of(SERVER, "--bind", HOST, "--port", "" + port, "--save", ""));
        command.addAll(List.of("--dir", servers.directory.toString(), "--dbfilename", port + ".rdb"));
        command.addAll(List.of("--logfile", port + ".log", "--repl-diskless-sync-delay", "0"));
        command.addAll(List.of(more));
        return command;
    }

    @Override
    public byte @Nullable [] get(long key) {
        return (byte[]) reads[shard(key)].send("GET", encode(key)).join();
    }

    @Override
    public void putAll(SortedMap<Long, byte[]> objects) {
        Map<Integer, List<Object>> commands = new HashMap<>();
        objects.forEach((key, value) -> commandFor(commands, key, "MSET").addAll(List.of(encode(key), value)));
        writeAll(commands);
    }

    @Override
    public boolean compareAndSet(long key, byte[] expected, byte[] update) {
        int shard = shard(key);
        return "1"
                .equals(writes[shard]
                        .send("EVALSHA", scripts[shard], "1", encode(key), expected, update)
                        .join());
    }

    @Override
    public void deleteAll(long[] keys) {
        Map<Integer, List<Object>> commands = new HashMap<>();
        for (long key : keys) commandFor(commands, key, "DEL").add(encode(key));
        writeAll(commands);
    }

    private static List<Object> commandFor(Map<Integer, List<Object>> commands, long key, String name) {
        return commands.computeIfAbsent(shard(key), _ -> new ArrayList<>(List.of(name)));
    }

    private void writeAll(Map<Integer, List<Object>> commands) {
        List<CompletableFuture<?>> replies = new ArrayList<>();
        commands.forEach((shard, command) -> replies.add(writes[shard].send(command.toArray())));
        replies.forEach(CompletableFuture::join);
    }

    private static int shard(long key) {
        return KeyValueStore.affinity(key) % COUNT;
    }

    private static byte[] encode(long key) {
        return ByteBuffer.allocate(Long.BYTES).putLong(key).array();
    }
}
