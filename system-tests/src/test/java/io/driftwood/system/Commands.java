package io.driftwood.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalNode;
import io.driftwood.cli.Main;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs {@code driftwood} as a user would: in a process of its own, with arguments that are split at spaces. */
public record Commands(Path workingDirectory, Map<String, String> environment) {
    public Commands(Path workingDirectory) {
        this(workingDirectory, Map.of());
    }

    private record Ended(int code, String output) {}

    /** Expects success, and output that has each of the pieces. */
    public String succeeds(String line, String... pieces) {
        Ended ended = run(line, pieces);
        assertEquals(0, ended.code(), ended.output());
        return ended.output();
    }

    /** Expects success, and returns only the standard output, as a pipe would get it. A slow command tells its progress elsewhere. */
    public String prints(String line) {
        Ended ended = start(launcher(Main.class.getName(), line).redirectError(Redirect.INHERIT), line, _ -> {});
        assertEquals(0, ended.code(), ended.output());
        return ended.output();
    }

    /** Expects success, and shows each line of the output as it comes. */
    public void succeedsAs(String line, Consumer<String> reader, String... pieces) {
        Ended ended = start(Main.class.getName(), line, reader, pieces);
        assertEquals(0, ended.code(), ended.output());
    }

    /** For a command that is turned down until the cluster is ready for it. */
    void eventuallySucceeds(String line, String... pieces) {
        long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
        Ended ended = run(line);
        while (ended.code() != 0 && System.nanoTime() - deadlineNs < 0) ended = run(line);
        assertEquals(0, ended.code(), ended.output());
        for (String piece : pieces) assertTrue(ended.output().contains(piece), ended.output());
    }

    /** Expects a failure that is explained without a stack trace. */
    public void fails(String line, String... pieces) {
        Ended ended = run(line, pieces);
        assertNotEquals(0, ended.code(), ended.output());
        assertTrue(!ended.output().contains("\tat "), ended.output());
    }

    /** As {@code driftwood run} does. */
    public void runs(Path source, String arguments, String... pieces) {
        Ended ended = start(source.toString(), arguments, _ -> {}, pieces);
        assertEquals(0, ended.code(), ended.output());
    }

    private Ended run(String line, String... pieces) {
        return start(Main.class.getName(), line, _ -> {}, pieces);
    }

    private Ended start(String main, String line, Consumer<String> reader, String... pieces) {
        return start(launcher(main, line).redirectErrorStream(true), line, reader, pieces);
    }

    private ProcessBuilder launcher(String main, String line) {
        List<String> command = new ArrayList<>(LocalNode.command("-XX:TieredStopAtLevel=1"));
        command.removeLast();
        command.set(command.size() - 1, main);
        command.addAll(List.of(line.split(" ", -1)));
        var builder = new ProcessBuilder(command).directory(workingDirectory.toFile());
        builder.environment()
                .keySet()
                .removeAll(List.of("DRIFTWOOD_CLUSTER", "DRIFTWOOD_SEEDS", "DRIFTWOOD_CREDENTIALS", "DRIFTWOOD_VIEWS"));
        builder.environment().putAll(environment);
        return builder;
    }

    private static Ended start(ProcessBuilder builder, String line, Consumer<String> reader, String... pieces) {
        try {
            Process process = builder.start();
            var all = new StringBuilder();
            process.inputReader(UTF_8).lines().forEach(said -> {
                all.append(said).append('\n');
                reader.accept(said);
            });
            String output = all.toString();
            for (String piece : pieces)
                assertTrue(output.contains(piece), "`" + line + "` did not say '" + piece + "':\n" + output);
            return new Ended(process.onExit().join().exitValue(), output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
