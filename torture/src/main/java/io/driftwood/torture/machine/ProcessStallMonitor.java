package io.driftwood.torture.machine;

import com.sun.management.OperatingSystemMXBean;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;

/**
 * Writes down when this process stood still, for a record that knows nothing of who paused it. A late thread alone proves
 * little, since the client's own garbage or spinning could have held it up. So each line also has the processor time that
 * the kernel charged to the whole process meanwhile, and only the rest of the interval counts as stopped.
 */
public final class ProcessStallMonitor implements AutoCloseable {
    private static final long TICK_MS = 10;
    private static final long LATE_US = 100_000;

    /** The kernel may round user and system time down by a hundredth of a second each. */
    private static final long ROUNDING_US = 20_000;

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final Recorder recorder;
    private final CompletableFuture<Void> thread;
    private volatile boolean running = true;

    public ProcessStallMonitor(Recorder recorder) {
        this.recorder = recorder;
        if (system.getProcessCpuTime() < 0) throw new IllegalStateException("this JVM can't tell its processor time");
        thread = CompletableFuture.runAsync(
                this::beat,
                task -> Thread.ofPlatform().daemon().name("stall-monitor").start(task));
    }

    private void beat() {
        Clock clock = recorder.clock();
        long ranUs = ranUs();
        for (long lastUs = clock.nowUs(); running; ) {
            Clock.sleepMs(TICK_MS);
            long ranBeforeUs = ranUs;
            ranUs = ranUs();
            long nowUs = clock.nowUs();
            if (nowUs - lastUs > LATE_US) {
                long sinceUs = lastUs + TICK_MS * 1000;
                Recorder.Entry stop = recorder.begin(LoadNames.CONTROL, "stopped", "");
                stop.since(sinceUs).done(ranUs() - ranBeforeUs + ROUNDING_US);
                nowUs = clock.nowUs(); // a wait for the record's disk is not a stop
            }
            lastUs = nowUs;
        }
    }

    private long ranUs() {
        return system.getProcessCpuTime() / 1000;
    }

    @Override
    public void close() {
        running = false;
        thread.join();
    }
}
