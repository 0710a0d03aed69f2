package io.driftwood.admin.local;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.client.HeapViews;
import io.driftwood.client.RefusedException;
import io.driftwood.server.Certificates;
import io.driftwood.server.disk.DurableFiles;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.transport.SeedList;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The view server of the local cluster in a directory. Its process outlives this one. */
public final class LocalViewServer {
    private static final Duration START_PATIENCE = Duration.ofMinutes(1);

    private final Path cluster;
    private final Path directory;
    private final LocalProcess process;

    public LocalViewServer(Path cluster) {
        this.cluster = cluster.toAbsolutePath();
        directory = this.cluster.resolve(ClusterOptions.VIEWS_DIRECTORY);
        process = new LocalProcess(directory);
    }

    /** Whether the cluster has ever had one. */
    public boolean exists() {
        return FileChecks.Unchecked.isDirectory(directory);
    }

    /** Where its views are. */
    public Path data() {
        return directory.resolve("data");
    }

    /**
     * Returns once it answers, with its address as a program takes it. It has the next port too, for HTTP.
     *
     * @param options more of those of {@code driftwood views serve}
     */
    public String start(int port, String... options) {
        String address = "127.0.0.1:" + port;
        Path credentials = cluster.resolve(ClusterOptions.CREDENTIALS_DIRECTORY);
        boolean isSecured = FileChecks.Unchecked.exists(credentials);
        List<String> command = new ArrayList<>();
        if (FileChecks.Unchecked.exists(Path.of("/usr/bin/setsid"))) command.add("/usr/bin/setsid");
        command.addAll(
                LocalProcess.java(LocalNode.optionsIn("/command.options"), "io.driftwood.cli.Main", "views", "serve"));
        command.addAll(List.of("--dir", cluster.toString(), "--data", data().toString()));
        command.addAll(List.of("--listen", address, "--http", "127.0.0.1:" + (port + 1)));
        if (isSecured) command.add("--node-credentials=" + credentials.resolve(Certificates.NODE));
        command.addAll(List.of(options));
        process.start(command);
        var named = new SeedList(ClusterOptions.readSeeds(cluster).cluster(), List.of(address));
        try {
            DurableFiles.write(directory.resolve(ClusterOptions.VIEWS_ADDRESS_FILE), named + "\n");
        } catch (IOException e) {
            throw new CommandException("cannot use " + directory + ": " + e);
        }
        awaitAnswer(
                HeapViews.at(ClusterOptions.options(named, isSecured ? credentials.resolve(Certificates.PROGRAM) : null)
                        .deadline(Duration.ofSeconds(1))));
        return named.toString();
    }

    private void awaitAnswer(HeapViews views) {
        for (long deadlineNs = System.nanoTime() + START_PATIENCE.toNanos(); ; ) {
            try {
                views.status();
                return;
            } catch (RefusedException notYet) {
                if (process.handle().isEmpty() || System.nanoTime() - deadlineNs > 0)
                    throw new CommandException(
                            "the view server has not started. " + process.log() + " says:\n" + process.logTail());
            }
        }
    }

    /** Returns whether it was running. */
    public boolean stop() {
        boolean wasRunning = process.handle().isPresent();
        process.terminate();
        process.awaitEnd();
        return wasRunning;
    }

    /** SIGKILL, and waits for it to end. */
    public void kill() {
        process.kill();
        process.awaitEnd();
    }

    public void pause() {
        process.pause();
    }

    public void resume() {
        process.signal("CONT");
    }
}
