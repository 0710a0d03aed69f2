package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalNode;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Founding;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Scope;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/**
 * Real nodes and a program that know each other only by name, from a hosts file. The program's JVM caches names for ever.
 * What a DNS server can do to them is in the transport's NamesTest.
 */
class NamedNodesTest extends ClusterCase {
    private final Map<Integer, Process> nodes = new HashMap<>();
    private int orders;

    private String address(int node) {
        return "n" + node + ".test:" + lowestPort();
    }

    private String seeds() {
        return address(1) + "," + address(2) + "," + address(3);
    }

    private String hostsOption() {
        return "-Djdk.net.hosts.file=" + directory().resolve("hosts");
    }

    /** Node n's name stands for 127.0.0.x, where x is the nth of these. */
    private void setHosts(int... numbers) throws IOException {
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < numbers.length; i++) text.append("127.0.0.%d n%d.test\n".formatted(numbers[i], i + 1));
        Path next = Files.writeString(directory().resolve("next"), text);
        Files.move(next, directory().resolve("hosts"), StandardCopyOption.ATOMIC_MOVE);
    }

    private Process launch(List<String> command, String log) throws IOException {
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory().resolve(log).toFile())
                .start();
        closing(() -> process.destroyForcibly().waitFor());
        return process;
    }

    private void startNode(int node, String listen) throws IOException {
        List<String> command = new ArrayList<>(LocalNode.command());
        command.add(1, hostsOption());
        command.addAll(List.of("--cluster", "named", "--listen", listen + ":" + lowestPort(), "--seeds", seeds()));
        command.addAll(List.of("--advertise", address(node), "--host", "host-" + node, "--memory", "256m"));
        command.addAll(List.of("--data", directory().resolve("data-" + node).toString()));
        nodes.put(node, launch(command, "log-" + node));
    }

    private void stopNode(int node) throws InterruptedException {
        Process process = Objects.requireNonNull(nodes.get(node));
        process.destroy();
        process.waitFor();
    }

    private void signal(String signal, int node) throws Exception {
        String pid = String.valueOf(Objects.requireNonNull(nodes.get(node)).pid());
        assertEquals(0, new ProcessBuilder("kill", signal, pid).start().waitFor());
    }

    private String log(String name) {
        try {
            return Files.readString(directory().resolve(name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void order(Process program, String what) throws IOException {
        program.getOutputStream().write((what + "\n").getBytes(StandardCharsets.UTF_8));
        program.getOutputStream().flush();
        String done = "done " + ++orders;
        await("the program to " + what, () -> log("program").contains(done) || !program.isAlive());
        assertTrue(program.isAlive(), log("program"));
    }

    @Test
    void theyOutlastALateNameAnOutageAndARollingMove() throws Exception {
        setHosts();
        startNode(1, "n1.test");
        await("node 1 to wait for its own name", () -> log("log-1").contains("cannot resolve n1.test"));
        setHosts(11, 12, 13);
        startNode(2, "n2.test");
        startNode(3, "n3.test");
        Path java = Path.of(System.getProperty("java.home"), "bin", "java");
        String classPath = System.getProperty("java.class.path");
        Process program = launch(
                List.of(
                        java.toString(),
                        "-Xmx128m",
                        hostsOption(),
                        "-Dsun.net.inetaddr.ttl=-1",
                        "-cp",
                        classPath,
                        Program.class.getName(),
                        seeds()),
                "program");
        order(program, "write");

        setHosts();
        for (int node = 1; node <= 2; node++) {
            signal("-STOP", node);
            order(program, "write for a while");
            signal("-CONT", node);
            order(program, "settle");
        }
        order(program, "expire");
        assertTrue(log("program").contains("cannot resolve n1.test"), log("program"));
        assertTrue(log("log-3").contains("It is still sought at 127.0.0.1"), log("log-3"));

        // Each but the first takes the address that the one before has left.
        int[] numbers = {11, 12, 13};
        for (int node = 1; node <= 3; node++) {
            stopNode(node);
            numbers[node - 1] = 9 + node;
            setHosts(numbers);
            startNode(node, "127.0.0." + numbers[node - 1]);
            order(program, "settle");
        }
        assertFalse(log("program").contains("Exception"), log("program"));
    }

    static final class Program {
        private Program() {}

        static void main(String[] seeds) throws Exception {
            Options options = Options.seeds(seeds).connectTimeout(PATIENCE);
            Operator operator = Operator.connect(options);
            new Founding(operator, "named", PATIENCE, () -> {}).found(seeds[0].substring(0, seeds[0].indexOf(',')));
            Driftwood heap = Driftwood.connect(options);
            await("the cluster to settle", () -> isWell(operator));
            var orders = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
            int done = 0;
            for (String order; (order = orders.readLine()) != null; ) {
                switch (order) {
                    case "write for a while" -> {
                        for (long endNs = System.nanoTime() + 4_000_000_000L; System.nanoTime() - endNs < 0; )
                            writes(heap);
                    }
                    case "settle" -> {
                        Thread.sleep(2000);
                        await("the cluster to settle", () -> isWell(operator));
                    }
                    case "expire" -> {
                        operator.ask(AdminCommand.EVICT, String.valueOf(heap.programId()));
                        await("a rejoin", () -> heap.rejoins() > 0);
                    }
                    default -> {}
                }
                await("every shard to take a write", () -> writes(heap));
                System.out.println("done " + ++done);
            }
        }

        private static boolean writes(Driftwood heap) {
            try (Scope scope = heap.scope(Duration.ofSeconds(1))) {
                for (int shard = 1; shard <= 3; shard++) scope.allocate(Place.onShard(shard), Draft.of());
                return true;
            } catch (DriftwoodException e) {
                return false;
            }
        }

        private static boolean isWell(Operator operator) {
            try {
                ClusterStatus status = operator.status();
                return status.ready() && status.settled() && status.problems().isEmpty();
            } catch (DriftwoodException e) {
                return false;
            }
        }
    }
}
