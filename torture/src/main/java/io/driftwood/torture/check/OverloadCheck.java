package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayList;
import java.util.List;

/** Checks promise 20 on the flood's own calls. Their answers, and everybody's leases, are left to the other checks. */
public final class OverloadCheck {
    /** What the keys of the flood's counters begin with. */
    public static final String FLOOD_KEY = "flood-";

    private static final double DONE_PART = 0.8;
    private static final long AT_ONCE_US = 50_000;
    private static final double RECOVERED_TIMES = 2;

    /** Half of an election timeout: a machine that stalls for so long can cause an election by itself. */
    private static final long ELECTION_STALL_US = 150_000;

    private final List<Call> adds;
    private final HostStalls stalls;
    private final List<Violation> violations = new ArrayList<>();

    private OverloadCheck(History history) {
        adds = history.of(LoadNames.COUNTER, "add").stream()
                .filter(add -> add.key().startsWith(FLOOD_KEY))
                .toList();
        stalls = new HostStalls(history);
    }

    static List<Violation> check(History history) {
        OverloadCheck check = new OverloadCheck(history);
        history.of(LoadNames.WATCH, "overload").forEach(check::surge);
        for (Call before : history.of(LoadNames.WATCH, "before-overload"))
            for (Call after : history.of(LoadNames.WATCH, "after-overload")) check.recovery(before, after);
        return check.violations;
    }

    /** The figures of each overload, in words. */
    public static List<String> describe(History history) {
        OverloadCheck check = new OverloadCheck(history);
        return history.of(LoadNames.WATCH, "overload").stream()
                .map(check::describe)
                .toList();
    }

    private String describe(Call surge) {
        List<Call> failed = failedIn(surge);
        return "limit %d/s, done %d/s, %d refused with a p99 of %d ms, %d elections, cycles at most %d ms apart"
                .formatted(
                        surge.expect(),
                        donePerS(surge),
                        failed.size(),
                        p99Us(failed) / 1000,
                        surge.value(),
                        surge.result() / 1000);
    }

    private long donePerS(Call spell) {
        return begunIn(spell).stream().filter(Call::isDone).count() * Clock.SECOND_US / spell.waited();
    }

    private List<Call> failedIn(Call spell) {
        return begunIn(spell).stream().filter(add -> !add.isDone()).toList();
    }

    private void surge(Call surge) {
        long donePerS = donePerS(surge);
        if (donePerS < DONE_PART * surge.expect())
            add(
                    "in an overload %d calls a second were done, of a limit of %d".formatted(donePerS, surge.expect()),
                    surge);
        long stallUs = stalls.eitherUs(surge.start(), surge.end());
        long refusalUs = p99Us(failedIn(surge));
        if (refusalUs > AT_ONCE_US + stallUs)
            add("in an overload the refusals had a p99 of " + refusalUs / 1000 + " ms", surge);
        if (surge.value() > 0 && stallUs < ELECTION_STALL_US) add("an overload caused an election", surge);
        if (surge.result() > GarbageCheck.MAX_GAP_US)
            add("no cycle was completed for " + surge.result() / 1000 + " ms of an overload", surge);
    }

    private void recovery(Call before, Call after) {
        failedIn(after).stream()
                .findFirst()
                .ifPresent(add -> add("a call failed over 5 s after an overload", after, add));
        long usualUs = p99Us(begunIn(before));
        long laterUs = p99Us(begunIn(after));
        if (laterUs > RECOVERED_TIMES * usualUs + stalls.eitherUs(after.start(), after.end()))
            add(
                    "5 s after an overload the p99 was %d ms, against %d before"
                            .formatted(laterUs / 1000, usualUs / 1000),
                    after);
    }

    private List<Call> begunIn(Call spell) {
        return adds.stream()
                .filter(add -> add.start() >= spell.start() && add.start() < spell.end())
                .toList();
    }

    private static long p99Us(List<Call> calls) {
        return calls.stream()
                .mapToLong(Call::waited)
                .sorted()
                .skip(calls.size() * 99L / 100)
                .findFirst()
                .orElse(0);
    }

    private void add(String what, Call... witnesses) {
        violations.add(new Violation(Promise.OVERLOAD, what, witnesses));
    }
}
