package io.driftwood.wire.activity;

import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How the attempts of one program's transactions have ended, of those that came to a commit. A renewal ends with those since the last one,
 * if there were any. Only the program can count them, since most that lose to its own others are never sent (X9).
 *
 * @param spots where most of them were lost, the worst first
 */
public record AttemptCounts(long committed, long lost, List<HotSpot> spots) {
    public static final AttemptCounts NONE = new AttemptCounts(0, 0, List.of());

    private static final int MAX_SPOTS = 8;

    /** More than any program makes between two renewals, and too few for sums to overflow. */
    private static final long MAX_COUNT = 1L << 36;

    /** Adds up the spots that are the same, and keeps the worst few. */
    public static AttemptCounts of(long committed, long lost, List<HotSpot> spots) {
        Map<List<Object>, HotSpot> merged = new LinkedHashMap<>();
        for (HotSpot spot : spots)
            merged.merge(
                    List.of(spot.event(), spot.where()),
                    spot,
                    (a, b) -> new HotSpot(a.event(), a.where(), a.key(), a.count() + b.count(), a.programs()));
        return new AttemptCounts(
                committed,
                lost,
                merged.values().stream()
                        .sorted(Comparator.comparingLong(HotSpot::count).reversed())
                        .limit(MAX_SPOTS)
                        .toList());
    }

    public AttemptCounts plus(AttemptCounts more) {
        List<HotSpot> all = new ArrayList<>(spots);
        all.addAll(more.spots);
        return of(committed + more.committed, lost + more.lost, all);
    }

    /** For what a program has sent, which the coordinator will keep. */
    public AttemptCounts checked() {
        boolean isSane = isCount(committed) && isCount(lost) && spots.size() <= MAX_SPOTS;
        for (HotSpot spot : spots)
            isSane &=
                    isCount(spot.count()) && spot.key().length <= HotSpot.MAX_KEY_BYTES && spot.programs().length == 0;
        if (!isSane) throw new MalformedException("no program has such counts of attempts");
        return this;
    }

    private static boolean isCount(long count) {
        return count >= 0 && count <= MAX_COUNT;
    }

    public static AttemptCounts read(Reader in) {
        return new AttemptCounts(in.i64(), in.i64(), in.list(HotSpot::read));
    }

    public void write(Writer out) {
        out.i64(committed).i64(lost).list(spots, HotSpot::write);
    }
}
