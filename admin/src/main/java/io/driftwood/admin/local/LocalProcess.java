package io.driftwood.admin.local;

import io.driftwood.admin.CommandException;
import io.driftwood.server.disk.FileChecks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A process, found through its directory, so that a later command can find it too. */
final class LocalProcess {
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(20);

    private final Path directory;

    LocalProcess(Path directory) {
        this.directory = directory;
    }

    /** A command that runs a class with this process's JDK and class path. */
    static List<String> java(List<String> jvmOptions, String... mainAndArguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(mainAndArguments));
        return command;
    }

    Path log() {
        return directory.resolve("log");
    }

    void start(List<String> command) {
        if (handle().isPresent()) throw new CommandException("a process is already running in " + directory);
        try {
            Files.createDirectories(directory);
            Process process = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()))
                    .start();
            process.getOutputStream().close();
            Files.writeString(directory.resolve("pid"), process.pid() + " " + birth(process.pid()));
        } catch (IOException e) {
            throw new CommandException("cannot start a process in " + directory + ": " + e.getMessage());
        }
    }

    /** Empty unless it is running. The time of its birth tells it from a later process that got the same id. */
    Optional<ProcessHandle> handle() {
        try {
            String[] noted = Files.readString(directory.resolve("pid")).split(" ", 2);
            long pid = Long.parseLong(noted[0]);
            return ProcessHandle.of(pid)
                    .filter(found -> !noted[1].isEmpty() && birth(pid).equals(noted[1]));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new CommandException("cannot tell whether the process of " + directory + " is running: " + e);
        }
    }

    /** Empty if it has ended. Linux counts from boot, so setting the clock does not change its answer. */
    private static String birth(long pid) {
        if (!FileChecks.Unchecked.exists(Path.of("/proc/self/stat")))
            return ProcessHandle.of(pid)
                    .flatMap(found -> found.info().startInstant())
                    .map(Object::toString)
                    .orElse("");
        try {
            String[] fields = stat(pid);
            boolean ended = fields[0].equals("Z") && fields[17].equals("1"); // no thread is left to hold a lock
            return ended ? "" : fields[19];
        } catch (IOException e) {
            return "";
        }
    }

    /** What Linux says of a process, from its state on. */
    private static String[] stat(long pid) throws IOException {
        String stat = Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
        return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    }

    /** The signal goes to one thread, and the others run on until that has had a core. So on Linux this waits for that. */
    void pause() {
        signal("STOP");
        long endNs = System.nanoTime() + STOP_PATIENCE.toNanos();
        while (handle().filter(LocalProcess::isKnownToRun).isPresent() && System.nanoTime() - endNs < 0)
            LockSupport.parkNanos(1_000_000);
    }

    private static boolean isKnownToRun(ProcessHandle process) {
        try {
            return !stat(process.pid())[0].equalsIgnoreCase("T");
        } catch (IOException e) {
            return false;
        }
    }

    void signal(String name) {
        Optional<ProcessHandle> running = handle();
        if (running.isEmpty()) return;
        try {
            new ProcessBuilder("sh", "-c", "kill -" + name + " " + running.get().pid())
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void terminate() {
        handle().ifPresent(ProcessHandle::destroy);
    }

    void kill() {
        handle().ifPresent(ProcessHandle::destroyForcibly);
    }

    /** Kills it if it takes too long. */
    void awaitEnd() {
        long deadlineNs = System.nanoTime() + STOP_PATIENCE.toNanos();
        while (handle().isPresent()) {
            if (System.nanoTime() - deadlineNs > 0) kill();
            sleep(10);
        }
    }

    String logTail() {
        try {
            List<String> lines = Files.readAllLines(log(), StandardCharsets.ISO_8859_1);
            return String.join("\n", lines.subList(Math.max(0, lines.size() - 30), lines.size()));
        } catch (IOException e) {
            return "(no log)";
        }
    }

    static void sleep(long ms) {
        try {
            TimeUnit.MILLISECONDS.sleep(ms);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CommandException("interrupted");
        }
    }
}
