package io.driftwood.bench;

import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Operator;
import io.driftwood.wire.ClusterStatus;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Samples the cluster's status in the background. */
final class StatusSampler implements AutoCloseable {
    private final Operator operator;
    private final Thread thread;
    private ClusterStatus latest;
    private @Nullable ClusterUsage usage;
    private volatile boolean hurries;

    StatusSampler(Operator operator) {
        this.operator = operator;
        latest = operator.status();
        // A large cluster's status is large, and its coordinator has better things to do.
        Duration interval =
                Duration.ofMillis(Math.min(1000, 100 + 5L * latest.nodes().size()));
        thread = Thread.ofPlatform().name("monitor").daemon().start(() -> poll(interval));
    }

    synchronized ClusterStatus latest() {
        return latest;
    }

    /** Whether to keep asking for cycles, so that each follows the last at once. */
    void hurry(boolean always) {
        hurries = always;
    }

    synchronized void begin() {
        usage = new ClusterUsage(latest);
    }

    /** Since {@link #begin}. */
    synchronized long cycles() {
        return usage == null ? 0 : usage.cycles();
    }

    synchronized ClusterUsage end() {
        ClusterUsage ended = usage == null ? new ClusterUsage(latest) : usage;
        usage = null;
        return ended;
    }

    private void poll(Duration interval) {
        while (true) {
            try {
                Thread.sleep(interval);
                if (hurries) operator.collect();
                note(operator.status());
            } catch (DriftwoodException e) {
                // The coordinator is changing. There will be another sample.
            } catch (InterruptedException e) {
                return;
            }
        }
    }

    private synchronized void note(ClusterStatus status) {
        // Without a coordinator, it is only what one node knows.
        if (status.coordinator() == 0) return;
        latest = status;
        if (usage != null) usage.add(status);
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
