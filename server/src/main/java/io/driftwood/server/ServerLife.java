package io.driftwood.server;

import com.sun.management.UnixOperatingSystemMXBean;
import io.driftwood.directory.NodeSelector;
import io.driftwood.node.AnchorStore;
import io.driftwood.node.HostProcess;
import io.driftwood.node.SavedCluster;
import io.driftwood.node.ServerNode;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.server.disk.AnchorFiles;
import io.driftwood.server.disk.FileDisk;
import io.driftwood.server.disk.ReadOnlyDisk;
import io.driftwood.server.disk.Seal;
import io.driftwood.server.jvm.JvmTuning;
import io.driftwood.shard.ShardObserver;
import io.driftwood.storage.StorageException;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.HostWarning;
import io.driftwood.wire.VersionRange;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One life of a node within its process: its sockets, its disk and its loops. */
final class ServerLife {
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);
    private static final int HAND_OVER_SECONDS = 22;
    private static final int FILE_DESCRIPTORS = 2048;

    private static final long REVIEW_EVERY_NS = 1_000_000_000;

    private final MemoryBudget budget;
    private final Credentials credentials;
    private final @Nullable Endpoints endpoints;
    private final List<String> notices;
    private final EventLoop loop;
    private final FileDisk disk;
    private final LoopThreads loops;
    private final @Nullable AnchorFiles anchors;

    private CertificateExpiry expiry;
    private @Nullable ServerNode node;
    private volatile List<HostWarning> warnings = List.of();

    ServerLife(
            ServerSettings settings,
            long budgetBytes,
            List<String> notices,
            @Nullable Endpoints endpoints,
            @Nullable AnchorFiles anchors) {
        this.anchors = anchors;
        this.notices = notices;
        this.endpoints = endpoints;
        budget = new MemoryBudget(budgetBytes);
        credentials = settings.credentials();
        expiry = new CertificateExpiry(credentials.expiries());
        loop = EventLoop.forNode(settings.listen(), settings.node().address(), settings.credentials(), budget)
                .limitConnections(maxConnections())
                .spaceTurns(() -> node == null ? 0 : node.turnSpacingNs());
        JvmTuning.relieve(loop);
        try {
            checkProtocol(settings.data());
            disk = FileDisk.open(settings.data(), loop);
        } catch (RuntimeException e) {
            loop.close();
            throw e;
        }
        loops = new LoopThreads(loop, disk);
    }

    /**
     * U4. To open a directory takes its seal off, and a node that was killed before it had refused would leave it so. Then the copy of the
     * stopped cluster that the refusal recommends would no longer count as one of a clean stop.
     */
    private static void checkProtocol(Path data) {
        try {
            if (Seal.read(data) != null)
                SavedCluster.checkSpoken(new ReadOnlyDisk(data, Seal.measure(data)), VersionRange.SPOKEN);
        } catch (IOException | StorageException unreadable) {
            // To open the directory finds that too, and then says why or waits for the disk (S6).
        }
    }

    ServerLife begin(ServerSettings settings, Consumer<HostProcess.Restart> restart) {
        try {
            serve(settings, restart);
        } catch (RuntimeException e) {
            end(disk.wasSealed());
            throw e;
        }
        return this;
    }

    /** Logs each warning as it first appears, and keeps them all for the node's reports. */
    private void review() {
        expiry = new CertificateExpiry(credentials.expiries());
        List<HostWarning> latest = new ArrayList<>(expiry.warnings(Instant.now()));
        for (String notice : notices) latest.add(new HostWarning(false, notice));
        for (HostWarning warning : latest) {
            if (!warnings.contains(warning)) LOG.warn("{}", warning.text());
        }
        // These have been logged already.
        String trouble = credentials.trouble();
        if (!trouble.isEmpty()) latest.add(new HostWarning(true, trouble));
        if (anchors != null && anchors.isAnyMissing())
            latest.add(new HostWarning(
                    false, "It can't keep anchors, so its next start may not notice a snapshot. Its log says why."));
        warnings = List.copyOf(latest);
        loop.schedule(REVIEW_EVERY_NS, this::review);
    }

    private void serve(ServerSettings settings, Consumer<HostProcess.Restart> restart) {
        var meter = new ProcessMeter(
                loop,
                loops,
                budget,
                () -> warnings,
                restart,
                Objects.requireNonNullElse(anchors, AnchorStore.NONE),
                disk.isCopy());
        loop.start(() -> {
            review();
            if (!disk.submitFrom(loop)) LOG.info("asynchronous I/O is not available, so threads write the log");
            var made = new ServerNode(settings.node(), loop, loop, disk, meter, ShardObserver.NONE);
            made.recordStart();
            if (meter.isOnCopy()) made.startOnCopy(disk::acceptCopy);
            else made.start();
            node = made;
            return made;
        });
        if (endpoints != null)
            endpoints.started(() -> ask(ServerNode::health), () -> ask(this::observe), this::whyNotStop);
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
                running.times(),
                loops.traffic(),
                running.routing(),
                running.framesRelayed(),
                budget.usage(),
                expiry.left(Instant.now()),
                credentials.trouble().isEmpty());
    }

    private CompletableFuture<String> whyNotStop(@Nullable NodeSelector nodes) {
        var obstacle = new CompletableFuture<String>();
        loop.execute(() -> Objects.requireNonNull(node).askIfSafeToStop(nodes, obstacle::complete));
        return obstacle;
    }

    private <T> CompletableFuture<T> ask(Function<ServerNode, T> question) {
        return CompletableFuture.supplyAsync(() -> question.apply(Objects.requireNonNull(node)), loop);
    }

    CompletableFuture<Void> stopped() {
        return loop.stopped();
    }

    void close() {
        var handedOver = new CompletableFuture<Boolean>();
        loop.execute(() -> Objects.requireNonNull(node).stopGracefully(() -> handedOver.complete(true)));
        if (!handedOver
                .completeOnTimeout(false, HAND_OVER_SECONDS, TimeUnit.SECONDS)
                .join()) LOG.warn("stopping without having handed over every group");
        end(true);
        LOG.info("stopped");
    }

    void pauseUntil(CompletableFuture<?> resumed) {
        var paused = new CompletableFuture<Boolean>();
        loop.execute(() -> {
            paused.complete(true);
            resumed.join();
        });
        CompletableFuture.anyOf(paused, stopped()).join();
    }

    void kill() {
        end(false);
    }

    /** Stops at once, for another life to follow. */
    void makeWay(HostProcess.Restart how) {
        if (endpoints != null) endpoints.starting();
        loop.close();
        if (how == HostProcess.Restart.SETTING_DATA_ASIDE) disk.setAsideAtNextOpening();
        end(false);
    }

    private void end(boolean sealed) {

        loop.close();
        loops.close();
        if (anchors != null) anchors.release();
        if (sealed) disk.closeSealed();
        else disk.close();
        if (node != null) node.close();
    }
}
