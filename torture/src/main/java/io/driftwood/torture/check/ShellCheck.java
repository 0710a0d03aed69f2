package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks that the shell game conserves its peas. A call's value is the pea that it put down, and its result the pea that
 * it picked up. That no pea was freed is checked by the players, who read each one that they pick up.
 */
public final class ShellCheck {
    private ShellCheck() {}

    public static List<Violation> check(History history) {
        Map<Long, List<Call>> puts = new TreeMap<>();
        Map<Long, List<Call>> picks = new TreeMap<>();
        int blindPicks = 0;
        for (Call call : history.of(LoadNames.SHELL)) {
            if (call.outcome() == CallOutcome.REFUSED) continue;
            if (call.value() != 0)
                puts.computeIfAbsent(call.value(), _ -> new ArrayList<>()).add(call);
            if (call.isDone() && call.result() != 0)
                picks.computeIfAbsent(call.result(), _ -> new ArrayList<>()).add(call);
            if (!call.isDone() && !call.op().equals("put")) blindPicks++;
        }
        List<Violation> violations = new ArrayList<>();
        RepeatCheck repeats = new RepeatCheck(history);
        picks.forEach((pea, pickUps) ->
                checkNotCopied(pea, puts.getOrDefault(pea, List.of()), withoutRepeats(pickUps, repeats), violations));
        List<Call> lost = new ArrayList<>();
        puts.forEach((pea, putDowns) -> {
            long confirmed = putDowns.stream().filter(Call::isDone).count();
            if (confirmed > picks.getOrDefault(pea, List.of()).size()) lost.add(putDowns.getLast());
        });
        // The audit picks up whatever is left, so only a pick whose result nobody saw can account for a missing pea.
        if (lost.size() > blindPicks && !history.of(LoadNames.WATCH, "audit").isEmpty())
            violations.add(new Violation(
                    Promise.DURABLE,
                    "%d peas were put down and never found; %d picks had no known result"
                            .formatted(lost.size(), blindPicks),
                    lost.stream().limit(6).toArray(Call[]::new)));
        return violations;
    }

    /** A repeat may have been picked before, by a player that died before its acknowledgement had left. Each such pick excuses one. */
    private static List<Call> withoutRepeats(List<Call> picks, RepeatCheck repeats) {
        List<Call> counted = new ArrayList<>();
        int excuses = 0;
        for (Call pick :
                picks.stream().sorted(Comparator.comparingLong(Call::end)).toList()) {
            if (ChannelCheck.isRepeat(pick) && excuses > 0) excuses--;
            else counted.add(pick);
            if (repeats.mayHaveLostItsAcknowledgement(pick)) excuses++;
        }
        return counted;
    }

    /** The nth pick of a pea can't end before its nth put began. */
    private static void checkNotCopied(long pea, List<Call> puts, List<Call> picks, List<Violation> violations) {
        for (int n = 0; n < picks.size(); n++) {
            if (n < puts.size() && puts.get(n).start() <= picks.get(n).end()) continue;
            violations.add(new Violation(
                    Promise.OUTCOMES,
                    "pea " + pea + " was picked up more often than it was put down",
                    picks.get(Math.max(0, n - 1)),
                    picks.get(n)));
            return;
        }
    }
}
