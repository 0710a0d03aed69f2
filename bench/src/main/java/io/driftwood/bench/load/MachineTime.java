package io.driftwood.bench.load;

import io.driftwood.client.Driftwood;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The time that a machine and one thread on it were given: a reading, or the growth between two. Only Linux says, and elsewhere nothing
 * seems to be taken.
 *
 * @param coresMs over all the cores, idle or not
 * @param stolenMs the part of that in which the host of a virtual machine ran something else
 * @param loopWaitNs for how long the thread was ready to run, and had no core
 */
public record MachineTime(long elapsedNs, long coresMs, long stolenMs, long loopRunNs, long loopWaitNs) {
    static final MachineTime NONE = new MachineTime(0, 0, 0, 0, 0);

    private static final Path THIS_THREAD = Path.of("/proc/thread-self");
    private static final int MS_PER_TICK = 10;

    /** It is the last that counts: those after it are parts of the earlier ones. */
    private static final int STEAL_COLUMN = 7;

    /** With the caller as the thread. */
    public static MachineTime read() {
        return read(THIS_THREAD);
    }

    static MachineTime read(Path thread) {
        return of(System.nanoTime(), firstLine(Path.of("/proc/stat")), firstLine(thread.resolve("schedstat")));
    }

    static MachineTime of(long nowNs, String stat, String schedstat) {
        long[] ticks = numbers(stat.replace("cpu", ""), STEAL_COLUMN + 1);
        long[] threadNs = numbers(schedstat, 2);
        return new MachineTime(
                nowNs,
                MS_PER_TICK * Arrays.stream(ticks).sum(),
                MS_PER_TICK * ticks[STEAL_COLUMN],
                threadNs[0],
                threadNs[1]);
    }

    /** Its directory in /proc. */
    static Path loopThreadOf(Driftwood heap) {
        while (true) {
            // A callback that is added too late runs on the caller's thread.
            Optional<Path> found = heap.after(Duration.ofMillis(1))
                    .thenApply(_ -> heap.mayBlock() ? Optional.<Path>empty() : Optional.of(thisThread()))
                    .join();
            if (found.isPresent()) return found.get();
        }
    }

    private static Path thisThread() {
        try {
            return THIS_THREAD.toRealPath();
        } catch (IOException notLinux) {
            return THIS_THREAD;
        }
    }

    private static String firstLine(Path file) {
        try (Stream<String> lines = Files.lines(file)) {
            return lines.findFirst().orElse("");
        } catch (IOException notLinux) {
            return "";
        }
    }

    private static long[] numbers(String line, int count) {
        return Arrays.copyOf(
                Stream.of(line.split(" ", -1))
                        .filter(word -> !word.isEmpty())
                        .limit(count)
                        .mapToLong(Long::parseLong)
                        .toArray(),
                count);
    }

    MachineTime since(MachineTime earlier) {
        return plus(earlier, -1);
    }

    MachineTime plus(MachineTime other) {
        return plus(other, 1);
    }

    private MachineTime plus(MachineTime other, int sign) {
        return new MachineTime(
                elapsedNs + sign * other.elapsedNs,
                coresMs + sign * other.coresMs,
                stolenMs + sign * other.stolenMs,
                loopRunNs + sign * other.loopRunNs,
                loopWaitNs + sign * other.loopWaitNs);
    }

    public double stolenShare() {
        return (double) stolenMs / Math.max(1, coresMs);
    }

    public double loopRunShare() {
        return (double) loopRunNs / Math.max(1, elapsedNs);
    }

    public double loopWaitShare() {
        return (double) loopWaitNs / Math.max(1, elapsedNs);
    }

    byte[] toBytes() {
        ByteBuffer out = ByteBuffer.allocate(5 * Long.BYTES);
        out.asLongBuffer().put(new long[] {elapsedNs, coresMs, stolenMs, loopRunNs, loopWaitNs});
        return out.array();
    }

    static MachineTime fromBytes(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return new MachineTime(in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong());
    }
}
