package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalNode;
import io.driftwood.cli.Main;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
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
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;

/** The manual's steps, between this build and one that speaks one more version of the protocol. */
class RollingUpgradeTest extends ClusterCase {
    private static final String NAME = "rolling";
    private static final int NOW = VersionRange.SPOKEN.newest();

    @Test
    void nodesGoForwardBackAndForwardAgainAndNoCallFails() throws IOException {
        compileLaterBuild();
        Deployment nodes = closing(new Deployment(directory(), lowestPort()));
        var commands = new Commands(directory(), Map.of("DRIFTWOOD_SEEDS", nodes.seeds()));
        nodes.start(NAME, 1, 2, 3);
        commands.succeeds("init --cluster " + NAME);
        nodes.awaitWell(3);
        Process laterProgram = startLater(Counter.class, nodes.seeds());
        assertEquals("counting", laterProgram.inputReader().readLine());

        try (Driftwood earlierProgram = Driftwood.connect(nodes.options().deadline(PATIENCE));
                var load = new AckedObjects(earlierProgram).failingNoCall().start()) {
            restart(nodes, later(LocalNode.command()), 1);
            commands.succeeds("status", "can still be taken back. Upgrade nodes 2, 3.");
            commands.fails("finish-upgrade", "Upgrade nodes 2, 3.");
            load.awaitProgress();
            restart(nodes, LocalNode.command(), 1);
            load.awaitProgress();
            for (int node = 1; node <= 3; node++) restart(nodes, later(LocalNode.command()), node);
            commands.fails("finish-upgrade", "Upgrade or evict program");
            load.awaitProgress();
            load.verify(earlierProgram);
        }
        assertSays(
                "Protocol version " + (NOW + 1) + " is in force",
                startLater(Main.class, "finish-upgrade", "--seeds", nodes.seeds()));
        commands.fails("status", "speaks protocol version " + (NOW + 1) + ", not " + VersionRange.SPOKEN);

        nodes.stop(1);
        Map<Path, Integer> files = hashes(nodes.data(1));
        nodes.start(NAME, 1);
        assertNotEquals(0, nodes.awaitExit(1));
        assertTrue(nodes.log(1).contains("run the later release"), nodes.log(1));
        assertEquals(files, hashes(nodes.data(1)));
        nodes.start(later(LocalNode.command()), NAME, 1);
        nodes.awaitLog(1, ": leads");
        laterProgram.getOutputStream().close();
        assertSays("every add is there", laterProgram);
    }

    private static void restart(Deployment nodes, List<String> launcher, int node) throws IOException {
        nodes.stop(node);
        nodes.start(launcher, NAME, node);
        nodes.awaitLog(node, ": leads");
        nodes.awaitWell(3);
    }

    /** The one line that CONTRIBUTING.md says to change. */
    private void compileLaterBuild() throws IOException {
        String source = Files.readString(Path.of("../wire/src/main/java/io/driftwood/wire/VersionRange.java"));
        String raised =
                source.replaceFirst("SPOKEN = .*;", "SPOKEN = new VersionRange(" + NOW + ", " + (NOW + 1) + ");");
        Path file = Files.writeString(directory().resolve("VersionRange.java"), raised);
        String[] arguments = {
            "-proc:none", "-cp", System.getProperty("java.class.path"), "-d", laterClasses(), file.toString()
        };
        assertEquals(0, ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments));
    }

    private String laterClasses() {
        return directory().resolve("later").toString();
    }

    private List<String> later(List<String> javaCommand) {
        List<String> command = new ArrayList<>(javaCommand);
        int at = command.indexOf("-cp") + 1;
        command.set(at, laterClasses() + File.pathSeparator + command.get(at));
        return command;
    }

    private Process startLater(Class<?> main, String argument, String... more) throws IOException {
        List<String> command = later(javaCommand(main, argument));
        command.addAll(List.of(more));
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(errors().toFile()))
                .start();
        closing(process::destroyForcibly);
        return process;
    }

    /** A start takes the seal off and puts it back, so that is left out. */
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

    private void assertSays(String words, Process process) throws IOException {
        String said = process.inputReader().lines().toList() + Files.readString(errors());
        assertTrue(said.contains(words), said);
        assertEquals(0, process.onExit().join().exitValue(), said);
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
