package io.driftwood.cli;

import io.driftwood.admin.Units;
import java.time.Duration;
import java.util.stream.LongStream;

/** Says now and then how far a long command has come. It does so on standard error, since the output is for other programs. */
final class ProgressLines {
    private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(2);

    private long reportedNs = System.nanoTime();
    private boolean hasReported;

    /** @param format has a {@code %s} for each count */
    void show(String format, long... counts) {
        if (System.nanoTime() - reportedNs < BETWEEN_REPORTS.toNanos()) return;
        reportedNs = System.nanoTime();
        hasReported = true;
        System.err.println(String.format(
                format, LongStream.of(counts).mapToObj(Units::count).toArray()));
    }

    boolean hasReported() {
        return hasReported;
    }
}
