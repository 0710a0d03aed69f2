package io.driftwood.embedded;

import io.driftwood.server.Server;
import io.driftwood.server.ServerSettings;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One node of an {@link EmbeddedCluster}. It keeps its address and its data through every stop. */
public final class EmbeddedNode {
    private final int id;
    private final ServerSettings settings;
    private @Nullable Server server;
    /** Null unless it is paused. */
    private @Nullable CompletableFuture<Void> resumed;

    private volatile @Nullable Throwable failure;
    /** Whether it has been stopped or paused since the cluster last settled. */
    volatile boolean isDisturbed;

    EmbeddedNode(int id, ServerSettings settings) {
        this.id = id;
        this.settings = settings;
    }

    /** As in {@code Place.onNode} and the cluster's status. */
    public int id() {
        return id;
    }

    public String address() {
        return settings.node().address();
    }

    /** Starts it again, or lets it go on if it is paused. {@link EmbeddedCluster#awaitSettled} waits until it has caught up. */
    public synchronized void start() {
        resume();
        if (server != null) return;
        server = Server.start(settings);
        var _ = server.stopped().whenComplete((_, thrown) -> {
            if (thrown != null) failure = thrown;
        });
    }

    /** As an operator would: it first hands over the shards that it leads, so no call waits for an election. */
    public synchronized void stop() {
        isDisturbed = true;
        resume();
        if (server != null) server.close();
        server = null;
    }

    /** As in a crash: it tells nobody, and its connections close. */
    public synchronized void kill() {
        isDisturbed = true;
        resume();
        if (server != null) server.kill();
        server = null;
    }

    /** As in a long stall of its machine: its connections stay open, and it answers nothing until {@link #resume}. */
    public synchronized void pause() {
        isDisturbed = true;
        if (server == null) throw new IllegalStateException("node " + id + " is not running");
        if (resumed != null) return;
        resumed = new CompletableFuture<>();
        server.pauseUntil(resumed);
    }

    public synchronized void resume() {
        if (resumed != null) resumed.complete(null);
        resumed = null;
    }

    Path data() {
        return settings.data();
    }

    synchronized boolean isRunning() {
        return server != null && resumed == null;
    }

    void checkSound() {
        Throwable thrown = failure;
        if (thrown != null) throw new IllegalStateException("node " + id + " has stopped by itself", thrown);
    }
}
