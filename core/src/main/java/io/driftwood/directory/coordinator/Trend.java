package io.driftwood.directory.coordinator;

import java.util.ArrayList;
import java.util.List;

/** How fast a size is rising, from its latest readings. */
final class Trend {
    private static final int MAX_READINGS = 16;
    private static final long SPACING_NS = 2_000_000_000L;

    private record Reading(long atNs, long bytes) {}

    /** All but the last are at least {@link #SPACING_NS} apart. */
    private final List<Reading> readings = new ArrayList<>();

    void add(long nowNs, long bytes) {
        int count = readings.size();
        if (count >= 2 && readings.get(count - 1).atNs - readings.get(count - 2).atNs < SPACING_NS)
            readings.removeLast();
        else if (count == MAX_READINGS) readings.removeFirst();
        readings.add(new Reading(nowNs, bytes));
    }

    /** The latest reading. There must have been one. */
    long bytes() {
        return readings.getLast().bytes;
    }

    /** In bytes a second, over the last few readings. */
    double recentSlope() {
        return slopeSince(Math.max(0, readings.size() - 3));
    }

    /** The same, over all that are kept. */
    double slope() {
        return slopeSince(0);
    }

    private double slopeSince(int index) {
        Reading then = readings.get(index);
        return (bytes() - then.bytes) * 1e9 / Math.max(SPACING_NS / 2, readings.getLast().atNs - then.atNs);
    }
}
