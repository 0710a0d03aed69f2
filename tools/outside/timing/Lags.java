import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;

/**
 * Notes for how long this program was kept from running, which is all that excuses a call that ends after its deadline. That is the
 * time for which the whole process stood still, and the waits for a core that Linux counts for each thread.
 */
@NullMarked
final class Lags {
    private static final long SAMPLE_US = 50_000;
    private static final long NAP_MS = 2;

    /** A nap may last so much longer on an idle machine. */
    private static final long NAP_SLACK_US = 500;

    private Map<Path, Long> waitedUs = Map.of();

    private Lags() {}

    static void note() {
        Lags lags = new Lags();
        lags.longestWaitsUs();
        for (long start = Call.now(); ; ) {
            long stillUs = napUntil(start + SAMPLE_US);
            long lagUs = stillUs + lags.longestWaitsUs();
            long end = Call.now();
            // The reading of the waits can be held up too.
            Call.write(Map.of(
                    "lag", Math.max(lagUs, end - start - SAMPLE_US - 2000 * NAP_MS), "start", start, "end", end));
            start = end;
        }
    }

    /** Returns by how much the naps overran. */
    private static long napUntil(long end) {
        long overrunUs = 0;
        for (long before = Call.now(); before < end; ) {
            Program.sleep(NAP_MS);
            long after = Call.now();
            overrunUs += Math.max(0, after - before - 1000 * NAP_MS - NAP_SLACK_US);
            before = after;
        }
        return overrunUs;
    }

    /** Since the last time. A deadline takes two threads in turn, the client's loop and the caller, so it adds the two longest. */
    private long longestWaitsUs() {
        Map<Path, Long> before = waitedUs;
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            waitedUs = threads.collect(Collectors.toMap(thread -> thread, Lags::waitedUs));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return waitedUs.entrySet().stream()
                .map(each -> Math.max(0, each.getValue() - before.getOrDefault(each.getKey(), 0L)))
                .sorted(Comparator.reverseOrder())
                .limit(2)
                .reduce(0L, Long::sum);
    }

    private static long waitedUs(Path thread) {
        try {
            return Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[1]) / 1000;
        } catch (IOException _) {
            // It has ended, or this kernel keeps no count.
            return 0;
        }
    }
}
