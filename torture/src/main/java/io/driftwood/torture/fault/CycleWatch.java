package io.driftwood.torture.fault;

import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.record.Clock;
import java.util.concurrent.CompletableFuture;

/** Times the gaps between full cycles. It keeps asking for them, so that a long gap is a wait and not the pacer's rest. */
final class CycleWatch {
    private final StatusPoller poller;
    private final Clock clock;
    private final long first;
    private long latest;
    private long completedUs;
    private long longestGapUs;
    private CompletableFuture<?> asked;

    CycleWatch(StatusPoller poller, Clock clock) {
        this.poller = poller;
        this.clock = clock;
        first = poller.last().fullCycles();
        latest = first;
        completedUs = clock.nowUs();
        asked = poller.operator().collectAsync();
    }

    void look() {
        if (asked.isDone()) asked = poller.operator().collectAsync();
        long nowUs = clock.nowUs();
        long cycles = poller.last().fullCycles();
        longestGapUs = Math.max(longestGapUs, nowUs - completedUs);
        if (cycles > latest) completedUs = nowUs;
        latest = Math.max(latest, cycles);
    }

    long cycles() {
        return latest - first;
    }

    long longestGapUs() {
        return longestGapUs;
    }
}
