package io.driftwood.bench;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.driftwood.admin.CommandException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Watches this machine's own hiccups, so that a slow second can be told from a slow Driftwood. It excuses nothing. */
final class HostStallMonitor implements AutoCloseable {
    private static final long SYNC_EVERY_MS = 20;
    private static final Path KERNEL_TIMES = Path.of("/proc/stat");
    private static final int STEAL_COLUMN = 8;
    private static final int MS_PER_TICK = 10;

    private final AtomicLong longestSyncNs = new AtomicLong();
    private final Thread thread;
    private long stolenMs = readStolenMs();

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
        stolenMs = readStolenMs();
        return new Stalls(TrialFigures.round(longestSyncNs.getAndSet(0) / 1e6), stolenMs - before);
    }

    /** Only Linux says. */
    private static long readStolenMs() {
        try (Stream<String> lines = Files.lines(KERNEL_TIMES)) {
            return MS_PER_TICK * Long.parseLong(lines.findFirst().orElseThrow().split(" +", -1)[STEAL_COLUMN]);
        } catch (IOException e) {
            return 0;
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
