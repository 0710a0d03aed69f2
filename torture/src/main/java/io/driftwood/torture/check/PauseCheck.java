package io.driftwood.torture.check;

import io.driftwood.torture.check.CalmSpell.Judged;
import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Promise 5 over a whole run, whose verdict is that of its worst {@link CalmSpell}. */
final class PauseCheck {
    private final Histogram reads = new Histogram(3);
    private final Histogram writes = new Histogram(3);
    private final Map<Verdict, Integer> calms = new EnumMap<>(Verdict.class);
    private final Map<String, Integer> doubts = new TreeMap<>();
    private long slowProbes;
    private long uncrowdedProbes;
    private long unexplainedMaxUs;
    private long uncrowdedMaxUs;
    private long controlMaxUs;
    private long diskMaxUs;
    private long calmUs;
    private long stalledUs;

    List<Violation> check(History history, HostStalls stalls) {
        List<Call> spells = history.of(LoadNames.WATCH, "calm");
        if (spells.isEmpty() && history.of(LoadNames.WATCH, "untimed").isEmpty())
            doubts.merge("a record has no calm spell", 1, Integer::sum);
        List<Violation> violations = new ArrayList<>();
        for (Call calm : spells) {
            CalmSpell spell = new CalmSpell(history, calm, stalls);
            calms.merge(spell.verdict(), 1, Integer::sum);
            spell.doubts().forEach(doubt -> doubts.merge(doubt, 1, Integer::sum));
            spell.judged().forEach(this::count);
            controlMaxUs = Math.max(controlMaxUs, stalls.cpuUs(calm.start(), calm.end()));
            diskMaxUs = Math.max(diskMaxUs, stalls.diskUs(calm.start(), calm.end()));
            calmUs += calm.waited();
            stalledUs += stalls.stalledUs(calm.start(), calm.end(), true, false);
            spell.judged().stream()
                    .filter(Judged::broken)
                    .max(Comparator.comparingLong(Judged::unexplainedUs))
                    .ifPresent(worst -> violations.add(violation(worst)));
        }
        return violations;
    }

    private void count(Judged judged) {
        (judged.probe().op().equals("read") ? reads : writes).recordValue(judged.waitUs());
        if (judged.extraUs() > CalmSpell.LIMIT_US) slowProbes++;
        unexplainedMaxUs = Math.max(unexplainedMaxUs, judged.unexplainedUs());
        if (judged.crowded()) return;
        uncrowdedProbes++;
        uncrowdedMaxUs = Math.max(uncrowdedMaxUs, judged.unexplainedUs());
    }

    private static Violation violation(Judged worst) {
        Call probe = worst.probe();
        return new Violation(
                Promise.PAUSELESS,
                "with no fault, a %s of shard %d waited %.1f ms more than usual and than the machine's stalls explain"
                        .formatted(probe.op(), probe.shard(), TimingCheck.ms(worst.unexplainedUs())),
                probe);
    }

    /** Empty if every record said that it would not measure this. */
    Optional<Verdict> verdict() {
        if (calms.containsKey(Verdict.BROKEN)) return Optional.of(Verdict.BROKEN);
        if (!doubts.isEmpty()) return Optional.of(Verdict.INCONCLUSIVE);
        return calms.isEmpty() ? Optional.empty() : Optional.of(Verdict.KEPT);
    }

    Map<String, Object> report() {
        Map<String, Object> summary = new LinkedHashMap<>();
        summary.put("promise_5", verdict().map(Verdict::word).orElse("not checked"));
        summary.put("promise_5_doubts", doubts);
        for (Verdict verdict : Verdict.values()) summary.put("calms_" + verdict.word(), calms.getOrDefault(verdict, 0));
        summary.put("probes", reads.getTotalCount() + writes.getTotalCount());
        if (reads.getTotalCount() + writes.getTotalCount() == 0) return summary;
        summary.put("probes_over_5_ms", slowProbes);
        percentiles(summary, "probe", reads);
        percentiles(summary, "write_probe", writes);
        summary.put("probe_unexplained_max_ms", TimingCheck.ms(unexplainedMaxUs));
        summary.put("probes_uncrowded", uncrowdedProbes);
        if (uncrowdedProbes > 0) summary.put("probe_uncrowded_unexplained_max_ms", TimingCheck.ms(uncrowdedMaxUs));
        summary.put("control_max_ms", TimingCheck.ms(controlMaxUs));
        summary.put("control_sync_max_ms", TimingCheck.ms(diskMaxUs));
        summary.put("control_stalled_percent", Math.round(1000.0 * stalledUs / calmUs) / 10.0);
        return summary;
    }

    private static void percentiles(Map<String, Object> summary, String name, Histogram waits) {
        if (waits.getTotalCount() == 0) return;
        summary.put(name + "_p50_ms", TimingCheck.ms(waits.getValueAtPercentile(50)));
        summary.put(name + "_p999_ms", TimingCheck.ms(waits.getValueAtPercentile(99.9)));
        summary.put(name + "_max_ms", TimingCheck.ms(waits.getMaxValue()));
    }
}
