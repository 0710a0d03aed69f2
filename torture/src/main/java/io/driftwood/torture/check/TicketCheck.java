package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayList;
import java.util.List;

/**
 * A ticket lasts its stated life, whatever the faults. It may last longer through them, but not through a whole life
 * with none. An {@code issue} has the life in milliseconds.
 */
public final class TicketCheck {
    /** For a leader to notice the time, and to put it in its log. */
    public static final long SLACK_MS = 250;

    private TicketCheck() {}

    static List<Violation> check(History history) {
        List<Violation> violations = new ArrayList<>();
        List<Call> steadySpells = history.of(LoadNames.WATCH, "steady");
        for (List<Call> calls : history.byKey(LoadNames.TICKET)) {
            Call issue = calls.getFirst();
            long lifeUs = issue.value() * 1000;
            for (Call redeem : calls) {
                if (!redeem.op().equals("redeem")) continue;
                if (redeem.note().startsWith("NoTicketException") && redeem.end() < issue.start() + lifeUs)
                    violations.add(new Violation(Promise.NEVER_FREED, "a ticket lapsed early", issue, redeem));
                for (Call steady : steadySpells) {
                    long agedUs = Math.min(steady.end(), redeem.start()) - Math.max(steady.start(), issue.end());
                    if (redeem.isDone() && agedUs > lifeUs + SLACK_MS * 1000)
                        violations.add(new Violation(Promise.PROMPT, "a ticket outlasted its life", issue, redeem));
                }
            }
        }
        return violations;
    }
}
