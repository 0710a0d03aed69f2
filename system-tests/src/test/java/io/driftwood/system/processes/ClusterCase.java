package io.driftwood.system.processes;

import io.driftwood.admin.StatusText;
import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.RefusedException;
import io.driftwood.system.PortRange;
import io.driftwood.wire.ClusterStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.opentest4j.TestAbortedException;

/** Gives each test a cluster of its own. After a failure its directory, with the nodes' logs, is kept. */
@Timeout(value = 8, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Execution(ExecutionMode.CONCURRENT)
@Tag("own-cluster")
abstract class ClusterCase {
    /** Far more than anything should take, even on two cores. It only turns a hang into a failure. */
    static final Duration PATIENCE = Duration.ofSeconds(90);

    private static final int LOG_LINES = 8;

    private final List<AutoCloseable> toClose = new ArrayList<>();
    private @Nullable LocalCluster cluster;
    private Path directory = Path.of("");
    private @Nullable PortRange ports;

    /** Where only the message of a failure can be seen, it must say what state the cluster was in. */
    @RegisterExtension
    final TestExecutionExceptionHandler explainer = (_, failure) -> {
        if (cluster == null || failure instanceof TestAbortedException) throw failure;
        throw new AssertionError(explain(failure), failure);
    };

    private String explain(Throwable failure) {
        List<String> parts = new ArrayList<>(List.of(failure.toString()));
        Arrays.stream(failure.getStackTrace())
                .filter(frame -> frame.getClassName().startsWith(ClusterCase.class.getPackageName()))
                .forEach(frame -> parts.add("at " + frame.getFileName() + ":" + frame.getLineNumber()));
        parts.add("STATUS: " + orWhyNot(() -> StatusText.of(cluster().status())));
        for (int node = 1; node <= cluster().size(); node++) {
            Path log = cluster().log(node);
            parts.add("NODE " + node + ": " + orWhyNot(() -> lastLines(log)));
        }
        // On one line, since a summary may keep no more.
        return String.join("\n", parts).replaceAll(" +", " ").replaceAll("\\s*\n\\s*", " | ");
    }

    private static String lastLines(Path log) throws IOException {
        List<String> lines = Files.readAllLines(log);
        return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES), lines.size()));
    }

    private static String orWhyNot(Callable<String> text) {
        try {
            return text.call();
        } catch (Exception e) {
            return e.toString();
        }
    }

    @BeforeEach
    void takeDirectoryAndPorts(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporary) {
        directory = temporary;
        ports = PortRange.claim();
    }

    @AfterEach
    void closeAll() throws Exception {
        try {
            for (AutoCloseable each : toClose.reversed()) each.close();
            if (cluster != null) cluster.checkAlive();
        } finally {
            if (cluster != null) cluster.close();
            ports().close();
        }
    }

    Path directory() {
        return directory;
    }

    /** The first of the ports that are this test's own. */
    int lowestPort() {
        return ports().lowest();
    }

    private PortRange ports() {
        return Objects.requireNonNull(ports);
    }

    ClusterPlan plan(int nodes) {
        return ports().plan(directory.resolve("cluster"), nodes).memory(1L << 30);
    }

    LocalCluster start(ClusterPlan plan) {
        cluster = LocalCluster.start(plan);
        return cluster;
    }

    LocalCluster cluster() {
        return Objects.requireNonNull(cluster);
    }

    Driftwood connect() {
        return closing(Driftwood.connect(Options.seeds(cluster().namedSeeds()).connectTimeout(PATIENCE)));
    }

    /** A process that connects and holds nothing, to be killed. */
    Process startIdleProgram() throws IOException {
        Process program = new ProcessBuilder(javaCommand(Idler.class, cluster().address(1)))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        closing(program::destroyForcibly);
        return program;
    }

    /** For a small program, with this JVM's JDK and class path. */
    static List<String> javaCommand(Class<?> main, String argument) {
        Path java = Path.of(Objects.requireNonNull(System.getProperty("java.home")), "bin", "java");
        String classPath = System.getProperty("java.class.path");
        return new ArrayList<>(List.of(java.toString(), "-Xmx128m", "-cp", classPath, main.getName(), argument));
    }

    static final class Idler {
        private Idler() {}

        static void main(String[] arguments) throws IOException {
            try (var _ = Driftwood.connect(Options.seeds(arguments[0]).connectTimeout(PATIENCE))) {
                System.in.readAllBytes();
            }
        }
    }

    <T extends AutoCloseable> T closing(T resource) {
        toClose.add(resource);
        return resource;
    }

    String logOf(int number) throws IOException {
        return Files.readString(cluster().log(number));
    }

    /** @param refusal what each seed is to say to these credentials of an operator, or nothing if it is to let them in */
    void awaitEveryNode(String refusal, String authority, String token) {
        for (String node : cluster().seeds()) {
            await(node + " to say '" + refusal + "'", () -> {
                try (Operator operator = Operator.connect(Options.seeds(node).credentials(authority, token))) {
                    operator.nodeStatus(node);
                    return refusal.isEmpty();
                } catch (DriftwoodException e) {
                    return !refusal.isEmpty() && String.valueOf(e.getMessage()).contains(refusal);
                }
            });
        }
    }

    /** What a node gives to Prometheus now. */
    String metricsOf(int number) {
        URI metrics = URI.create("http://" + cluster().httpAddress(number) + "/metrics");
        try (InputStream in = metrics.toURL().openStream()) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits until every member of every shard is in place and counts the same objects as its peers. */
    ClusterStatus awaitMembersAgree() {
        cluster().awaitSettled(PATIENCE);
        return cluster().await("agree", PATIENCE, status -> status.settled() && membersAgree(status));
    }

    static boolean membersAgree(ClusterStatus status) {
        return status.shards().stream()
                .allMatch(shard -> shard.members().size() == 3
                        && shard.members().stream()
                                .allMatch(each -> each.stats().objects() == shard.objects()));
    }

    static List<Integer> shardsOf(Driftwood heap) {
        return heap.nodes().stream()
                .flatMap(node -> node.shards().stream())
                .sorted()
                .toList();
    }

    /** Makes a call take effect exactly once, as a program should: it repeats a refusal and awaits an unknown. */
    static void insist(Runnable call) {
        AtomicReference<RuntimeException> last = new AtomicReference<>();
        await(() -> "a call to succeed, whose last try ended in " + last.get(), () -> {
            try {
                call.run();
                return true;
            } catch (OutcomeUnknownException unknown) {
                last.set(unknown);
                return tookEffect(unknown);
            } catch (RefusedException refused) {
                last.set(refused);
                return false;
            }
        });
    }

    static boolean tookEffect(OutcomeUnknownException unknown) {
        try {
            unknown.outcome()
                    .copy()
                    .orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)
                    .join();
            return true;
        } catch (CompletionException e) {
            if (e.getCause() instanceof RefusedException) return false;
            throw e;
        }
    }

    static void await(String what, BooleanSupplier condition) {
        await(() -> what, condition);
    }

    private static void await(Supplier<String> what, BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNs > 0) throw new AssertionError("waited in vain for " + what.get());
            LockSupport.parkNanos(10_000_000);
        }
    }
}
