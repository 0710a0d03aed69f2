package io.driftwood.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The service needs a JVM with a busy program's options, on its own cores, so this hands its words to {@link PlanningProcess}. */
@Command(
        name = "planning",
        sortOptions = false,
        showDefaultValues = true,
        description = "Measures a planning service, whose orders have indexes and book voyages. See bench/README.md.")
public final class PlanningCommand implements Callable<Integer> {
    /** What the manual advises for a busy program, with room for the audit and the build of the indexes. */
    private static final List<String> JVM = List.of(
            "-Xms3g",
            "-Xmx3g",
            "-Xmn1500m",
            "-XX:+UseParallelGC",
            "-XX:MaxTenuringThreshold=1",
            "-XX:ParallelGCThreads=4");

    @Mixin
    private final PlanningOptions options = new PlanningOptions();

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        options.check();
        List<String> command = new ArrayList<>();
        if (!options.plannerCores.isEmpty()) command.addAll(List.of("taskset", "-c", options.plannerCores));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(PlannerProcesses.jvmOptions());
        command.addAll(JVM);
        command.addAll(options.plannerJvm);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), PlanningProcess.class.getName()));
        List<String> words = Objects.requireNonNull(spec)
                .root()
                .commandLine()
                .getParseResult()
                .expandedArgs();
        command.addAll(words.subList(words.indexOf("planning") + 1, words.size()));
        return new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.INHERIT)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start()
                .waitFor();
    }
}
