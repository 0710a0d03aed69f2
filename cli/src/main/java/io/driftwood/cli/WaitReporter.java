package io.driftwood.cli;

import io.driftwood.admin.StatusText;
import io.driftwood.admin.Units;
import io.driftwood.wire.ClusterStatus;
import java.io.PrintStream;

/** Tells whoever is waiting for a command what the cluster is waiting for: soon at first, and then once a minute. */
final class WaitReporter {
    /** A status names those who hold a cycle up after two seconds. */
    private static final long FIRST_MS = 3000;

    private static final long MAX_GAP_MS = 60_000;

    private final PrintStream out;
    private long dueMs = FIRST_MS;

    WaitReporter(PrintStream out) {
        this.out = out;
    }

    void waited(long ms, ClusterStatus status) {
        if (ms < dueMs) return;
        dueMs = ms + Math.min(ms, MAX_GAP_MS);
        out.println("Still waiting, after " + Units.time(ms) + ".");
        StatusText.summary(status).lines().forEach(line -> out.println("  " + line));
    }
}
