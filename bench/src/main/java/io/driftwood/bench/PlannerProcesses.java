package io.driftwood.bench;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.local.LocalNode;
import io.driftwood.bench.load.Worker;
import io.driftwood.client.Options;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This machine's planner processes. */
public final class PlannerProcesses implements AutoCloseable {
    /** For a process that will do little, and need not take all of its heap at the start. */
    static final String LITTLE_MEMORY = "-XX:-AlwaysPreTouch";

    /**
     * Only the replans in flight survive a collection, so it pauses for a millisecond or two. The barriers of a concurrent collector
     * cost a planner more than that (journal/client-cost.md).
     */
    private static final List<String> COLLECTOR =
            List.of("-XX:+UseParallelGC", "-Xmn700m", "-XX:MaxTenuringThreshold=1");

    private static final Duration EXIT_PATIENCE = Duration.ofSeconds(20);

    private final List<Process> processes = new ArrayList<>();

    PlannerProcesses(JobOptions options, List<String> seeds, @Nullable Path credentials) {
        int count = options.localPlanners();
        // Children of one process read the same monotonic clock. Nothing else is taken as proof of that.
        String clock = UUID.randomUUID().toString();
        for (int index = 0; index < count; index++) {
            List<String> command = new ArrayList<>();
            String cores = CoreSet.parse(options.plannerCores).share(index, count);
            if (!cores.isEmpty()) command.addAll(List.of("taskset", "-c", cores));
            command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
            command.addAll(jvmOptions());
            if (options.plannerLoops() > 1) command.addAll(jvmOptionsFor(options.plannerLoops()));
            if (options.plannerCarriers() > 0)
                command.add("-Djdk.virtualThreadScheduler.parallelism=" + options.plannerCarriers());
            if (options.plannerJvm.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC")))
                command.addAll(COLLECTOR);
            command.addAll(options.plannerJvm);
            command.addAll(List.of("-cp", System.getProperty("java.class.path"), PlannerProcesses.class.getName()));
            command.addAll(List.of(String.join(",", seeds), Objects.toString(credentials, ""), options.name, clock));
            command.addAll(List.of(Integer.toString(options.lingerUs), Integer.toString(options.plannerLoops())));
            start(command);
        }
    }

    /** One planner. The arguments are the seeds, the credentials' directory or "", the job, the clock, the linger, the loops. */
    public static void main(String[] args) throws InterruptedException {
        endWithParentOrFailure();
        Options options = connection(List.of(args[0].split(",", -1)), args[1].isEmpty() ? null : Path.of(args[1]));
        int lingerUs = Integer.parseInt(args[4]);
        if (lingerUs >= 0) options = options.linger(Duration.of(lingerUs, ChronoUnit.MICROS));
        options = options.loops(Integer.parseInt(args[5]));
        Worker.serve(options.name("planner-" + ProcessHandle.current().pid()), args[2], args[3]);
    }

    /** As much heap, and as many threads to collect it, as so many planners with one loop each would have. */
    private static List<String> jvmOptionsFor(int loops) {
        return Stream.of("-Xms%d000m", "-Xmx%d000m", "-XX:ConcGCThreads=%d", "-XX:ParallelGCThreads=%d")
                .map(option -> option.formatted(loops))
                .toList();
    }

    static void endWithParentOrFailure() {
        Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> {
            thrown.printStackTrace();
            System.exit(1);
        });
        Thread.ofPlatform().daemon().start(PlannerProcesses::endWithParent);
    }

    /** The pipe closes however the parent ends. */
    private static void endWithParent() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        System.exit(1);
    }

    static Options connection(List<String> seeds, @Nullable Path credentials) {
        Options options = Options.seeds(seeds);
        return credentials == null ? options : options.credentials(credentials);
    }

    static List<String> jvmOptions() {
        return LocalNode.optionsIn("/planner.options");
    }

    private void start(List<String> command) {
        try {
            processes.add(new ProcessBuilder(command)
                    .redirectOutput(ProcessBuilder.Redirect.INHERIT)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start());
        } catch (IOException e) {
            close();
            throw new CommandException("cannot start a planner: " + e.getMessage());
        }
    }

    void checkAlive() {
        for (Process process : processes) {
            if (!process.isAlive())
                throw new CommandException(
                        "planner " + process.pid() + " has ended, with status " + process.exitValue());
        }
    }

    /** Waits for as long as it takes, and says whether they all ended well. */
    boolean join() throws InterruptedException {
        boolean well = true;
        for (Process process : processes) well &= process.waitFor() == 0;
        return well;
    }

    /** Gives planners that have been told to leave some time to do it, and to write any profiles. */
    void awaitExit() throws InterruptedException {
        for (Process process : processes) process.waitFor(EXIT_PATIENCE);
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
    }
}
