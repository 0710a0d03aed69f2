package io.driftwood.torture.machine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Every process and disk of one run. Each node has a loopback address of its own, and all use the same two ports. */
public final class Testbed implements AutoCloseable {
    private static final int FIRST_PORT = 18_000;
    private static final int LAST_PORT = 18_998;
    private static final int SEEDS = 3;

    private final Path directory;
    private final Path logs;
    private final List<String> nodeCommand;
    private final List<String> programOptions;
    private final boolean mayMount;
    private final FaultProxy proxy = new FaultProxy();
    private final List<NodeProcess> nodes = new CopyOnWriteArrayList<>();
    private final List<ProgramProcess> programs = new CopyOnWriteArrayList<>();
    private final ServerSocket portClaim = claimPorts();
    private volatile String clusterName = "";
    private int nodesMade;
    private int firstSize;
    private boolean closed;

    /**
     * @param nodeCommand starts a node, given its addresses, seeds and data directory
     * @param programOptions for each program's JVM
     */
    public Testbed(Path directory, List<String> nodeCommand, List<String> programOptions, boolean mayMount) {
        this.directory = directory;
        this.nodeCommand = nodeCommand;
        this.programOptions = programOptions;
        this.mayMount = mayMount;
        logs = Os.makeDirectory(directory.resolve("logs"));
        drawClusterName();
    }

    /** Holding a port on 127.0.0.1 tells other runs that it and the next are taken. */
    private static ServerSocket claimPorts() {
        @Nullable IOException last = null;
        for (int port = FIRST_PORT; port <= LAST_PORT; port += 2) {
            try {
                return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
            } catch (IOException taken) {
                last = taken;
            }
        }
        throw new IllegalStateException("no port is free from " + FIRST_PORT + " to " + LAST_PORT, last);
    }

    private void drawClusterName() {
        clusterName = "torture-" + UUID.randomUUID();
        try {
            Files.writeString(Path.of(nameFile()), clusterName);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Where programs find the cluster's present name. */
    public String nameFile() {
        return directory.resolve("cluster-name").toAbsolutePath().toString();
    }

    public String clusterName() {
        return clusterName;
    }

    public FaultProxy proxy() {
        return proxy;
    }

    public List<NodeProcess> nodes() {
        return List.copyOf(nodes);
    }

    public List<ProgramProcess> programs() {
        return List.copyOf(programs);
    }

    public List<String> seeds() {
        return IntStream.rangeClosed(1, SEEDS)
                .mapToObj(number -> NodeProcess.format(address(number)))
                .toList();
    }

    private InetSocketAddress address(int number) {
        return new InetSocketAddress("127.1." + number / 250 + "." + number % 250, portClaim.getLocalPort());
    }

    /** Makes the nodes that the cluster begins with. */
    public synchronized void addFirstNodes(int count) {
        firstSize = count;
        for (int i = 0; i < count; i++) addNode();
    }

    public synchronized int firstSize() {
        return firstSize;
    }

    /** It is not started yet. */
    public synchronized NodeProcess addNode() {
        if (closed) throw new IllegalStateException("the run is over");
        String name = "node" + ++nodesMade;
        List<String> command = new ArrayList<>(nodeCommand);
        command.addAll(List.of("--seeds", String.join(",", seeds())));
        NodeDisk disk = new NodeDisk(directory.resolve(name), mayMount);
        NodeProcess node = new NodeProcess(name, address(nodesMade), disk, logs, proxy, command, this::clusterName);
        nodes.add(node);
        return node;
    }

    /** Every node is stopped. */
    public void backUp() {
        Path backup = Os.makeDirectory(directory.resolve("backup"));
        for (NodeProcess node : nodes) Os.run("cp", "-a", node.disk().data(), backup.resolve(node.name()));
    }

    /** Every node is stopped, and they are those of the backup. The cluster has another name from now on. */
    public void restore() {
        Path backup = directory.resolve("backup");
        Path restored = directory.resolve("restored");
        drawClusterName();
        run("restore", "--from", backup, "--to", restored, "--cluster", clusterName);
        for (NodeProcess node : nodes) node.disk().replaceWith(restored.resolve(node.name()));
        Os.delete(backup);
        Os.delete(restored);
    }

    /** Starts a cluster of three nodes on what {@code driftwood backup} made. Its files go in the other directory. */
    public Testbed startOn(Path backup, Path other) {
        var restored = new Testbed(other, nodeCommand, programOptions, false);
        restored.addFirstNodes(SEEDS);
        Path plan = other.resolve("plan");
        String addresses = String.join(",", restored.seeds());
        run("restore", "--from", backup, "--plan", plan, "--cluster", restored.clusterName, "--nodes", addresses);
        for (NodeProcess node : restored.nodes)
            run(
                    "restore",
                    "--from",
                    backup,
                    "--plan",
                    plan,
                    "--node",
                    node.address(),
                    "--to",
                    node.disk().data());
        restored.nodes.forEach(NodeProcess::start);
        return restored;
    }

    /** @throws IllegalStateException if this command of {@code driftwood} fails */
    public void run(Object... words) {
        List<Object> command = new ArrayList<>(nodeCommand.subList(0, nodeCommand.indexOf("node")));
        command.addAll(List.of(words));
        Os.run(command.toArray());
    }

    public void destroy(NodeProcess node) {
        nodes.remove(node);
        node.close();
    }

    public ProgramProcess addProgram(String role, Class<?> main) {
        ProgramProcess program = new ProgramProcess(role, main.getName(), programOptions, logs, proxy);
        programs.add(program);
        return program;
    }

    /** Stops the nodes, and keeps their data for a post-mortem. */
    public void salvage() {
        Path saved = Os.makeDirectory(directory.resolve("data"));
        nodes.forEach(NodeProcess::kill);
        nodes.forEach(node -> node.disk().salvage(saved.resolve(node.name())));
    }

    @Override
    public synchronized void close() {
        closed = true;
        programs.forEach(ProgramProcess::kill);
        nodes.forEach(this::destroy);
        try {
            portClaim.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
