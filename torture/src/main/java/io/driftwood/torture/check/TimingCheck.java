package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Measures the promises about time, and adds up the figures over a run. A wait over a limit is a violation unless
 * the control shows that the machine itself was to blame; then it is counted apart, and never as kept.
 */
public final class TimingCheck {
    private static final long FREEZE_LIMIT_US = 1_000_000;
    private static final long LOCKED_FREEZE_LIMIT_US = 1_500_000;
    private static final double BYSTANDER_LIMIT = 2;

    private final PauseCheck probes = new PauseCheck();
    private final Histogram usual = new Histogram(3);
    private final Histogram bystanders = new Histogram(3);
    private long longestWaitUs;
    private long longestLockedWaitUs;
    private long longestMidCommitWaitUs;
    private int strikes;
    private int pauses;
    private int pausesInconclusive;
    private int waitsInconclusive;

    public List<Violation> check(History history) {
        HostStalls stalls = new HostStalls(history);
        List<Violation> violations = new ArrayList<>(probes.check(history, stalls));
        for (Call calm : history.of(LoadNames.WATCH, "calm")) {
            for (Call pause : history.of(LoadNames.WATCH, "one-node-paused")) {
                checkFreeze(history, pause, stalls, violations);
                checkBystanders(history, calm, pause, stalls, violations);
            }
        }
        for (Call strike : history.of(LoadNames.WATCH, "mid-commit"))
            checkMidCommit(history, strike, stalls, violations);
        return violations;
    }

    /** Every call counts here, to whichever shard. One that can meet a lock may have to wait that out after the election. */
    private void checkFreeze(History history, Call pause, HostStalls stalls, List<Violation> violations) {
        for (boolean meetsLocks : List.of(false, true)) {
            List<Call> waits = waits(history, pause, call -> call.load().equals(LoadNames.TRANSACTION) == meetsLocks);
            if (meetsLocks) longestLockedWaitUs = Math.max(longestLockedWaitUs, longestUs(waits));
            else longestWaitUs = Math.max(longestWaitUs, longestUs(waits));
            Call worst = worstUnexcused(waits, meetsLocks ? LOCKED_FREEZE_LIMIT_US : FREEZE_LIMIT_US, stalls);
            if (worst != null)
                violations.add(new Violation(
                        Promise.NO_FREEZE,
                        "with one node paused, a call waited " + worst.waited() / 1000 + " ms",
                        pause,
                        worst));
        }
    }

    /** Every call counts, unless its own program was struck while it waited. */
    private void checkMidCommit(History history, Call strike, HostStalls stalls, List<Violation> violations) {
        List<Call> faults = history.of(LoadNames.FAULT);
        List<Call> waits = waits(
                history,
                strike,
                call -> faults.stream()
                        .noneMatch(fault ->
                                fault.key().equals(call.who()) && call.waitedDuring(fault.start(), fault.end())));
        if (waits.isEmpty()) return;
        strikes++;
        longestMidCommitWaitUs = Math.max(longestMidCommitWaitUs, longestUs(waits));
        Call worst = worstUnexcused(waits, FREEZE_LIMIT_US, stalls);
        if (worst != null)
            violations.add(new Violation(
                    Promise.MID_COMMIT,
                    "another program's call waited " + worst.waited() / 1000 + " ms",
                    strike,
                    worst));
    }

    /** A refusal or an "unknown" is a wait too. */
    private static List<Call> waits(History history, Call during, Predicate<Call> counts) {
        return history.calls().stream()
                .filter(call -> call.waitedDuring(during.start(), during.end()))
                .filter(call -> LoadNames.isOneCall(call.load()) && call.outcome() != CallOutcome.PENDING)
                .filter(counts)
                .toList();
    }

    private static long longestUs(List<Call> calls) {
        return calls.stream().mapToLong(Call::waited).max().orElse(0);
    }

    /** Each call is excused only by the stalls during its own wait. Those that are excused are counted. */
    private @Nullable Call worstUnexcused(List<Call> calls, long limitUs, HostStalls stalls) {
        Call worst = null;
        for (Call call : calls) {
            if (call.waited() <= limitUs) continue;
            if (call.waited() <= limitUs + stalls.eitherUs(call.start(), call.end())) waitsInconclusive++;
            else if (worst == null || call.waited() > worst.waited()) worst = call;
        }
        return worst;
    }

    /** The pause's note lists the shards that the node led. */
    private void checkBystanders(
            History history, Call calm, Call pause, HostStalls stalls, List<Violation> violations) {
        List<String> led = List.of(pause.note().split(" ", -1));
        Histogram before = new Histogram(3);
        Histogram during = new Histogram(3);
        for (Call call : history.calls()) {
            boolean contended =
                    call.load().equals(LoadNames.REGISTER) || call.load().equals(LoadNames.COUNTER);
            if (!contended || call.shard() == 0 || led.contains(Integer.toString(call.shard()))) continue;
            if (call.start() >= calm.start() && call.start() < calm.end()) before.recordValue(call.waited());
            if (call.start() >= pause.start() && call.start() < pause.end()) during.recordValue(call.waited());
        }
        if (before.getTotalCount() == 0 || during.getTotalCount() == 0) return;
        pauses++;
        usual.add(before);
        bystanders.add(during);
        long usualUs = before.getValueAtPercentile(99);
        long duringUs = during.getValueAtPercentile(99);
        if (duringUs <= BYSTANDER_LIMIT * usualUs) return;
        if (duringUs <= BYSTANDER_LIMIT * usualUs + stalls.eitherUs(pause.start(), pause.end())) pausesInconclusive++;
        else
            violations.add(new Violation(
                    Promise.NO_FREEZE,
                    "calls to shards that the paused node did not lead went from a p99 of %.1f ms to %.1f ms"
                            .formatted(ms(usualUs), ms(duringUs)),
                    calm,
                    pause));
    }

    /** Of promise 5, if it was measured, and inconclusive at best if a measured pause or wait was. */
    public Verdict verdict() {
        return probes.verdict()
                .orElse(Verdict.KEPT)
                .worse(pausesInconclusive + waitsInconclusive > 0 ? Verdict.INCONCLUSIVE : Verdict.KEPT);
    }

    /** A figure that this run could not measure is left out. */
    public Map<String, Object> report() {
        Map<String, Object> summary = new LinkedHashMap<>();
        if (pauses > 0) {
            summary.put("longest_wait_one_node_paused_ms", ms(longestWaitUs));
            summary.put("longest_transaction_wait_one_node_paused_ms", ms(longestLockedWaitUs));
            double ratio = (double) bystanders.getValueAtPercentile(99) / usual.getValueAtPercentile(99);
            summary.put("bystander_p99_ratio", Math.round(ratio * 100) / 100.0);
            summary.put("bystander_usual_p99_ms", ms(usual.getValueAtPercentile(99)));
            summary.put("pauses_measured", pauses);
            summary.put("pauses_inconclusive", pausesInconclusive);
        }
        if (strikes > 0) {
            summary.put("strikes_in_mid_commit", strikes);
            summary.put("longest_wait_mid_commit_ms", ms(longestMidCommitWaitUs));
        }
        if (waitsInconclusive > 0) summary.put("waits_inconclusive", waitsInconclusive);
        summary.putAll(probes.report());
        return summary;
    }

    static double ms(long us) {
        return us / 1000.0;
    }
}
