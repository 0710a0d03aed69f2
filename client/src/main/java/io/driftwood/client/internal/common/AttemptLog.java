package io.driftwood.client.internal.common;

import io.driftwood.wire.activity.AttemptCounts;
import io.driftwood.wire.activity.HotSpot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Counts how a program's attempts have ended since its last renewal, for the coordinator. Any thread may add to it. */
public final class AttemptLog {
    /** The first so many losses stand for all, so a program that loses often pays only for counting. */
    private static final int MAX_NOTED = 128;

    private final LongAdder committed = new LongAdder();
    private final LongAdder lost = new LongAdder();
    private final List<HotSpot> noted = new ArrayList<>();
    private volatile boolean wantsMore = true;

    // Only the loop that renews uses these.
    private long committedBefore;
    private long lostBefore;

    public void committed() {
        committed.increment();
    }

    /** Returns whether it would like to be told where. */
    public boolean lost() {
        lost.increment();
        return wantsMore;
    }

    public synchronized void lostAt(HotSpot spot) {
        if (noted.size() < MAX_NOTED) noted.add(spot);
        wantsMore = noted.size() < MAX_NOTED;
    }

    /** What has happened since the last call. */
    public synchronized AttemptCounts take() {
        long commits = committed.sum() - committedBefore;
        long losses = lost.sum() - lostBefore;
        if (commits + losses == 0) return AttemptCounts.NONE;
        committedBefore += commits;
        lostBefore += losses;
        long standFor = wantsMore ? noted.size() : losses;
        List<HotSpot> spots = AttemptCounts.of(0, 0, noted).spots().stream()
                .map(spot -> new HotSpot(
                        spot.event(),
                        spot.where(),
                        spot.key(),
                        spot.count() * standFor / noted.size(),
                        spot.programs()))
                .toList();
        noted.clear();
        wantsMore = true;
        return new AttemptCounts(commits, losses, spots);
    }
}
