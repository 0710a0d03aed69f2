import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * Compares ways to write a log and checkpoints, for journal/shared-log.md. Four nodes share a disk. Each logs at a
 * fixed rate with group commit, and writes a 200 MiB checkpoint every 5 s. Latency runs from a record's arrival to the
 * end of its sync, so a stall counts once for every record that it holds up.
 *
 * <p>An experiment, for {@code ./driftwood run}. Arguments: an empty directory, MB/s for each log, seconds, and the names of some {@link Way}s.
 */
record DiskTrial(Path directory, Way way, long logBytesPerSecond, long runNs) {
    private static final int NODES = 4;
    private static final int BLOCK = 4096;
    private static final int PAGE = 256 << 10;
    private static final int SEGMENT = 16 << 20;
    private static final int SEGMENTS = 8;
    private static final int CHECKPOINT = 200 << 20;
    private static final long ARRIVAL_NS = 100_000;

    enum Way {
        APPEND,
        APPEND_PACED,
        APPEND_DIRECT,
        APPEND_DIRECT_STEPPED,
        APPEND_DIRECT_KEPT,
        RECYCLE_PACED,
        RECYCLE_DIRECT,
        RECYCLE_DIRECT_DSYNC;

        boolean has(String word) {
            return name().contains(word);
        }
    }

    private record Measured(long[] latenciesNs, long syncs, long cpuNs) {}

    public static void main(String[] args) throws Exception {
        long rate = Long.parseLong(args[1]) * 1_000_000;
        long runNs = Long.parseLong(args[2]) * 1_000_000_000;
        for (int i = 3; i < args.length; i++) new DiskTrial(Path.of(args[0]), Way.valueOf(args[i]), rate, runNs).run();
    }

    private void run() throws Exception {
        for (int node = 0; node < NODES && way.has("RECYCLE"); node++) {
            for (int i = 0; i < SEGMENTS; i++) fill(file(node, "log", i), SEGMENT);
            fill(file(node, "checkpoint", 0), CHECKPOINT);
        }
        List<Future<Measured>> logs = new ArrayList<>();
        List<Future<Measured>> checkpoints = new ArrayList<>();
        try (var threads = Executors.newCachedThreadPool()) {
            for (int i = 0; i < NODES; i++) {
                int node = i;
                logs.add(threads.submit(() -> log(node)));
                checkpoints.add(threads.submit(() -> checkpoints(node)));
            }
        }
        Measured log = sum(logs);
        Measured checkpoint = sum(checkpoints);
        System.out.printf(
                "| %s | %.2f | %.1f | %.1f | %.0f | %.0f | %.1f%% | %.1f%% | %.0f |%n",
                way,
                quantileMs(log, 0.5),
                quantileMs(log, 0.99),
                quantileMs(log, 0.999),
                quantileMs(log, 1),
                log.syncs * 1e9 / runNs / NODES,
                log.cpuNs * 100.0 / runNs / NODES,
                checkpoint.cpuNs * 100.0 / runNs / NODES,
                quantileMs(checkpoint, 0.5));
        try (var files = Files.list(directory)) {
            for (Path file : files.toList()) Files.delete(file);
        }
    }

    private Measured log(int node) throws IOException {
        ByteBuffer buffer = noise(2 << 20);
        long arrivalBytes = logBytesPerSecond * ARRIVAL_NS / 1_000_000_000;
        long[] latencies = new long[(int) (runNs / ARRIVAL_NS)];
        long start = System.nanoTime();
        long syncs = 0;
        for (int segment = 0, done = 0; done < latencies.length; segment++) {
            try (FileChannel out = open(file(node, "log", way.has("RECYCLE") ? segment % SEGMENTS : segment), true)) {
                for (int offset = 0; offset < SEGMENT && done < latencies.length; syncs++) {
                    LockSupport.parkNanos(start + done * ARRIVAL_NS - System.nanoTime());
                    long arrived = Math.min(latencies.length, (System.nanoTime() - start) / ARRIVAL_NS + 1);
                    int count = Math.clamp(arrived - done, 1, (int) (buffer.capacity() / arrivalBytes));
                    offset +=
                            out.write(buffer.clear().limit((int) (count * arrivalBytes + BLOCK - 1) & -BLOCK), offset);
                    if (!way.has("DSYNC")) out.force(false);
                    for (long now = System.nanoTime(); count-- > 0; done++) {
                        latencies[done] = now - start - done * ARRIVAL_NS;
                    }
                }
            }
        }
        return new Measured(latencies, syncs, cpuNs());
    }

    private Measured checkpoints(int node) throws IOException {
        LongStream.Builder took = LongStream.builder();
        long start = System.nanoTime();
        int trimmed = 0;
        for (long round = 0, due = node * 1_250_000_000L; due < runNs; round++, due += 5_000_000_000L) {
            LockSupport.parkNanos(start + due - System.nanoTime());
            long began = System.nanoTime();
            fill(file(node, "checkpoint", way.has("RECYCLE") ? 0 : round), CHECKPOINT);
            took.add(System.nanoTime() - began);
            if (way.has("RECYCLE") || way.has("KEPT")) continue;
            if (round > 0) delete(file(node, "checkpoint", round - 1));
            while (Files.exists(file(node, "log", trimmed + 1))) delete(file(node, "log", trimmed++));
        }
        return new Measured(took.build().toArray(), 0, cpuNs());
    }

    private void delete(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
            while (way.has("STEPPED") && channel.size() > 0) {
                channel.truncate(Math.max(0, channel.size() - (4 << 20)));
                LockSupport.parkNanos(10_000_000);
            }
        }
        Files.delete(file);
    }

    private void fill(Path file, int bytes) throws IOException {
        ByteBuffer page = noise(PAGE);
        try (FileChannel out = open(file, false)) {
            for (int offset = 0; offset < bytes; offset += PAGE) {
                out.write(page.clear(), offset);
                if (way.has("PACED")) out.force(false);
            }
            out.force(false);
        }
    }

    private FileChannel open(Path file, boolean log) throws IOException {
        Set<OpenOption> options = new HashSet<>(Set.of(WRITE, CREATE));
        if (way.has("DIRECT")) options.add(ExtendedOpenOption.DIRECT);
        if (way.has("DSYNC") && log) options.add(DSYNC);
        return FileChannel.open(file, options);
    }

    private Path file(int node, String kind, long number) {
        return directory.resolve(node + "-" + kind + "-" + number);
    }

    private static ByteBuffer noise(int bytes) {
        byte[] noise = new byte[bytes];
        new SplittableRandom(1).nextBytes(noise);
        return ByteBuffer.allocateDirect(bytes + BLOCK)
                .alignedSlice(BLOCK)
                .slice(0, bytes)
                .put(noise);
    }

    private static long cpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static Measured sum(List<Future<Measured>> futures) {
        List<Measured> all = futures.stream().map(Future::resultNow).toList();
        return new Measured(
                all.stream()
                        .flatMapToLong(each -> LongStream.of(each.latenciesNs))
                        .sorted()
                        .toArray(),
                all.stream().mapToLong(Measured::syncs).sum(),
                all.stream().mapToLong(Measured::cpuNs).sum());
    }

    private static double quantileMs(Measured measured, double quantile) {
        return measured.latenciesNs[(int) (quantile * (measured.latenciesNs.length - 1))] / 1e6;
    }
}
