package io.driftwood.server;

import com.sun.management.UnixOperatingSystemMXBean;
import io.driftwood.node.ServerNode;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.server.disk.FileDisk;
import io.driftwood.shard.ShardObserver;
import io.driftwood.transport.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node. */
public final class Server implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);
    private static final int HAND_OVER_SECONDS = 10;
    private static final int FILE_DESCRIPTORS = 2048;

    private final MemoryBudget budget = new MemoryBudget();
    private final EventLoop loop;
    private final FileDisk disk;

    private @Nullable ServerNode node;
    private @Nullable Endpoints endpoints;

    private Server(ServerSettings settings) {
        loop = EventLoop.forNode(settings.listen(), settings.node().address(), settings.credentials(), budget)
                .limitConnections(maxConnections());
        try {
            disk = FileDisk.open(settings.data(), loop);
        } catch (RuntimeException e) {
            loop.close();
            throw e;
        }
    }

    /** Returns once the node has recovered what is on its disk, and is listening. It may not have joined yet. */
    public static Server start(ServerSettings settings) {
        var server = new Server(settings);
        try {
            server.serve(settings);
        } catch (RuntimeException e) {
            server.end(server.disk.wasSealed());
            throw e;
        }
        return server;
    }

    private void serve(ServerSettings settings) {

        var meter = new ProcessMeter(loop, disk, budget);

        loop.start(() -> {
            var made = new ServerNode(settings.node(), loop, loop, disk, meter, ShardObserver.NONE);
            made.recordStart();
            if (disk.isCopy()) made.startOnCopy(disk::acceptCopy);
            else made.start();
            node = made;
            return made;
        });
        if (settings.http() != null)
            endpoints = new Endpoints(settings.http(), () -> ask(ServerNode::health), () -> ask(this::observe));
        LOG.info("listening on {}, with data in {}", settings.listen(), settings.data());
    }

    /** M1: peers must not take the descriptors that the disk needs. */
    private static int maxConnections() {
        if (!(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix))
            return Integer.MAX_VALUE;
        long descriptors = unix.getMaxFileDescriptorCount();
        return Math.clamp(Math.max(descriptors / 2, descriptors - FILE_DESCRIPTORS), 1, Integer.MAX_VALUE);
    }

    private Metrics.Observation observe(ServerNode running) {
        return new Metrics.Observation(
                running.health(), running.localStatus(), running.statusSnapshot(), loop.traffic(), budget.usage());
    }

    private <T> CompletableFuture<T> ask(Function<ServerNode, T> question) {
        return CompletableFuture.supplyAsync(() -> question.apply(Objects.requireNonNull(node)), loop);
    }

    /** Fails if the node has met something that it cannot go on from. It is then silent, and the process should end. */
    public CompletableFuture<Void> stopped() {
        return loop.stopped();
    }

    /** Hands over the groups that it leads, so that no call has to wait for an election, and then stops. */
    @Override
    public void close() {
        var handedOver = new CompletableFuture<Boolean>();
        loop.execute(() -> Objects.requireNonNull(node).stopGracefully(() -> handedOver.complete(true)));
        if (!handedOver
                .completeOnTimeout(false, HAND_OVER_SECONDS, TimeUnit.SECONDS)
                .join()) LOG.warn("stopping without having handed over every group");
        end(true);
        LOG.info("stopped");
    }

    /** For tests: returns once the node has stopped doing anything, which lasts until the future completes. */
    public void pauseUntil(CompletableFuture<?> resumed) {
        var paused = new CompletableFuture<Boolean>();
        loop.execute(() -> {
            paused.complete(true);
            resumed.join();
        });
        CompletableFuture.anyOf(paused, stopped()).join();
    }

    /** Stops at once, and tells nobody. */
    public void kill() {
        end(false);
    }

    private void end(boolean sealed) {
        if (endpoints != null) endpoints.close();

        loop.close();
        if (sealed) disk.closeSealed();
        else disk.close();
        if (node != null) node.close();
    }
}
