package io.driftwood.server;

import io.driftwood.node.HostProcess;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.server.disk.AnchorFiles;
import io.driftwood.server.jvm.MemoryPlan;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One running node. A salvage has it start again within the same process, and each such start is a {@link ServerLife}. */
public final class Server implements AutoCloseable {
    private final ServerSettings settings;
    private final long budgetBytes;
    private final List<String> notices;
    private final @Nullable Endpoints endpoints;
    private final @Nullable AnchorFiles anchors;
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();

    /** Null between two lives, and once it has been stopped. */
    private @Nullable ServerLife life;

    private Server(
            ServerSettings settings,
            long budgetBytes,
            List<String> notices,
            @Nullable Endpoints endpoints,
            @Nullable AnchorFiles anchors) {
        this.anchors = anchors;
        this.budgetBytes = budgetBytes;
        this.notices = notices;
        this.endpoints = endpoints;
        this.settings = settings;
    }

    /**
     * Returns once the node has recovered what is on its disk, and is listening. It may not have joined yet. It keeps no anchors (F9),
     * since a program's tests may well start again and again on copies of one directory.
     */
    public static Server start(ServerSettings settings) {
        return new Server(settings, MemoryBudget.DEFAULT_BYTES, List.of(), null, null).begin();
    }

    /**
     * The same, for a node that has its process to itself. It takes over the endpoints, which are answering already.
     *
     * @param anchors a directory in the machine's memory
     */
    public static Server startAlone(
            ServerSettings settings, MemoryPlan memory, @Nullable Endpoints endpoints, Path anchors) {
        return new Server(
                        settings,
                        memory.budgetBytes(),
                        Surroundings.notices(settings.data(), memory),
                        endpoints,
                        new AnchorFiles(anchors))
                .begin();
    }

    private synchronized Server begin() {
        // The node asks on its own loop, which can't wait for its own end.
        life = new ServerLife(settings, budgetBytes, notices, endpoints, anchors)
                .begin(settings, how -> Thread.ofPlatform().name("restart").start(() -> restart(how)));
        var _ = life.stopped().whenComplete((_, thrown) -> {
            if (thrown != null) stopped.completeExceptionally(thrown);
        });
        return this;
    }

    private synchronized void restart(HostProcess.Restart how) {
        ServerLife ended = life;
        if (ended == null) return;
        life = null;
        try {
            ended.makeWay(how);
            begin();
        } catch (RuntimeException e) {
            stopped.completeExceptionally(e);
        }
    }

    /** Fails if the node has met something that it cannot go on from. It is then silent, and the process should end. */
    public CompletableFuture<Void> stopped() {
        return stopped;
    }

    /** Hands over the groups that it leads, so that no call has to wait for an election, and then stops. */
    @Override
    public void close() {
        end(ServerLife::close);
    }

    /** For tests: returns once the node has stopped doing anything, which lasts until the future completes. */
    public synchronized void pauseUntil(CompletableFuture<?> resumed) {
        ServerLife running = life;
        if (running != null) running.pauseUntil(resumed);
    }

    /** Stops at once, and tells nobody. */
    public void kill() {
        end(ServerLife::kill);
    }

    private synchronized void end(Consumer<ServerLife> how) {
        ServerLife ended = life;
        life = null;
        if (ended != null) how.accept(ended);
        if (endpoints != null) endpoints.close();
        stopped.complete(null);
    }
}
