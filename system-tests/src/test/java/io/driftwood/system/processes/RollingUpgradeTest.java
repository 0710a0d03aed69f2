package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalNode;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.convert.ReleaseJars;
import io.driftwood.system.Commands;
import io.driftwood.wire.VersionRange;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The manual's steps, from the last release's own nodes, commands and client to this build's. */
@Tag("releases")
class RollingUpgradeTest extends ClusterCase {
    private static final String NAME = "rolling";
    private static final String LAST_RELEASE = "6d3f2db9";
    private static final String THIS_BUILD = System.getProperty("java.class.path");
    private static final int LATER = VersionRange.SPOKEN.newest();

    private final Path release = ReleaseJars.build(Path.of("..").toRealPath(), LAST_RELEASE, System.out::println);
    private final String launcher = release.resolve("driftwood").toString();
    private final List<String> earlierNode = List.of(launcher, "node");

    RollingUpgradeTest() throws IOException {}

    @Test
    void nodesGoForwardBackAndForwardAgainAndNoCallFails() throws IOException {
        Deployment nodes = closing(new Deployment(directory(), lowestPort()));
        var commands = new Commands(directory(), Map.of("DRIFTWOOD_SEEDS", nodes.seeds()));
        nodes.start(earlierNode, NAME, 1, 2, 3);
        assertEquals(
                0,
                exitCodeAfter(
                        "Founded", start(List.of(launcher, "init", "--cluster", NAME, "--seeds", nodes.seeds()))));
        nodes.awaitWell(3);
        Process earlierProgram = startCounting(withEarlierClient(javaCommand(Counter.class, nodes.seeds())));
        Process laterProgram = startCounting(javaCommand(Counter.class, nodes.seeds()));
        // The last release makes the map and its indexes.
        Process earlierWriter =
                startWriting(ReleaseCase.jarsOf(LAST_RELEASE).resolve("*").toString(), nodes, 0);
        Process laterWriter = startWriting(THIS_BUILD, nodes, 1);
        SortedSet<String> written = new TreeSet<>();
        try (Driftwood heap = Driftwood.connect(nodes.options().deadline(PATIENCE));
                var load = new AckedObjects(heap).failingNoCall().start()) {
            restart(nodes, LocalNode.command(), 1);
            commands.succeeds("status", "can still be taken back. Upgrade nodes 2, 3.");
            commands.fails("finish-upgrade", "Upgrade nodes 2, 3.");
            commands.succeeds("du", "LARGEST TYPE");
            load.awaitProgress();
            restart(nodes, earlierNode, 1);
            load.awaitProgress();
            for (int node = 1; node <= 3; node++) restart(nodes, LocalNode.command(), node);
            commands.fails("finish-upgrade", "Upgrade or evict program");
            assertEveryAddIsThere(earlierProgram);
            written.addAll(entriesOf(earlierWriter));
            commands.succeeds("finish-upgrade", "Protocol version " + LATER + " is in force");
            load.awaitProgress();
            load.verify(heap);
        }
        Process lastWriter = startWriting(THIS_BUILD, nodes, 2);

        Process status = start(List.of(launcher, "status", "--seeds", nodes.seeds()));
        assertNotEquals(0, exitCodeAfter("speaks protocol version " + LATER + ", not ", status));

        nodes.stop(1);
        Map<Path, Integer> files = hashes(nodes.data(1));
        nodes.start(earlierNode, NAME, 1);
        assertNotEquals(0, nodes.awaitExit(1));
        assertTrue(nodes.log(1).contains("run the later release"), nodes.log(1));
        assertEquals(files, hashes(nodes.data(1)));
        nodes.start(NAME, 1);
        nodes.awaitLog(1, ": leads");
        assertEveryAddIsThere(laterProgram);
        written.addAll(entriesOf(laterWriter));
        written.addAll(entriesOf(lastWriter));
        assertEquals(written, new TreeSet<>(entriesOf(startConsignments(THIS_BUILD, nodes, "audit"))));
    }

    private Process startWriting(String classPath, Deployment nodes, int writer) throws IOException {
        Process program = startConsignments(classPath, nodes, "" + writer);
        assertEquals("writing", program.inputReader().readLine(), Files.readString(errors()));
        return program;
    }

    /** It is compiled as an application would be, against the client that it runs with. */
    private Process startConsignments(String classPath, Deployment nodes, String role) throws IOException {
        Path tools = Path.of(System.getProperty("java.home"), "bin");
        String classes = directory().resolve("classes-" + role).toString();
        Path sources = ReleaseCase.PROGRAMS;
        assertEquals(
                "",
                ReleaseCase.output(List.of(
                        tools.resolve("javac").toString(),
                        "-cp",
                        classPath,
                        "-d",
                        classes,
                        sources.resolve("Consignments.java").toString(),
                        sources.resolve("Traffic.java").toString())));
        return start(List.of(
                tools.resolve("java").toString(),
                "-Xmx128m",
                "-cp",
                classes + File.pathSeparator + classPath,
                "Consignments",
                nodes.seeds(),
                role));
    }

    /** Ends the program, which must have had no failed call and no wrong answer. */
    private List<String> entriesOf(Process program) throws IOException {
        program.getOutputStream().close();
        List<String> lines = program.inputReader().lines().toList();
        assertEquals(0, program.onExit().join().exitValue(), lines + Files.readString(errors()));
        assertFalse(lines.isEmpty());
        return lines;
    }

    private static void restart(Deployment nodes, List<String> launcher, int node) throws IOException {
        nodes.stop(node);
        nodes.start(launcher, NAME, node);
        nodes.awaitLog(node, ": leads");
        nodes.awaitWell(3);
    }

    /** The release's jars come first, and so hide this build's classes. */
    private static List<String> withEarlierClient(List<String> javaCommand) throws IOException {
        Path jars = ReleaseCase.jarsOf(LAST_RELEASE);
        List<String> command = new ArrayList<>(javaCommand);
        int at = command.indexOf("-cp") + 1;
        command.set(at, jars.resolve("*") + File.pathSeparator + command.get(at));
        return command;
    }

    private Process startCounting(List<String> command) throws IOException {
        Process counter = start(command);
        assertEquals("counting", counter.inputReader().readLine());
        return counter;
    }

    private void assertEveryAddIsThere(Process counter) throws IOException {
        counter.getOutputStream().close();
        assertEquals(0, exitCodeAfter("every add is there", counter));
    }

    private Process start(List<String> command) throws IOException {
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(errors().toFile()))
                .start();
        closing(process::destroyForcibly);
        return process;
    }

    /** A start of the last release takes the seal off and puts it back, so that is left out. */
    private static Map<Path, Integer> hashes(Path data) throws IOException {
        Map<Path, Integer> hashes = new TreeMap<>();
        try (Stream<Path> files = Files.list(data)) {
            for (Path file : files.filter(each -> !each.endsWith("stopped")).toList())
                hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
        }
        return hashes;
    }

    private Path errors() {
        return directory().resolve("errors");
    }

    private int exitCodeAfter(String words, Process process) throws IOException {
        String said = process.inputReader().lines().toList() + Files.readString(errors());
        assertTrue(said.contains(words), said);
        return process.onExit().join().exitValue();
    }

    /** Adds to a counter on each shard until its input ends. It repeats no call. */
    static final class Counter {
        private Counter() {}

        static void main(String[] arguments) {
            var ended = CompletableFuture.supplyAsync(IO::readln);
            try (Driftwood heap = Driftwood.connect(
                            Options.seeds(arguments[0]).connectTimeout(PATIENCE).deadline(PATIENCE));
                    Scope scope = heap.scope()) {
                List<Ref> counters = shardsOf(heap).stream()
                        .map(shard ->
                                scope.allocate(Place.onShard(shard), Draft.of().longs(0)))
                        .toList();
                System.out.println("counting");
                for (long count = 0; !ended.isDone(); count++) {
                    for (Ref counter : counters) assertEquals(count, scope.getAndAdd(counter, 0, 1));
                    LockSupport.parkNanos(5_000_000);
                }
                System.out.println("every add is there");
            }
        }
    }
}
