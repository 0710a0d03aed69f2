package io.driftwood.bench;

import io.driftwood.bench.load.Tally;
import io.driftwood.wire.DiskWrites;

/**
 * The replans of the seconds in which the disk did not stall. That is judged by the bench's own small write, which no
 * node has a part in. It shows how much of a tail is the disk's, and excuses nothing.
 */
final class CalmSeconds {
    private final Tally tally = new Tally();
    private int stalledSeconds;

    void add(Tally second, double controlSyncMs) {
        if (controlSyncMs > DiskWrites.STALL_NS / 1e6) stalledSeconds++;
        else tally.add(second);
    }

    Tally tally() {
        return tally;
    }

    int stalledSeconds() {
        return stalledSeconds;
    }
}
