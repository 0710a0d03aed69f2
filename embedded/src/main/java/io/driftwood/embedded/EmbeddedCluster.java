package io.driftwood.embedded;

import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Founding;
import io.driftwood.client.HeapViews;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.RefusedException;
import io.driftwood.node.NodeSettings;
import io.driftwood.server.ServerSettings;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.disk.FileTrees;
import io.driftwood.transport.Address;
import io.driftwood.transport.Credentials;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ShardStats;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of production nodes in this JVM, on loopback, with its data in a temporary directory that goes when it closes.
 *
 * <pre>{@code
 * try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
 *     Driftwood heap = cluster.connect();
 * }
 * }</pre>
 *
 * It leaves the JVM as it finds it, and shares its pauses. So it gives the same answers as a real cluster, but not as quickly.
 */
public final class EmbeddedCluster implements AutoCloseable {
    static final int DEFAULT_NODES = 3;
    static final int DEFAULT_MEGABYTES = 256;

    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final long POLL_NS = 10_000_000;
    /** Garbage goes within three cycles that begin after it became so, and one may be under way. */
    private static final int CYCLES_TO_COLLECT = 4;

    private final Path directory;
    private final List<ReservedPort> ports;
    private final List<EmbeddedNode> nodes = new ArrayList<>();
    private final List<Driftwood> clients = new CopyOnWriteArrayList<>();
    private final Thread onExit = new Thread(this::release);
    private final Operator operator;
    private @Nullable EmbeddedViewServer viewServer;

    private EmbeddedCluster(int size, long memoryBytes) throws IOException {
        // Seeds take their ids from the order of their addresses.
        ports = Stream.generate(ReservedPort::reserve)
                .limit(size)
                .sorted(Comparator.comparingInt(ReservedPort::number))
                .toList();
        directory = Files.createTempDirectory("driftwood-");
        for (String address : seeds()) {
            String name = "node-" + (nodes.size() + 1);
            NodeSettings node = NodeSettings.of(clusterName(), address, name, seeds(), memoryBytes);
            var settings =
                    new ServerSettings(Address.parse(address), directory.resolve(name), Credentials.NONE, false, node);
            nodes.add(new EmbeddedNode(nodes.size() + 1, settings));
        }
        operator = Operator.connect(options());
    }

    /** Three nodes of 256 MB each. It returns when they are ready for calls. */
    public static EmbeddedCluster start() {
        return start(DEFAULT_NODES, DEFAULT_MEGABYTES);
    }

    /** @param megabytes what each node's objects may take. They are outside the Java heap, and take it only as they need it */
    public static EmbeddedCluster start(int nodes, int megabytes) {
        if (nodes < 3 || nodes > 32) throw new IllegalArgumentException("an embedded cluster has from 3 to 32 nodes");
        if (megabytes <= 0) throw new IllegalArgumentException("a node needs some memory");
        EmbeddedCluster cluster;
        try {
            cluster = new EmbeddedCluster(nodes, (long) megabytes << 20);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Runtime.getRuntime().addShutdownHook(cluster.onExit);
        try {
            cluster.nodes.forEach(EmbeddedNode::start);
            new Founding(
                            cluster.operator,
                            cluster.clusterName(),
                            PATIENCE,
                            () -> cluster.nodes.forEach(EmbeddedNode::checkSound))
                    .found(cluster.seeds().getFirst());
            cluster.await("form", ClusterStatus::ready);
        } catch (RuntimeException e) {
            cluster.release();
            throw e;
        }
        return cluster;
    }

    /** No other cluster on this machine has it, so none takes a node of this one that has a port which it once had. */
    private String clusterName() {
        return directory.getFileName().toString();
    }

    /** Each node's address, as {@code host:port}. */
    public List<String> seeds() {
        return ports.stream().map(port -> "127.0.0.1:" + port.number()).toList();
    }

    public Options options() {
        return Options.seeds(seeds()).cluster(clusterName());
    }

    /** A new program. It is closed with the cluster, if not before. */
    public Driftwood connect() {
        Driftwood client = Driftwood.connect(options());
        clients.add(client);
        return client;
    }

    /** Its views. The first call starts their server. */
    public HeapViews views() {
        return HeapViews.at(viewServer().address());
    }

    /** The first call starts it. */
    public synchronized EmbeddedViewServer viewServer() {
        if (viewServer != null) return viewServer;
        viewServer = new EmbeddedViewServer(directory.resolve("views"), clusterName(), options());
        viewServer.start();
        return viewServer;
    }

    public List<EmbeddedNode> nodes() {
        return List.copyOf(nodes);
    }

    /** @param id from 1 */
    public EmbeddedNode node(int id) {
        if (id < 1 || id > nodes.size()) throw new IllegalArgumentException("the nodes are 1 to " + nodes.size());
        return nodes.get(id - 1);
    }

    public ClusterStatus status() {
        return operator.status();
    }

    /**
     * Waits until all that is unreachable now has been freed. What an open scope has read or made is reachable.
     *
     * @return how many objects are left, those that the collections and the registry of types use included
     */
    public long awaitCollection() {
        expireClosedClients();
        long target = await("answer", _ -> true).fullCycles() + CYCLES_TO_COLLECT;
        await("collect", status -> {
            if (status.fullCycles() < target) operator.collect();
            return status.fullCycles() >= target;
        });
        return awaitNews("report", status -> status.shards().stream().allMatch(shard -> shard.leader() != 0))
                .shards()
                .stream()
                .mapToLong(EmbeddedCluster::objectsIn)
                .sum();
    }

    /** Without the blanks, which programs reserve for their next transactions and give up when they please. */
    private static long objectsIn(ClusterStatus.Group shard) {
        ShardStats stats = Collections.max(shard.members(), Comparator.comparingLong(ClusterStatus.Member::applied))
                .stats();
        return stats.objects() - stats.blanks();
    }

    /** Ends the program's lease, as a long silence would. Its client learns of that within a second, and joins again. */
    public void expire(Driftwood program) {
        operator.ask(AdminCommand.EVICT, String.valueOf(program.programId()));
    }

    /**
     * Starts every node that is stopped or paused, and waits until every shard has all its copies again. It also ends the leases of
     * those of {@link #connect}'s programs that were closed during an outage, and so could not leave.
     */
    public void awaitSettled() {
        nodes.forEach(EmbeddedNode::start);
        awaitNews("settle", status -> status.ready() && status.settled());
        expireClosedClients();
        for (EmbeddedNode node : nodes) node.isDisturbed = false;
    }

    private void expireClosedClients() {
        List<ClusterStatus.Program> programs = await("answer", _ -> true).programs();
        for (Driftwood client : clients)
            if (programs.stream().anyMatch(program -> program.id() == client.programId()) && isClosed(client))
                expire(client);
    }

    private static boolean isClosed(Driftwood client) {
        CompletableFuture<Void> call = client.after(Duration.ZERO);
        return call.isCompletedExceptionally() && call.exceptionNow() instanceof ClosedException;
    }

    /** The status is made of heartbeats, so this waits for one from each running node that came after the call. */
    private ClusterStatus awaitNews(String what, Predicate<ClusterStatus> condition) {
        long beganNs = System.nanoTime();
        return await(what, status -> {
            long waitedMs = (System.nanoTime() - beganNs - 2 * POLL_NS) / 1_000_000;
            return condition.test(status)
                    && status.nodes().stream()
                            .allMatch(node -> !node(node.id()).isRunning() || node.silentMs() < waitedMs);
        });
    }

    private ClusterStatus await(String what, Predicate<ClusterStatus> condition) {
        for (long deadlineNs = System.nanoTime() + PATIENCE.toNanos(); ; LockSupport.parkNanos(POLL_NS)) {
            nodes.forEach(EmbeddedNode::checkSound);
            if (Thread.currentThread().isInterrupted()) throw new IllegalStateException("interrupted");
            String obstacle;
            try {
                ClusterStatus status = status();
                if (status.coordinator() != 0 && condition.test(status)) return status;
                obstacle = String.join(" ", status.problems()) + " " + String.join(" ", status.notices());
            } catch (RefusedException e) {
                obstacle = e.getMessage();
            }
            if (System.nanoTime() - deadlineNs > 0)
                throw new IllegalStateException("the cluster did not " + what + " within a minute. " + obstacle);
        }
    }

    /** It will not close by itself when the JVM exits. For one that a shutdown hook of your own uses, and then closes. */
    public EmbeddedCluster stayOpenAtExit() {
        Runtime.getRuntime().removeShutdownHook(onExit);
        return this;
    }

    /** @throws IllegalStateException if a node had stopped by itself */
    @Override
    public void close() {
        try {
            Runtime.getRuntime().removeShutdownHook(onExit);
        } catch (IllegalStateException exiting) {
            // The hook does the same.
        }
        release();
        nodes.forEach(EmbeddedNode::checkSound);
    }

    private synchronized void release() {
        if (!FileChecks.Unchecked.exists(directory)) return;
        clients.forEach(Driftwood::close);
        if (viewServer != null) viewServer.release();
        operator.close();
        nodes.forEach(EmbeddedNode::kill);
        ports.forEach(ReservedPort::release);
        try {
            FileTrees.delete(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
