package io.driftwood.admin.local;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One node's directory, with its process, and the {@link DelayProxy} in front of it if it has one. */
public final class LocalNode {
    final LocalProcess process;
    final LocalProcess proxy;
    private final Path directory;

    LocalNode(Path directory) {
        this.directory = directory;
        process = new LocalProcess(directory);
        proxy = new LocalProcess(directory.resolve("proxy"));
    }

    /** What {@code ./driftwood node} runs, with this process's JDK and class path. The node's options go after it. */
    public static List<String> command(String... moreJvmOptions) {
        return command(List.of(), List.of(moreJvmOptions));
    }

    /** The user's own options override the first of these, and are overridden by the second. */
    static List<String> command(List<String> defaultJvmOptions, List<String> moreJvmOptions) {
        List<String> options = new ArrayList<>(optionsIn("/node.options"));
        options.addAll(defaultJvmOptions);
        String fromUser =
                System.getenv().getOrDefault("DRIFTWOOD_JVM_OPTIONS", "").strip();
        if (!fromUser.isEmpty()) options.addAll(List.of(fromUser.split("\\s+", -1)));
        options.addAll(moreJvmOptions);
        return LocalProcess.java(options, "io.driftwood.cli.Main", "node");
    }

    /** Those of the JVM that a resource has, as the launcher would pass them. */
    public static List<String> optionsIn(String resource) {
        try (InputStream in = Objects.requireNonNull(LocalNode.class.getResourceAsStream(resource))) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean isRunning() {
        return process.handle().isPresent();
    }

    Path data() {
        return directory.resolve("data");
    }

    /** Its proxy goes with it, so that callers are refused as by any dead process. */
    void awaitEnd() {
        process.awaitEnd();
        proxy.kill();
        proxy.awaitEnd();
    }
}
