package io.driftwood.bench.peers;

import static io.driftwood.bench.peers.PeerServers.FIRST_PORT;
import static io.driftwood.bench.peers.PeerServers.HOST;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.driftwood.admin.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Redis or Valkey: four primaries that the client shards over, each with a replica, and each on a core of its own. No failover. */
final class RedisStore implements KeyValueStore {
    /** For a server that lacks {@code SET IFEQ}. It takes all of a batch's swaps, and answers as that would. */
    private static final String SWAP_ALL = """
            local won = {}
            for i, key in ipairs(KEYS) do
              won[i] = redis.call('GET', key) == ARGV[2 * i - 1] and redis.call('SET', key, ARGV[2 * i])
            end
            return won""";

    RedisStore(PeerServers servers, String program, boolean synced) throws IOException, InterruptedException {
        start(servers, program, synced, PARTITIONS);
    }

    /**
     * Starts so many primaries, and a replica for each on the ports after theirs.
     *
     * @param synced whether each server syncs its log before it answers. Otherwise nothing is written to a disk
     */
    static void start(PeerServers servers, String program, boolean synced, int primaries)
            throws IOException, InterruptedException {
        int count = 2 * primaries;
        for (int server = 0; server < count; server++) {
            // This fails if the port is taken, where going on would write to somebody else's server.
            new ServerSocket(FIRST_PORT + server, 1, InetAddress.getLoopbackAddress()).close();
            Path data = Files.createTempDirectory(servers.directory, "data-");
            List<String> command = new ArrayList<>(List.of(program, "--bind", HOST, "--save", ""));
            command.addAll(List.of("--port", "" + (FIRST_PORT + server), "--dir", data.toString()));
            command.addAll(List.of("--logfile", "/dev/stderr", "--repl-diskless-sync-delay", "0"));
            command.addAll(List.of("--latency-tracking", "no", "--slowlog-log-slower-than", "-1"));
            command.addAll(List.of("--disable-thp", "no"));
            if (synced) command.addAll(List.of("--appendonly", "yes", "--appendfsync", "always"));
            if (synced) command.addAll(List.of("--auto-aof-rewrite-percentage", "0"));
            if (server >= primaries)
                command.addAll(List.of("--replicaof", HOST, "" + (FIRST_PORT + server - primaries)));
            ProcessBuilder process = servers.pinned(server, count, command);
            // Nothing forks once the data is in, so huge pages are safe. The name depends on how jemalloc was built.
            for (String name : List.of("MALLOC_CONF", "JE_MALLOC_CONF"))
                process.environment().put(name, "thp:always");
            servers.start(process);
            servers.deleteAtEnd(data);
        }
        for (int replica = primaries; replica < count; replica++) awaitReplica(FIRST_PORT + replica);
    }

    /** Throws if it is not installed. */
    static String version(String program) {
        try {
            return new ProcessBuilder(program, "--version")
                    .start()
                    .inputReader()
                    .readLine();
        } catch (IOException e) {
            throw new CommandException("%1$s is not on the PATH. It need not be running. Get it with 'apt install %1$s'"
                            .formatted(program)
                    + " or 'conda install -c conda-forge %s', or choose others with --peers.".formatted(program));
        }
    }

    private static void awaitReplica(int port) throws IOException, InterruptedException {
        try (RedisConnection replica = new RedisConnection(port)) {
            while (true) {
                String info = new String((byte[]) requireNonNull(replica.call("INFO")), US_ASCII);
                if (info.contains("master_link_status:up") && info.contains("aof_rewrite_in_progress:0")) return;
                Thread.sleep(10);
            }
        }
    }

    @Override
    public Connection connect(int partition) throws IOException, InterruptedException {
        RedisConnection primary = new RedisConnection(FIRST_PORT + partition);
        try {
            primary.call("SET", "absent", "new", "IFEQ", "old");
            return new Primary(primary, null);
        } catch (IOException lacksIt) {
            return new Primary(primary, primary.call("SCRIPT", "LOAD", SWAP_ALL));
        }
    }

    @Override
    public long size() throws IOException, InterruptedException {
        long keys = 0;
        for (int partition = 0; partition < PARTITIONS; partition++) {
            try (RedisConnection primary = new RedisConnection(FIRST_PORT + partition)) {
                keys += (Long) requireNonNull(primary.call("DBSIZE"));
            }
        }
        return keys;
    }

    /** @param script the digest of {@link #SWAP_ALL}, if the server needs that */
    private record Primary(RedisConnection redis, @Nullable Object script) implements Connection {
        @Override
        public List<byte @Nullable []> getAll(List<Long> keys) throws IOException {
            redis.add(command("MGET", keys));
            List<byte @Nullable []> values = new ArrayList<>(keys.size());
            for (Object value : (List<?>) requireNonNull(redis.replies().getFirst())) values.add((byte[]) value);
            return values;
        }

        @Override
        public List<Boolean> write(Writes batch) throws IOException {
            List<Object> pairs = new ArrayList<>();
            for (Writes.Put put : batch.puts()) pairs.addAll(List.of(put.key(), put.value()));
            if (!pairs.isEmpty()) redis.add(command("MSET", pairs));
            if (!batch.deletes().isEmpty()) redis.add(command("DEL", batch.deletes()));
            int swaps = batch.swaps().size();
            if (script == null) {
                for (Writes.Swap swap : batch.swaps())
                    redis.add(List.of("SET", swap.key(), swap.update(), "IFEQ", swap.expected()));
            } else if (swaps > 0) {
                List<Object> call = command("EVALSHA", List.of(script, Integer.toString(swaps)));
                for (Writes.Swap swap : batch.swaps()) call.add(swap.key());
                for (Writes.Swap swap : batch.swaps()) call.addAll(List.of(swap.expected(), swap.update()));
                redis.add(call);
            }
            List<?> replies = redis.repliesOnceReplicated();
            if (script != null && swaps > 0) replies = (List<?>) replies.getLast();
            return replies.subList(replies.size() - swaps, replies.size()).stream()
                    .map(reply -> reply != null)
                    .toList();
        }

        private static List<Object> command(String name, List<?> arguments) {
            List<Object> command = new ArrayList<>(List.of(name));
            command.addAll(arguments);
            return command;
        }
    }
}
