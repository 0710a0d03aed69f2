package io.driftwood.system.processes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.convert.ReleaseJars;
import io.driftwood.system.Commands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;

/**
 * Has an earlier release write a local cluster under load, and this build check that all that was confirmed is there. A test has longer
 * than others, since it may have to build two releases, and then starts up to eight clusters in turn.
 */
@Tag("releases")
@Timeout(value = 15, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ReleaseCase extends ClusterCase {
    static final int NODES = 4;
    static final Path PROGRAMS = Path.of("src/test/resources").toAbsolutePath();
    private static final List<String> KINDS =
            List.of("put", "listed", "transfer", "moved", "sent", "got", "ticket", "dropped");

    private static final Workload DEPOT = new Workload("Depot.java", "load", "Depot.java", KINDS, 300);

    /** @param puts how many of those to wait for */
    record Workload(String loader, String mode, String checker, List<String> kinds, int puts) {
        /** The release of format 2 had no transactions. So many keys split the top bucket of its hash trie. */
        static Workload yard() {
            List<String> kinds =
                    KINDS.stream().filter(kind -> !kind.equals("transfer")).toList();
            return new Workload("YardLoad.java", "load", "YardCheck.java", kinds, 400);
        }
    }

    Path release = Path.of("");
    Workload workload = DEPOT;
    int nodes = NODES;

    Commands driftwood() {
        return new Commands(directory());
    }

    Path home() {
        return directory().resolve("cluster");
    }

    Path data(int node) {
        return home().resolve("node-" + node).resolve("data");
    }

    Path confirmed() {
        return directory().resolve("confirmed");
    }

    String address(int node) {
        return "127.0.0.1:" + (lowestPort() + 2 * (node - 1));
    }

    String seeds() {
        return IntStream.rangeClosed(1, 3).mapToObj(this::address).collect(Collectors.joining(","));
    }

    /** The program outlives the nodes, and so has calls of every kind in flight as they end. */
    void loadUntil(int format, Runnable end) throws Exception {
        loadUntil(ReleaseJars.fromHistory(format, System.out::println), end);
    }

    void loadUntil(Path jars, Runnable end) throws Exception {
        release = jars;
        try {
            load(end);
        } finally {
            LocalCluster.stopAll(home());
        }
    }

    static Path jarsOf(String commit) throws IOException {
        Path tree = ReleaseJars.build(Path.of("..").toRealPath(), commit, System.out::println);
        try (Stream<Path> builds = Files.list(tree.resolve(".driftwood/builds"))) {
            return builds.filter(Files::isDirectory).findFirst().orElseThrow();
        }
    }

    String startOnTheRelease() throws IOException {
        return ofRelease(List.of(
                "cluster",
                "up",
                "--dir",
                home().toString(),
                "--nodes",
                "" + nodes,
                "--port",
                "" + lowestPort(),
                "--memory",
                "512m"));
    }

    private void load(Runnable end) throws Exception {
        String said = startOnTheRelease();
        assertTrue(Files.exists(data(nodes)), said);
        Files.createFile(confirmed());
        Path log = directory().resolve("program.log");
        Process program = new ProcessBuilder(java(
                        PROGRAMS.resolve(workload.loader).toString(),
                        List.of(workload.mode, seeds(), confirmed().toString())))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        closing(program::destroyForcibly);
        await("the load to get under way", () -> {
            assertTrue(program.isAlive(), () -> said + read(log));
            Map<String, Long> counts = read(confirmed())
                    .lines()
                    .collect(Collectors.groupingBy(line -> line.split(" ", 2)[0], Collectors.counting()));
            return workload.kinds.stream()
                    .allMatch(kind -> counts.getOrDefault(kind, 0L) >= (kind.equals("put") ? workload.puts : 30));
        });
        end.run();
        // A message that the program has been given is its own affair, so it must have had the time to note that.
        String noted = "";
        while (!noted.equals(read(confirmed()))) {
            noted = read(confirmed());
            Thread.sleep(1000);
        }
        program.destroyForcibly().waitFor();
    }

    void killNodes() {
        List<ProcessHandle> processes = IntStream.rangeClosed(1, nodes)
                .mapToObj(node -> read(data(node).resolveSibling("pid")).split(" ", 2)[0])
                .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        LocalCluster.stopAll(home());
    }

    void startAndCheck(Path converted) {
        start(new ClusterPlan(converted, nodes).basePort(lowestPort()).memory(512 << 20));
        check();
        awaitMembersAgree();
    }

    void check() {
        driftwood().runs(PROGRAMS.resolve(workload.checker), "check " + seeds() + " " + confirmed(), "All is there.");
    }

    private List<String> java(String main, List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + release.resolve("command.options"),
                "-cp",
                release + "/*",
                main));
        command.addAll(arguments);
        return command;
    }

    String ofRelease(List<String> arguments) throws IOException {
        return output(java("io.driftwood.cli.Main", arguments));
    }

    static String output(List<String> command) throws IOException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        return new String(process.getInputStream().readAllBytes(), UTF_8);
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A hash of each file but the locks. */
    static Map<String, Integer> nodesFiles(Path directory) throws IOException {
        Map<String, Integer> hashes = new TreeMap<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.filter(each -> !each.endsWith("lock") && !each.endsWith("in-use"))
                    .toList()) hashes.put(file.getFileName().toString(), Arrays.hashCode(Files.readAllBytes(file)));
        }
        return hashes;
    }
}
