package io.driftwood.system.processes;

import static io.driftwood.system.processes.ClusterCase.PATIENCE;
import static io.driftwood.system.processes.ClusterCase.await;

import io.driftwood.admin.local.LocalNode;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.RefusedException;
import io.driftwood.wire.ClusterStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Nodes that are started by hand, as docs/operating/deploying.md says, with nothing done for them. The first three are the seeds. */
final class Deployment implements AutoCloseable {
    private final Path directory;
    private final int firstPort;
    private final Map<Integer, Process> running = new HashMap<>();

    Deployment(Path directory, int firstPort) {
        this.directory = directory;
        this.firstPort = firstPort;
    }

    String address(int node) {
        return "127.0.0.1:" + (firstPort + node - 1);
    }

    String seeds() {
        return address(1) + "," + address(2) + "," + address(3);
    }

    Path data(int node) {
        return directory.resolve("data-" + node);
    }

    Path logFile(int node) {
        return directory.resolve("log-" + node);
    }

    /** Of its latest start. */
    String log(int node) {
        try {
            return Files.readString(logFile(node));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void start(String cluster, int... nodes) throws IOException {
        start(LocalNode.command(), cluster, nodes);
    }

    /** @param launcher the command that runs a node of some build */
    void start(List<String> launcher, String cluster, int... nodes) throws IOException {
        for (int node : nodes) {
            List<String> command = new ArrayList<>(launcher);
            command.addAll(List.of("--cluster", cluster, "--listen", address(node), "--seeds", seeds()));
            command.addAll(List.of("--data", data(node).toString(), "--host", "host-" + node, "--memory", "256m"));
            var builder = new ProcessBuilder(command).redirectErrorStream(true);
            running.put(node, builder.redirectOutput(logFile(node).toFile()).start());
        }
    }

    void stop(int... nodes) {
        for (int node : nodes) Objects.requireNonNull(running.get(node)).destroy();
        for (int node : nodes) awaitExit(node);
    }

    void kill(int... nodes) {
        for (int node : nodes) Objects.requireNonNull(running.get(node)).destroyForcibly();
        for (int node : nodes) awaitExit(node);
    }

    int awaitExit(int node) {
        Process process = Objects.requireNonNull(running.get(node));
        await("node " + node + " to exit", () -> !process.isAlive());
        return process.exitValue();
    }

    void awaitLog(int node, String text) {
        await("node " + node + " to say '" + text + "'", () -> log(node).contains(text));
    }

    Options options() {
        return Options.seeds(List.of(seeds().split(",", -1))).connectTimeout(PATIENCE);
    }

    Driftwood connect() {
        return Driftwood.connect(options());
    }

    /** The id of the cluster that the node takes itself to be in, or 0. */
    long clusterOf(int node) {
        try (Operator operator = Operator.connect(options().deadline(PATIENCE))) {
            return operator.nodeStatus(address(node)).cluster();
        }
    }

    void awaitWell(int nodes) {
        try (Operator operator = Operator.connect(options())) {
            await(nodes + " nodes to be well", () -> isWell(operator, nodes));
        }
    }

    private static boolean isWell(Operator operator, int nodes) {
        try {
            ClusterStatus status = operator.status();
            return status.ready()
                    && status.settled()
                    && status.problems().isEmpty()
                    && status.nodes().size() == nodes
                    && status.shards().size() >= nodes;
        } catch (RefusedException e) {
            return false;
        }
    }

    @Override
    public void close() {
        running.values().forEach(Process::destroyForcibly);
        running.values().forEach(process -> process.onExit().join());
    }
}
