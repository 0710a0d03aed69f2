package io.driftwood.bench;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.driftwood.admin.CommandException;
import io.driftwood.bench.load.MachineTime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** Watches this machine's own hiccups, so that a slow second can be told from a slow Driftwood. It excuses nothing. */
final class HostStallMonitor implements AutoCloseable {
    private static final long SYNC_EVERY_MS = 20;

    private final AtomicLong longestSyncNs = new AtomicLong();
    private final Thread thread;
    private long stolenMs = MachineTime.read().stolenMs();

    /**
     * @param syncMs the longest that a small write of the bench's own took to reach the disk
     * @param stolenMs for how long, over all the cores, the host of a virtual machine ran something else
     */
    record Stalls(double syncMs, long stolenMs) {}

    HostStallMonitor(Path directory) {
        try {
            Path scratch = Files.createTempFile(Files.createDirectories(directory), "control", "");
            FileChannel file = FileChannel.open(scratch, WRITE, DELETE_ON_CLOSE);
            thread = Thread.ofPlatform().name("control").daemon().start(() -> keepSyncing(file));
        } catch (IOException e) {
            throw new CommandException("cannot write to " + directory + ": " + e);
        }
    }

    private void keepSyncing(FileChannel file) {
        try (file) {
            while (true) {
                Thread.sleep(SYNC_EVERY_MS);
                long startNs = System.nanoTime();
                file.write(ByteBuffer.allocate(4096), 0);
                file.force(false);
                longestSyncNs.accumulateAndGet(System.nanoTime() - startNs, Math::max);
            }
        } catch (IOException | InterruptedException ended) {
            // Its figure is 0 from now on.
        }
    }

    /** Since the last call. */
    Stalls take() {
        long before = stolenMs;
        stolenMs = MachineTime.read().stolenMs();
        return new Stalls(Math.round(longestSyncNs.getAndSet(0) / 1e3) / 1e3, stolenMs - before);
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
