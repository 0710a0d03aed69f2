package io.driftwood.admin.local;

import io.driftwood.admin.CommandException;
import io.driftwood.server.ServerSettings;
import io.driftwood.server.jvm.MaxHeapSize;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** How to start a {@link LocalCluster}. Each node takes two ports in a row: its own, and one for HTTP. */
public final class ClusterPlan {
    private static final int MAX_FULL_SIZE_NODES = 16;

    /** Saves 130 MB of an idle node, which gets its Java heap as it needs it, at the price of stalls while that grows. */
    private static final List<String> SMALL_NODE =
            List.of("-Xms32m", "-XX:SoftMaxHeapSize=128m", "-XX:ZCollectionIntervalMajor=30", "-XX:ZUncommitDelay=30");

    public static final int DEFAULT_PORT = 7400;
    private static final int SPARE_NODES = 3;
    private static final int MAX_DELAY_MS = 1000;

    final Path directory;
    final int nodes;
    final List<String> nodeOptions = new ArrayList<>();
    final List<String> jvmOptions = new ArrayList<>();
    int basePort = DEFAULT_PORT;
    long memoryBytes;
    boolean tls;
    boolean detached;
    Duration delay = Duration.ZERO;
    IntFunction<String> cores = _ -> "";
    boolean coresAreExclusive;

    public ClusterPlan(Path directory, int nodes) {
        if (nodes < 3) throw new IllegalArgumentException("a cluster needs at least 3 nodes");
        this.directory = directory.toAbsolutePath();
        this.nodes = nodes;
        if (nodes > MAX_FULL_SIZE_NODES) jvmOptions.addAll(SMALL_NODE);
        // Each JVM's optimizing compiler would take most of that node's share of the cores for its first minute.
        if (isCrowded()) jvmOptions.add("-XX:TieredStopAtLevel=1");
        memoryBytes = Math.clamp(MachineMemory.bytes() * 3 / 4 / nodes, 512L << 20, 8L << 30);
    }

    /** Whether it has many nodes, and less than half a core for each. */
    boolean isCrowded() {
        return nodes > Math.max(MAX_FULL_SIZE_NODES, 2 * Runtime.getRuntime().availableProcessors());
    }

    public ClusterPlan basePort(int port) {
        if (port < 1 || port + 2 * nodes > 65_536)
            throw new IllegalArgumentException("the ports must be from 1 to 65535");
        basePort = port;
        return this;
    }

    /** Of the node with this number, from 1. */
    public String address(int number) {
        return "127.0.0.1:" + (basePort + 2 * (number - 1));
    }

    public int basePort() {
        return basePort;
    }

    /** Takes ports that are free now, at a random place in the range, with room to add a few nodes. */
    public ClusterPlan freePorts(int lowest, int highest) {
        int count = 2 * (nodes + SPARE_NODES);
        for (int tries = 0; tries < 100 && highest - lowest >= count; tries++) {
            int first = ThreadLocalRandom.current().nextInt(lowest, highest - count + 1);
            if (IntStream.range(first, first + count).allMatch(ClusterPlan::isFree)) return basePort(first);
        }
        throw new CommandException("there are not " + count + " free ports in a row from " + lowest + " to " + highest);
    }

    static boolean isFree(int port) {
        try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException e) {
            return false;
        }
    }

    /** Each node's limit. By default they share three quarters of the machine. */
    public ClusterPlan memory(long bytes) {
        memoryBytes = bytes;
        return this;
    }

    public ClusterPlan tls(boolean on) {
        tls = on;
        return this;
    }

    /** Delays all that goes to or from a node by so long, each way, with a {@link DelayProxy}. It needs Linux. */
    public ClusterPlan delayMs(double ms) {
        if (!(ms >= 0 && ms <= MAX_DELAY_MS))
            throw new IllegalArgumentException("the delay must be from 0 to " + MAX_DELAY_MS + " ms");
        delay = Duration.ofNanos(Math.round(ms * 1e6));
        return this;
    }

    /** More options of {@code driftwood node}, for every node. */
    public ClusterPlan nodeOptions(String... options) {
        nodeOptions.addAll(List.of(options));
        return this;
    }

    /** What the launcher would work out for such a node. */
    List<String> heapOptions(int node, boolean hasOwnCores) {
        List<String> options = new ArrayList<>();
        options.add(MaxHeapSize.option(memoryBytes, given("--shards-per-node").orElse(1), loops(node)));
        String chosen = System.getenv("DRIFTWOOD_JVM_OPTIONS") + " " + jvmOptions;
        if (hasOwnCores && !chosen.matches("(?s).*(-Xm[sx]|HeapSize).*")) options.addAll(MaxHeapSize.ROOMY_START);
        return options;
    }

    /** A node that shares its cores with the others, and with programs, gains nothing by a second loop. */
    int loops(int node) {
        int own = coresAreExclusive ? cores.apply(node).split(",", -1).length : 1;
        return given("--loops")
                .orElse(ServerSettings.loopsFor(
                        own, memoryBytes, given("--shards-per-node").orElse(own)));
    }

    /** The number that the nodes' options give for one, if any. */
    OptionalInt given(String option) {
        Matcher found = Pattern.compile(option + "[= ](\\d{1,2})").matcher(String.join(" ", nodeOptions));
        return found.find() ? OptionalInt.of(Integer.parseInt(found.group(1))) : OptionalInt.empty();
    }

    public ClusterPlan jvmOptions(String... options) {
        jvmOptions.addAll(List.of(options));
        return this;
    }

    /** From a node's number to the cores that it may use, as {@code taskset -c} takes them, or "" for any. If no two nodes share any, each keeps one for its loop. */
    public ClusterPlan cores(IntFunction<String> coresOfNode, boolean exclusive) {
        coresAreExclusive = exclusive;
        cores = coresOfNode;
        return this;
    }

    /** Lets the nodes outlive this process. */
    public ClusterPlan detached() {
        detached = true;
        return this;
    }
}
