package io.driftwood.server.views;

import io.driftwood.backup.BackupRun;
import io.driftwood.backup.Manifest;
import io.driftwood.backup.views.ViewHost;
import io.driftwood.backup.views.ViewSettings;
import io.driftwood.backup.views.ViewStore;
import io.driftwood.transport.Address;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.views.ViewServerStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** A running view server. One thread serves every reader, and others copy, check and delete the files. */
public final class ViewServer implements AutoCloseable {
    /** The cluster that the views are of. */
    public interface Source {
        /** Blocks until the backup has been copied, or throws with the reason. Only one thread calls it. */
        Manifest backUp(BackupRun.Destination to);
    }

    private static final long REVIEW_EVERY_NS = 500_000_000;

    private final EventLoop loop;
    private final ViewFiles files;
    private final CompletableFuture<ViewHost> host = new CompletableFuture<>();

    private ViewServer(EventLoop loop, ViewFiles files) {
        this.loop = loop;
        this.files = files;
    }

    /**
     * It serves what the directory has even if the cluster is down.
     *
     * @param credentials a node's
     * @param cluster its name
     * @param settings are given what the disk's limit should be if nobody has said
     */
    public static ViewServer start(
            Address listen,
            Credentials credentials,
            Path directory,
            String cluster,
            Source source,
            Function<LongSupplier, ViewSettings> settings) {
        EventLoop loop = EventLoop.forNode(listen, listen.toString(), credentials);
        ViewServer server = null;
        try {
            ViewFiles.create(directory);
            server = new ViewServer(loop, new ViewFiles(directory, source, loop));
            server.serve(cluster, credentials, settings);
            return server;
        } catch (IOException | RuntimeException e) {
            if (server == null) loop.close();
            else server.close();
            throw e instanceof RuntimeException unchecked
                    ? unchecked
                    : new IllegalArgumentException("cannot use " + directory + ": " + e, e);
        }
    }

    private void serve(String cluster, Credentials credentials, Function<LongSupplier, ViewSettings> settings)
            throws IOException {
        List<ViewStore.Stored> found = files.find(cluster);
        files.measureDisk();
        ViewSettings chosen = settings.apply(files::usualDiskBytes);
        loop.start(() -> {
            host.complete(new ViewHost(loop, files, chosen, cluster, found));
            review(credentials);
            return host.join();
        });
    }

    private void review(Credentials credentials) {
        host.join().noteCredentials(credentials.trouble());
        loop.schedule(REVIEW_EVERY_NS, () -> review(credentials));
    }

    /** Where a server with that directory has a view, which is a backup like any other. */
    public static Path directoryOf(Path directory, long instantMs) {
        return ViewFiles.directoryOf(directory, instantMs);
    }

    public int port() {
        return loop.port();
    }

    public CompletableFuture<ViewServerStatus> status() {
        return CompletableFuture.supplyAsync(() -> host.join().status(), loop);
    }

    /** Completes when it has stopped: exceptionally, if that was by itself. */
    public CompletableFuture<Void> stopped() {
        return loop.stopped();
    }

    /** A view that is being taken is given up. The others stay for the next start. */
    @Override
    public void close() {
        loop.close();
        if (host.isDone()) host.join().close();
        try {
            files.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
