package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.Loads;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.HdrHistogram.Histogram;

/**
 * Promise 5, probe by probe. From each one's wait it takes the usual wait, and the time for which the machine was seen
 * to be stalled during that very wait. What is left is unexplained, and may not pass the limit.
 */
final class PauseCheck {
    private static final long LIMIT_US = 5_000;

    /** Crowding excuses this much, or so many usual waits if that is more, and not any amount. */
    private static final long CROWDED_LIMIT_US = 100_000;

    private static final int CROWDED_LIMIT_WAITS = 10;

    /** If the control was never later than this in the whole spell, neither crowding nor a stall is an excuse. */
    private static final long STEADY_US = 1_000;

    private final Histogram probes = new Histogram(3);
    private final Map<Verdict, Integer> calms = new EnumMap<>(Verdict.class);
    private long slowProbes;
    private long uncrowdedProbes;
    private long unexplainedMaxUs;
    private long uncrowdedMaxUs;
    private long controlMaxUs;
    private long diskMaxUs;
    private long calmUs;
    private long stalledUs;

    /** From best to worst. A spell's is that of its worst probe. */
    private enum Verdict {
        WITHIN_5_MS,
        EXPLAINED,
        INCONCLUSIVE,
        BROKEN
    }

    private record Judged(Call probe, long unexplainedUs, Verdict verdict) {}

    Optional<Violation> check(History history, Call calm, Hiccups hiccups) {
        List<Call> sent = history.of(Loads.PROBE).stream()
                .filter(probe -> probe.start() >= calm.start() && probe.start() < calm.end())
                .toList();
        if (sent.isEmpty()) return Optional.empty();
        Histogram waits = new Histogram(3);
        for (Call probe : sent) waits.recordValue(end(probe, calm) - probe.start());
        long usualUs = waits.getValueAtPercentile(50);
        long controlUs = hiccups.cpuUs(calm.start(), calm.end());
        List<Judged> judged = new ArrayList<>();
        for (Call probe : sent) judged.add(judge(probe, end(probe, calm), usualUs, controlUs <= STEADY_US, hiccups));
        Judged worst =
                Collections.max(judged, Comparator.comparing(Judged::verdict).thenComparingLong(Judged::unexplainedUs));
        calms.merge(worst.verdict(), 1, Integer::sum);
        probes.add(waits);
        controlMaxUs = Math.max(controlMaxUs, controlUs);
        diskMaxUs = Math.max(diskMaxUs, hiccups.diskUs(calm.start(), calm.end()));
        calmUs += calm.waited();
        stalledUs += hiccups.stalledUs(calm.start(), calm.end());
        if (worst.verdict() != Verdict.BROKEN) return Optional.empty();
        return Optional.of(new Violation(
                Promise.PAUSELESS,
                "with no fault, a probe of shard %d waited %.1f ms more than usual and than the machine's stalls explain"
                        .formatted(worst.probe().shard(), Timing.ms(worst.unexplainedUs())),
                worst.probe()));
    }

    /** A probe that outlasts the spell counts up to its end: what came next may have been a fault. */
    private static long end(Call probe, Call calm) {
        return Math.min(probe.start() + probe.waited(), calm.end());
    }

    private Judged judge(Call probe, long end, long usualUs, boolean steady, Hiccups hiccups) {
        long extraUs = end - probe.start() - usualUs;
        long stallUs = steady ? 0 : hiccups.stalledUs(probe.start(), end);
        long unexplainedUs = extraUs - Math.max(stallUs, hiccups.diskUs(probe.start(), end));
        boolean crowded = !steady && hiccups.wasCrowded(probe.start(), end);
        unexplainedMaxUs = Math.max(unexplainedMaxUs, unexplainedUs);
        if (!crowded) {
            uncrowdedProbes++;
            uncrowdedMaxUs = Math.max(uncrowdedMaxUs, unexplainedUs);
        }
        if (extraUs <= LIMIT_US) return new Judged(probe, unexplainedUs, Verdict.WITHIN_5_MS);
        slowProbes++;
        if (unexplainedUs <= LIMIT_US) return new Judged(probe, unexplainedUs, Verdict.EXPLAINED);
        boolean excused = crowded && unexplainedUs <= Math.max(CROWDED_LIMIT_US, CROWDED_LIMIT_WAITS * usualUs);
        return new Judged(probe, unexplainedUs, excused ? Verdict.INCONCLUSIVE : Verdict.BROKEN);
    }

    Map<String, Object> report() {
        Map<String, Object> summary = new LinkedHashMap<>();
        if (probes.getTotalCount() == 0) return summary;
        summary.put("probes", probes.getTotalCount());
        summary.put("probes_over_5_ms", slowProbes);
        summary.put("probe_p50_ms", Timing.ms(probes.getValueAtPercentile(50)));
        summary.put("probe_p999_ms", Timing.ms(probes.getValueAtPercentile(99.9)));
        summary.put("probe_max_ms", Timing.ms(probes.getMaxValue()));
        summary.put("probe_unexplained_max_ms", Timing.ms(unexplainedMaxUs));
        summary.put("probes_uncrowded", uncrowdedProbes);
        if (uncrowdedProbes > 0) summary.put("probe_uncrowded_unexplained_max_ms", Timing.ms(uncrowdedMaxUs));
        summary.put("control_max_ms", Timing.ms(controlMaxUs));
        summary.put("control_sync_max_ms", Timing.ms(diskMaxUs));
        summary.put("control_stalled_percent", Math.round(1000.0 * stalledUs / calmUs) / 10.0);
        for (Verdict verdict : Verdict.values())
            summary.put("calms_" + verdict.name().toLowerCase(Locale.ROOT), calms.getOrDefault(verdict, 0));
        return summary;
    }
}
