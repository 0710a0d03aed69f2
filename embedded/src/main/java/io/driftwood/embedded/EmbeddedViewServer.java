package io.driftwood.embedded;

import io.driftwood.backup.views.ViewSettings;
import io.driftwood.client.HeapViews;
import io.driftwood.client.Options;
import io.driftwood.server.views.ViewServer;
import io.driftwood.transport.Address;
import io.driftwood.transport.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** An {@link EmbeddedCluster}'s view server. It takes a view whenever one is asked for, and at no other time. */
public final class EmbeddedViewServer {
    private static final long CACHE_BYTES = 64 << 20;

    private final ReservedPort port = ReservedPort.reserve();
    private final Path directory;
    private final String cluster;
    private final Options nodes;
    private @Nullable ViewServer server;
    private @Nullable BackupClient source;

    EmbeddedViewServer(Path directory, String cluster, Options nodes) {
        this.directory = directory;
        this.cluster = cluster;
        this.nodes = nodes;
    }

    /** With the cluster's name, as {@link HeapViews#at(String)} takes it. */
    public String address() {
        return cluster + "@127.0.0.1:" + port.number();
    }

    /** Starts it again, with the views that it had. */
    public synchronized void start() {
        if (server != null) return;
        source = new BackupClient(nodes);
        server = ViewServer.start(
                new Address("127.0.0.1", port.number()),
                Credentials.NONE,
                directory,
                cluster,
                source,
                diskBytes -> new ViewSettings(
                        Duration.ZERO,
                        Duration.ZERO,
                        ViewSettings.DEFAULT_KEEP,
                        ViewSettings.DEFAULT_HOLD,
                        diskBytes,
                        CACHE_BYTES));
    }

    /** Reads of its views are refused until it starts again. */
    public synchronized void stop() {
        if (server != null) server.close();
        if (source != null) source.close();
        server = null;
    }

    Path directory() {
        return directory;
    }

    void release() {
        stop();
        port.release();
    }
}
