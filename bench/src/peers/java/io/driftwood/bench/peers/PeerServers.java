package io.driftwood.bench.peers;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.bench.CoreSet;
import io.driftwood.bench.load.ProcessTime;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The server processes of one peer. They share out the cores as Driftwood's four nodes do, and end with this process. */
final class PeerServers {
    static final int COUNT = 4;
    static final String HOST = "127.0.0.1";
    static final int FIRST_PORT = 15000;

    /** The best that were found, for two cores each. */
    private static final List<String> SERVER_JVM =
            List.of("-Xms4g", "-Xmx4g", "-XX:+AlwaysPreTouch", "-XX:+UseG1GC", "-Dhazelcast.io.thread.count=1");

    /** Hazelcast and Ignite reach into these. */
    private static final List<String> OPENED = List.of(
            "java.base/java.io",
            "java.base/java.lang",
            "java.base/java.lang.invoke",
            "java.base/java.math",
            "java.base/java.net",
            "java.base/java.nio",
            "java.base/java.text",
            "java.base/java.time",
            "java.base/java.util",
            "java.base/java.util.concurrent",
            "java.base/java.util.concurrent.atomic",
            "java.base/java.util.concurrent.locks",
            "java.base/jdk.internal.access",
            "java.base/jdk.internal.misc",
            "java.base/jdk.internal.ref",
            "java.base/sun.nio.ch",
            "java.base/sun.reflect.generics.reflectiveObjects",
            "java.base/sun.util.calendar",
            "java.management/com.sun.jmx.mbeanserver",
            "java.management/sun.management",
            "java.sql/java.sql",
            "jdk.management/com.sun.management.internal");

    final Path directory;
    private final CoreSet cores;
    private final List<Process> processes = new CopyOnWriteArrayList<>();
    private final List<Path> scratch = new CopyOnWriteArrayList<>();

    PeerServers(CoreSet cores, Path directory) {
        this.cores = cores;
        this.directory = directory;
        Runtime.getRuntime().addShutdownHook(new Thread(this::kill));
    }

    private void kill() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
        scratch.forEach(LocalCluster::delete);
    }

    /** The command that runs a class of this package, in a JVM that suits any peer. */
    static List<String> java(List<String> jvmOptions, Class<?> main, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(
                "-Xlog:disable",
                "-Xlog:all=warning:stderr",
                "-Djava.net.preferIPv4Stack=true",
                "-XX:+UseTransparentHugePages",
                "--sun-misc-unsafe-memory-access=allow",
                "--add-modules=java.se"));
        for (String opened : OPENED) command.add("--add-opens=" + opened + "=ALL-UNNAMED");
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
        command.addAll(arguments);
        return command;
    }

    /** @param cores as {@code taskset -c} takes them, or "" for any */
    static ProcessBuilder pinned(String cores, List<String> command) {
        List<String> whole = new ArrayList<>(cores.isEmpty() ? List.of() : List.of("taskset", "-c", cores));
        whole.addAll(command);
        return new ProcessBuilder(whole);
    }

    /** For one of so many servers, which share out the cores. */
    ProcessBuilder pinned(int server, int servers, List<String> command) {
        return pinned(cores.share(server, servers), command);
    }

    void start(ProcessBuilder server) throws IOException {
        Path log = directory.resolve("server-" + processes.size() + ".log");
        processes.add(server.redirectError(Redirect.appendTo(log.toFile())).start());
    }

    /** A log that is never compacted grows to gigabytes. */
    void deleteAtEnd(Path data) {
        scratch.add(data);
    }

    /** Returns once they all serve. */
    void startJvms(Peer peer, List<String> moreOptions) throws IOException {
        List<String> options = new ArrayList<>(SERVER_JVM);
        options.addAll(moreOptions);
        for (int node = 0; node < COUNT; node++) {
            List<String> arguments = List.of(peer.name(), Integer.toString(node), directory.toString());
            start(pinned(node, COUNT, java(options, PeerServers.class, arguments)));
        }
        for (Process process : processes)
            if (process.inputReader().readLine() == null) throw new IOException("a server has failed");
    }

    double cpuSeconds() {
        return processes.stream()
                .mapToDouble(process -> ProcessTime.cpuS(process.toHandle()))
                .sum();
    }

    /** One server in a JVM. The arguments are the peer, the node and the directory. It ends when its input does. */
    public static void main(String[] args) throws IOException {
        PrintStream parent = System.out;
        System.setOut(System.err);
        int node = Integer.parseInt(args[1]);
        if (Peer.valueOf(args[0]) == Peer.IGNITE) IgniteStore.serve(node, Path.of(args[2]));
        else HazelcastStore.serve(node);
        parent.println("ready");
        System.in.transferTo(OutputStream.nullOutputStream());
        Runtime.getRuntime().halt(0);
    }
}
