package io.driftwood.server;

import com.sun.management.UnixOperatingSystemMXBean;
import io.driftwood.node.ServerNode;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.server.disk.FileDisk;
import io.driftwood.server.jvm.MemoryPlan;
import io.driftwood.shard.ShardObserver;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.HostWarning;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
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

    private static final long REVIEW_EVERY_NS = 1_000_000_000;

    private final MemoryBudget budget;
    private final CertificateExpiry expiry;
    private final @Nullable Endpoints endpoints;
    private final EventLoop loop;
    private final FileDisk disk;

    private @Nullable ServerNode node;
    private List<String> notices = List.of();
    private volatile List<HostWarning> warnings = List.of();

    private Server(ServerSettings settings, long budgetBytes, @Nullable Endpoints endpoints) {
        this.endpoints = endpoints;
        budget = new MemoryBudget(budgetBytes);
        expiry = new CertificateExpiry(settings.credentials().expiries(), Instant.now());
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
        return new Server(settings, MemoryBudget.DEFAULT_BYTES, null).begin(settings);
    }

    /** The same, for a node that has its process to itself. It takes over the endpoints, which are answering already. */
    public static Server startAlone(ServerSettings settings, MemoryPlan memory, @Nullable Endpoints endpoints) {
        var server = new Server(settings, memory.budgetBytes(), endpoints);
        server.notices = Surroundings.notices(settings.data(), memory);
        return server.begin(settings);
    }

    private Server begin(ServerSettings settings) {
        try {
            serve(settings);
        } catch (RuntimeException e) {
            end(disk.wasSealed());
            throw e;
        }
        return this;
    }

    /** Logs each warning as it first appears, and keeps them all for the node's reports. */
    private void review() {
        List<HostWarning> latest = new ArrayList<>(expiry.warnings(Instant.now()));
        for (String notice : notices) latest.add(new HostWarning(false, notice));
        for (HostWarning warning : latest) {
            if (!warnings.contains(warning)) LOG.warn("{}", warning.text());
        }
        warnings = List.copyOf(latest);
        loop.schedule(REVIEW_EVERY_NS, this::review);
    }

    private void serve(ServerSettings settings) {
        var meter = new ProcessMeter(loop, disk, budget, () -> warnings);
        loop.start(() -> {
            review();
            var made = new ServerNode(settings.node(), loop, loop, disk, meter, ShardObserver.NONE);
            made.recordStart();
            if (disk.isCopy()) made.startOnCopy(disk::acceptCopy);
            else made.start();
            node = made;
            return made;
        });
        if (endpoints != null) endpoints.started(() -> ask(ServerNode::health), () -> ask(this::observe));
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
                running.health(),
                running.localStatus(),
                running.statusSnapshot(),
                loop.traffic(),
                budget.usage(),
                expiry.left(Instant.now()));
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
