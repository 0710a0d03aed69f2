package io.driftwood.torture.machine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Asks the kernel whether the conditions of promise 5 hold: cores to spare, and JVMs that have done compiling. A control thread
 * can't tell, since the scheduler lets a thread that does no work jump the queue.
 */
final class CrowdingSampler {
    private static final int MAX_BUSY_PERCENT = 50;
    private static final int MAX_COMPILING_PERCENT = 20;

    private final BitSet cores;
    private final List<Path> compilers = new ArrayList<>();
    private Sample last;

    private record Sample(long atNs, long ticks, long idleTicks, long compilingNs) {}

    CrowdingSampler(BitSet cores) {
        this.cores = cores;
        ProcessHandle.current().children().forEach(child -> findCompilers(child.pid()));
        last = sample();
    }

    private void findCompilers(long pid) {
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
            threads.filter(thread -> read(thread.resolve("comm")).contains("CompilerThre"))
                    .forEach(thread -> compilers.add(thread.resolve("schedstat")));
        } catch (IOException | UncheckedIOException ended) {
            // It compiles no more.
        }
    }

    /** What was amiss since the last call, if anything. */
    Optional<String> sinceLast() {
        Sample before = last;
        last = sample();
        long ticks = Math.max(1, last.ticks() - before.ticks());
        long busyPercent = 100 * (ticks - (last.idleTicks() - before.idleTicks())) / ticks;
        long compilingPercent = 100 * (last.compilingNs() - before.compilingNs()) / (last.atNs() - before.atNs());
        if (busyPercent > MAX_BUSY_PERCENT) return Optional.of("the cores were " + busyPercent + "% busy");
        if (compilingPercent > MAX_COMPILING_PERCENT)
            return Optional.of("compilers took " + compilingPercent + "% of a core");
        return Optional.empty();
    }

    private Sample sample() {
        long ticks = 0;
        long idleTicks = 0;
        for (String line : read(Path.of("/proc/stat")).lines().toList()) {
            if (!line.startsWith("cpu") || line.startsWith("cpu ")) continue;
            String[] words = line.split(" ", -1); // cpuN user nice system idle iowait irq softirq steal
            if (!cores.get(Integer.parseInt(words[0].substring(3)))) continue;
            for (int i = 1; i <= 8; i++) ticks += Long.parseLong(words[i]);
            idleTicks += Long.parseLong(words[4]) + Long.parseLong(words[5]);
        }
        long compilingNs = compilers.stream()
                .map(CrowdingSampler::read)
                .filter(line -> !line.isEmpty())
                .mapToLong(line -> Long.parseLong(line.split(" ", 2)[0]))
                .sum();
        return new Sample(System.nanoTime(), ticks, idleTicks, compilingNs);
    }

    /** Empty if the thread has ended. */
    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            return "";
        }
    }
}
