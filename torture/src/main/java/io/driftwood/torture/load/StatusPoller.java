package io.driftwood.torture.load;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Operator;
import io.driftwood.client.RefusedException;
import io.driftwood.torture.record.Clock;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ClusterStatus.MemberState;
import io.driftwood.wire.ClusterStatus.NodeState;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps asking for the cluster's status, as any operator could. */
public final class StatusPoller implements AutoCloseable {
    private static final long POLL_MS = 40;
    private static final long FRESH_MS = 1_000;

    private volatile Operator operator;
    private final CompletableFuture<Void> poller;
    private volatile @Nullable Sighting latest;
    private volatile boolean running = true;

    private record Sighting(ClusterStatus status, long askedAtNs) {}

    public StatusPoller(Operator operator) {
        this.operator = operator;
        poller = CompletableFuture.runAsync(
                this::poll, task -> Thread.ofPlatform().daemon().name("watcher").start(task));
    }

    public Operator operator() {
        return operator;
    }

    /** As if the operator's process had been restarted: it reads its credentials again, and forgets the map. */
    public void reconnect(ClusterAccess access) {
        Operator old = operator;
        operator = access.operator();
        old.close();
    }

    /** Throws at once if the credentials are turned down, where a wait would only time out. */
    public void checkAdmitted() {
        try {
            operator.status();
        } catch (RefusedException notUpYet) {
            // The wait that follows deals with that.
        } catch (BadArgumentException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    private void poll() {
        while (running) {
            long askedAtNs = System.nanoTime();
            ask().ifPresent(status -> latest = new Sighting(status, askedAtNs));
            Clock.sleepMs(POLL_MS);
        }
    }

    /** Nothing, if no coordinator answers. */
    public Optional<ClusterStatus> ask() {
        return askAnyNode().filter(status -> status.coordinator() != 0);
    }

    /** With no coordinator, this is what some node has found by asking the others. */
    public Optional<ClusterStatus> askAnyNode() {
        try {
            return Optional.of(operator.status());
        } catch (DriftwoodException e) {
            return Optional.empty();
        }
    }

    /** The last that was seen, however old. There is one, once any wait has succeeded. */
    public ClusterStatus last() {
        Sighting sighting = latest;
        if (sighting == null) throw new IllegalStateException("no coordinator has answered yet");
        return sighting.status();
    }

    /** Waits, for as long as it is wanted, for a status that was asked for after this call began and passes a test. */
    public Optional<ClusterStatus> await(Predicate<ClusterStatus> test, BooleanSupplier wanted) {
        for (long since = System.nanoTime(); wanted.getAsBoolean(); Clock.sleepMs(POLL_MS / 2)) {
            Sighting sighting = latest;
            if (sighting != null && sighting.askedAtNs() > since && test.test(sighting.status()))
                return Optional.of(sighting.status());
        }
        return Optional.empty();
    }

    public Optional<ClusterStatus> await(Predicate<ClusterStatus> test, long limitMs) {
        return await(test, within(limitMs));
    }

    public static BooleanSupplier within(long limitMs) {
        long end = System.nanoTime() + limitMs * 1_000_000;
        return () -> System.nanoTime() < end;
    }

    /** Waits until so many cycles have been completed from now on, and says how many were. */
    public OptionalLong awaitCycles(int count, BooleanSupplier wanted) {
        // A coordinator that has been deposed and doesn't know it yet would start the count too low.
        Optional<Long> before = await(StatusPoller::hearsMostNodes, wanted).map(ClusterStatus::fullCycles);
        if (before.isEmpty()) return OptionalLong.empty();
        return await(status -> status.fullCycles() >= before.get() + count, wanted).stream()
                .mapToLong(status -> status.fullCycles() - before.get())
                .findFirst();
    }

    private static boolean hearsMostNodes(ClusterStatus status) {
        return 2 * status.nodes().stream().filter(StatusPoller::isFresh).count()
                > status.nodes().size();
    }

    public static boolean isFresh(ClusterStatus.Node node) {
        return node.state() == NodeState.UP && node.silentMs() < FRESH_MS;
    }

    /** Whether every group has all its members, and each of them votes. */
    public static boolean isWhole(ClusterStatus status) {
        return status.ready()
                && status.settled()
                && groups(status)
                        .flatMap(group -> group.members().stream())
                        .allMatch(member -> isFresh(status, member.node())
                                && (member.state() == MemberState.LEADER || member.state() == MemberState.FOLLOWER));
    }

    private static boolean isFresh(ClusterStatus status, int node) {
        return status.nodes().stream().anyMatch(each -> each.id() == node && isFresh(each));
    }

    public static Stream<ClusterStatus.Group> groups(ClusterStatus status) {
        return Stream.concat(Stream.of(status.directory()), status.shards().stream());
    }

    @Override
    public void close() {
        running = false;
        poller.join();
        operator.close();
    }
}
