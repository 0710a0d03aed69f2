package io.driftwood.convert;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Runs the programs in the tests' resources on an earlier release's own simulator. They save its disks in a given directory. */
final class ReleaseSimulator {
    static final int BLOCK_BYTES = 64;

    final Path release;
    private final Path scratch;
    private final String classPath;

    /** @param others the programs to compile beside {@code PowerCuts} */
    ReleaseSimulator(int format, Path scratch, String... others) throws IOException {
        this.scratch = scratch;
        release = ReleaseJars.fromHistory(format, System.out::println);
        try (Stream<Path> files = Files.list(release)) {
            classPath = Stream.concat(
                            Stream.of(scratch),
                            files.filter(file -> file.toString().endsWith(".jar"))
                                    .sorted())
                    .map(Path::toString)
                    .collect(Collectors.joining(File.pathSeparator));
        }
        List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", scratch.toString(), "-cp", classPath));
        arguments.add("src/test/java/io/driftwood/convert/VirtualClient.java");
        arguments.add("src/test/resources/PowerCuts.java");
        for (String other : others) arguments.add("src/test/resources/" + other + ".java");
        assertEquals(0, ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new)));
    }

    void run(String program, int... seeds) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + release.resolve("command.options"),
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=off",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                classPath,
                "io.driftwood.convert." + program,
                scratch.toString()));
        for (int seed : seeds) command.add(String.valueOf(seed));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String said = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertEquals(0, process.waitFor(), said);
    }
}
