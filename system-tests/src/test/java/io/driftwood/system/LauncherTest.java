package io.driftwood.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The script, laid out as in a release, in the surroundings that real machines give it. */
class LauncherTest {
    private final Path directory;

    LauncherTest(@TempDir Path directory) {
        this.directory = directory;
    }

    @BeforeEach
    void install() throws IOException {
        Path lib = Files.createDirectories(directory.resolve("release/lib"));
        Files.copy(Path.of("../driftwood"), lib.resolveSibling("driftwood"), StandardCopyOption.COPY_ATTRIBUTES);
        for (String options : List.of("node.options", "command.options")) {
            try (var in = Objects.requireNonNull(getClass().getResourceAsStream("/" + options))) {
                Files.copy(in, lib.resolve(options));
            }
        }
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        String classPath = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(joining(" "));
        manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
        new JarOutputStream(Files.newOutputStream(lib.resolve("all.jar")), manifest).close();
    }

    @Test
    void aNodeKeepsItsLimitOnTheJavaHeapThoughTheJvmPrintsFirst() throws Exception {
        long plainBytes = maxHeapBytes("-Dnothing=1");
        assertTrue(plainBytes < 512 << 20, plainBytes + " bytes");
        assertEquals(plainBytes, maxHeapBytes("-Xlog:gc"));
    }

    private long maxHeapBytes(String toolOptions) throws Exception {
        String output = outputOf(launcher(
                "node --process-memory 1g",
                Map.of(
                        "JAVA_TOOL_OPTIONS",
                        toolOptions,
                        "DRIFTWOOD_JVM_OPTIONS",
                        "-XX:+PrintCommandLineFlags --dry-run")));
        Matcher flag = Pattern.compile("-XX:MaxHeapSize=(\\d+)").matcher(output);
        assertTrue(flag.find(), output);
        return Long.parseLong(flag.group(1));
    }

    @Test
    void aCommandsOutputHasNoneOfTheJvms() throws Exception {
        String noisy = "-Xlog:gc -XX:+PrintCommandLineFlags -XX:+UseLargePages";
        assertEquals(
                outputOf(launcher("--version", Map.of())),
                outputOf(launcher("--version", Map.of("JAVA_TOOL_OPTIONS", noisy))));
    }

    @Test
    void itFindsItselfWhateverTheShellsSearchPath() throws Exception {
        assertTrue(outputOf(launcher("--version", Map.of("CDPATH", "."))).startsWith("driftwood "));
    }

    @Test
    void aCommandWhoseOutputIsLostFails() throws Exception {
        Process process = launcher("--version", Map.of())
                .redirectOutput(new File("/dev/full"))
                .start();
        assertEquals(1, process.waitFor());
        assertTrue(errors().contains("output could not all be written"), errors());
    }

    private ProcessBuilder launcher(String arguments, Map<String, String> environment) {
        var builder = new ProcessBuilder(("bash release/driftwood " + arguments).split(" "))
                .directory(directory.toFile())
                .redirectError(directory.resolve("errors").toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().putAll(environment);
        return builder;
    }

    private String outputOf(ProcessBuilder launcher) throws Exception {
        Process process = launcher.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, process.waitFor(), output + errors());
        return output;
    }

    private String errors() throws IOException {
        return Files.readString(directory.resolve("errors"));
    }
}
