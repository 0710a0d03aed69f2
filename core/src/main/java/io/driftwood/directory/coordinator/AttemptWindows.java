package io.driftwood.directory.coordinator;

import io.driftwood.directory.AttemptTotals;
import io.driftwood.wire.activity.AttemptCounts;
import io.driftwood.wire.activity.RecentAttempts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Keeps what programs' renewals say of their attempts, for between one window and two. None of it is logged. */
final class AttemptWindows {
    private static final long WINDOW_NS = 5_000_000_000L;

    /** What one renewal tells of, as a rule. */
    private static final long RENEWAL_NS = 500_000_000;

    private final Map<Integer, Windows> byProgram = new TreeMap<>();
    private long turnedAtNs;
    private long committed;
    private long lost;

    private static final class Windows {
        AttemptCounts earlier = AttemptCounts.NONE;
        AttemptCounts later = AttemptCounts.NONE;
        long sinceNs;
        long untilNs;
    }

    void add(int program, AttemptCounts counts, long nowNs) {
        committed += counts.committed();
        lost += counts.lost();
        Windows windows = byProgram.get(program);
        if (windows == null) {
            windows = new Windows();
            windows.sinceNs = nowNs - RENEWAL_NS;
            byProgram.put(program, windows);
        }
        windows.later = windows.later.plus(counts);
        windows.untilNs = nowNs;
    }

    void tick(long nowNs) {
        if (nowNs - turnedAtNs < WINDOW_NS) return;
        byProgram.values().removeIf(windows -> windows.later == AttemptCounts.NONE);
        for (Windows windows : byProgram.values()) {
            windows.earlier = windows.later;
            windows.later = AttemptCounts.NONE;
            windows.sinceNs = Math.max(windows.sinceNs, turnedAtNs - RENEWAL_NS / 2);
        }
        turnedAtNs = nowNs;
    }

    AttemptTotals totals() {
        List<RecentAttempts> recent = new ArrayList<>();
        byProgram.forEach((program, windows) -> recent.add(new RecentAttempts(
                program,
                Math.max(1, (windows.untilNs - windows.sinceNs) / 1_000_000),
                windows.earlier.plus(windows.later))));
        return new AttemptTotals(committed, lost, recent);
    }
}
