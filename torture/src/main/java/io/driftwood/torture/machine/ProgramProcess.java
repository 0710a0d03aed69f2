package io.driftwood.torture.machine;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A place for one program. It is told what to do by lines on its standard input, and ends when that does. A program that
 * is killed is followed by another, under a new name. One thread at a time may act on it.
 */
public final class ProgramProcess {
    public static final String STOP = "stop";
    public static final String STARTED = "started";
    public static final String STOPPED = "stopped";

    private static final List<String> JVM_OPTIONS = List.of(
            "-Xms256m", "-Xmx1g", "-XX:+UseZGC", "-XX:ActiveProcessorCount=2", "--enable-native-access=ALL-UNNAMED");

    private final String role;
    private final String mainClass;
    private final List<String> jvmOptions = new ArrayList<>(JVM_OPTIONS);
    private final Path logs;
    private final FaultProxy proxy;
    private int generation;
    private volatile Process process;
    private volatile String name = "";
    private @Nullable String assignment;

    ProgramProcess(String role, String mainClass, List<String> moreJvmOptions, Path logs, FaultProxy proxy) {
        this.role = role;
        this.mainClass = mainClass;
        jvmOptions.addAll(moreJvmOptions);
        this.logs = logs;
        this.proxy = proxy;
        process = launch();
    }

    private Process launch() {
        name = role + "." + ++generation;
        List<String> command = Os.java(jvmOptions, mainClass);
        command.add(name);
        try {
            Process started = new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.appendTo(
                            logs.resolve(role + ".log").toFile()))
                    .start();
            proxy.introduce(name, started);
            return started;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String name() {
        return name;
    }

    public void assign(String json) {
        assignment = json;
        tell(json);
    }

    public void tell(String line) {
        try {
            Writer in = process.outputWriter();
            in.write(line + "\n");
            in.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(name + " has died; see " + logs.resolve(role + ".log"), e);
        }
    }

    /** False if it dies, or takes too long, before it prints this word. */
    public boolean awaitWord(String word, long limitS) {
        BufferedReader out = process.inputReader();
        return CompletableFuture.supplyAsync(
                        () -> out.lines().anyMatch(word::equals),
                        task -> Thread.ofPlatform().daemon().start(task))
                .completeOnTimeout(false, limitS, TimeUnit.SECONDS)
                .join();
    }

    public void pause() {
        Os.pause(process);
    }

    public void resume() {
        Os.resume(process);
    }

    public void kill() {
        process.destroyForcibly().onExit().join();
    }

    /** Starts a successor on the same assignment. */
    public void replace() {
        kill();
        process = launch();
        if (assignment != null) tell(assignment);
    }
}
