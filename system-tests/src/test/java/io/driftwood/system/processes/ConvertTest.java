package io.driftwood.system.processes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Directories that the release itself wrote under load are converted as the manual says, and all that it confirmed reads back. */
class ConvertTest extends ClusterCase {
    private static final int NODES = 4;
    private static final Path PROGRAMS = Path.of("src/test/resources").toAbsolutePath();
    private static final List<String> KINDS =
            List.of("put", "listed", "transfer", "moved", "sent", "got", "ticket", "dropped");

    private static final Workload DEPOT = new Workload("Depot.java", "load", "Depot.java", KINDS, 300);

    /** @param puts how many of those to wait for */
    private record Workload(String loader, String mode, String checker, List<String> kinds, int puts) {
        /** The release of format 2 had no transactions. So many keys split the top bucket of its hash trie. */
        static Workload yard() {
            List<String> kinds =
                    KINDS.stream().filter(kind -> !kind.equals("transfer")).toList();
            return new Workload("YardLoad.java", "load", "YardCheck.java", kinds, 400);
        }
    }

    private Path release = Path.of("");
    private Workload workload = DEPOT;

    @Test
    void aClusterThatWasStoppedCleanlyIsConvertedInPlace() throws Exception {
        loadUntil(7, () -> LocalCluster.stopAll(home()));
        Map<String, Integer> before = nodesFiles(data(1));
        driftwood().fails("cluster up --dir cluster --memory 512m", "is in format 7", "driftwood convert");
        assertEquals(before, nodesFiles(data(1)));

        driftwood().succeeds("convert --dir cluster", "4 shards", "Converted");
        driftwood().succeeds("convert --dir cluster", "already");
        assertEquals(before, nodesFiles(data(1).resolve("format-7")));
        startAndCheck(home());

        // The files that are kept are no part of a later backup.
        for (int node = 1; node <= NODES; node++) cluster().stop(node);
        driftwood().succeeds("restore --from cluster", "can be restored");

        driftwood().succeeds("convert undo --dir cluster", "is as it was before");
        driftwood().succeeds("convert undo --dir cluster", "has nothing to undo");
        LocalCluster.delete(data(1).resolve("format-8.undone"));
        assertEquals(before, nodesFiles(data(1)));
    }

    @Test
    void oneThatWasKilledIsConvertedMachineByMachine() throws Exception {
        loadUntil(7, this::killNodes);
        Files.createDirectory(directory().resolve("surveys"));
        String ofRelease = " --release " + release;
        for (int node = 1; node <= NODES; node++) {
            if (node == NODES) driftwood().fails("convert plan --surveys surveys --to plan", "add --without");
            driftwood().succeeds("convert survey --data " + data(node) + " --to surveys/" + node + ofRelease);
        }
        assertTrue(ofRelease(List.of("cluster", "up", "--dir", home().toString(), "--memory", "512m"))
                .contains("is in format 0"));

        driftwood().succeeds("convert plan --surveys surveys --to plan", "4 shards");
        driftwood().fails("convert plan --surveys surveys --to plan", "the same plan");
        driftwood().fails("convert apply --data " + data(1) + " --plan surveys/1", "is not a whole plan");
        for (int node = 1; node <= NODES; node++)
            driftwood().succeeds("convert apply --data " + data(node) + " --plan plan" + ofRelease, "Converted");
        startAndCheck(home());
    }

    @Test
    void aBackupThatLacksANodeIsRestoredUnderANewName() throws Exception {
        loadUntil(7, () -> LocalCluster.stopAll(home()));
        Path backup = directory().resolve("backup");
        assertEquals("", output(List.of("cp", "-R", home().toString(), backup.toString())));
        LocalCluster.delete(backup.resolve("node-2/data"));
        Map<String, Integer> before = nodesFiles(backup.resolve("node-1/data"));

        driftwood().fails("restore --from backup", "is in format 7", "driftwood convert");
        String line = "convert backup --from backup --to restored --cluster again --release " + release;
        driftwood().fails(line, "partial", "--without");
        driftwood().succeeds(line + " --without " + address(2), "cluster up --dir restored");
        assertEquals(before, nodesFiles(backup.resolve("node-1/data")));
        startAndCheck(directory().resolve("restored"));
    }

    @Test
    void oneOfTheReleaseBeforeIsConvertedToo() throws Exception {
        loadUntil(3, this::killNodes);
        driftwood().succeeds("convert --dir cluster", "format 3", "Converted");
        startAndCheck(home());
    }

    @Test
    void oneOfTheFirstReleaseThatWasStoppedCleanlyKeepsItsCollections() throws Exception {
        workload = Workload.yard();
        loadUntil(2, () -> LocalCluster.stopAll(home()));
        Map<String, Integer> before = nodesFiles(data(1));
        assertTrue(before.keySet().stream().anyMatch(file -> file.startsWith("checkpoint-")), before::toString);
        driftwood().fails("cluster up --dir cluster --memory 512m", "is in format 2", "driftwood convert");
        driftwood().succeeds("convert --dir cluster", "format 2", "Converted");
        assertEquals(before, nodesFiles(data(1).resolve("format-2")));
        startAndCheck(home());
    }

    @Test
    void oneOfTheFirstReleaseThatWasKilledIsConvertedMachineByMachine() throws Exception {
        workload = Workload.yard();
        loadUntil(2, this::killNodes);
        Files.createDirectory(directory().resolve("surveys"));
        for (int node = 1; node <= NODES; node++)
            driftwood().succeeds("convert survey --data " + data(node) + " --to surveys/" + node);
        String said = ofRelease(List.of("cluster", "up", "--dir", home().toString(), "--memory", "512m"));
        assertTrue(said.contains("format 0"), said);
        driftwood()
                .succeeds(
                        "convert plan --surveys surveys --to plan --cluster "
                                + LocalCluster.nameOf(home()).orElseThrow(),
                        "4 shards");
        for (int node = 1; node <= NODES; node++)
            driftwood().succeeds("convert apply --data " + data(node) + " --plan plan", "Converted");
        startAndCheck(home());
    }

    private Commands driftwood() {
        return new Commands(directory());
    }

    private Path home() {
        return directory().resolve("cluster");
    }

    private Path data(int node) {
        return home().resolve("node-" + node).resolve("data");
    }

    private Path confirmed() {
        return directory().resolve("confirmed");
    }

    private String address(int node) {
        return "127.0.0.1:" + (lowestPort() + 2 * (node - 1));
    }

    private String seeds() {
        return IntStream.rangeClosed(1, 3).mapToObj(this::address).collect(Collectors.joining(","));
    }

    /** The program outlives the nodes, and so has calls of every kind in flight as they end. */
    private void loadUntil(int format, Runnable end) throws Exception {
        release = ReleaseJars.fromHistory(format, System.out::println);
        try {
            load(end);
        } finally {
            LocalCluster.stopAll(home());
        }
    }

    private void load(Runnable end) throws Exception {
        String said = ofRelease(List.of(
                "cluster",
                "up",
                "--dir",
                home().toString(),
                "--nodes",
                "" + NODES,
                "--port",
                "" + lowestPort(),
                "--memory",
                "512m"));
        assertTrue(Files.exists(data(NODES)), said);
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

    private void killNodes() {
        List<ProcessHandle> nodes = IntStream.rangeClosed(1, NODES)
                .mapToObj(node -> read(data(node).resolveSibling("pid")).split(" ", 2)[0])
                .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
                .toList();
        nodes.forEach(ProcessHandle::destroyForcibly);
        LocalCluster.stopAll(home());
    }

    private void startAndCheck(Path converted) {
        start(new ClusterPlan(converted, NODES).basePort(lowestPort()).memory(512 << 20));
        driftwood().runs(PROGRAMS.resolve(workload.checker), "check " + seeds() + " " + confirmed(), "All is there.");
        awaitMembersAgree();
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

    private String ofRelease(List<String> arguments) throws IOException {
        return output(java("io.driftwood.cli.Main", arguments));
    }

    private static String output(List<String> command) throws IOException {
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
    private static Map<String, Integer> nodesFiles(Path directory) throws IOException {
        Map<String, Integer> hashes = new TreeMap<>();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.filter(each -> !each.endsWith("lock") && !each.endsWith("in-use"))
                    .toList()) hashes.put(file.getFileName().toString(), Arrays.hashCode(Files.readAllBytes(file)));
        }
        return hashes;
    }
}
