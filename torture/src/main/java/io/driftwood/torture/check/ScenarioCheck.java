package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayList;
import java.util.List;

/** Checks what was seen after a hostile client, around a dead program, and in the status while a link was cut. */
final class ScenarioCheck {
    /** The default lease's 30 s, less twice the time between renewals. */
    private static final long SAFE_US = 29 * Clock.SECOND_US;

    /** How long another fault may go on keeping a shard from serving after it has ended. */
    private static final long AFTERMATH_US = 10 * Clock.SECOND_US;

    private ScenarioCheck() {}

    static List<Violation> check(History history) {
        List<Violation> violations = new ArrayList<>();
        for (Call served : history.of(LoadNames.WATCH, "served")) {
            String what = "after %s, shard %d did not serve an honest program".formatted(served.key(), served.shard());
            if (served.result() == 0 && !hadOtherFault(history, served))
                violations.add(new Violation(Promise.HOSTILE_CLIENTS, what, served));
        }
        for (Call resident : history.of(LoadNames.WATCH, "resident")) {
            String what = "%s took %d MiB, more than the manual says".formatted(resident.key(), resident.result());
            if (resident.result() > resident.expect())
                violations.add(new Violation(Promise.HOSTILE_CLIENTS, what, resident));
        }
        for (Call scenario : history.of(LoadNames.WATCH, "tight-heap")) {
            history.calls().stream()
                    .filter(call -> call.note().startsWith("HeapFullException"))
                    .filter(call -> call.waitedDuring(scenario.start(), scenario.end()))
                    .findFirst()
                    .ifPresent(call -> violations.add(new Violation(
                            Promise.OUTAGE, "the heap filled while it waited for a dead program", scenario, call)));
        }
        HostStalls stalls = new HostStalls(history);
        for (Call death : history.of(LoadNames.WATCH, "outlived")) {
            String what = "a program with the default lease expired after " + death.waited() / 1000 + " ms of silence";
            if (death.waited() + stalls.cpuUs(death.start() - Clock.SECOND_US, death.start()) < SAFE_US)
                violations.add(new Violation(Promise.LEASES, what, death));
        }
        history.of(LoadNames.WATCH, "advice").stream()
                .filter(advice -> wasServing(history, advice))
                .findFirst()
                .ifPresent(advice -> violations.add(new Violation(
                        Promise.STATUS, "the status advised a recovery of a group that was serving", advice)));
        return violations;
    }

    private static boolean hadOtherFault(History history, Call served) {
        return history.of(LoadNames.FAULT).stream()
                .filter(fault -> !fault.op().equals(served.key()))
                .anyMatch(fault -> fault.waitedDuring(served.start() - AFTERMATH_US, served.end()));
    }

    /** In the second before, and in the second after. The directory serves when a coordinator lists a program. */
    private static boolean wasServing(History history, Call advice) {
        return answeredWithin(history, advice.shard(), advice.start() - Clock.SECOND_US, advice.start())
                && answeredWithin(history, advice.shard(), advice.end(), advice.end() + Clock.SECOND_US);
    }

    private static boolean answeredWithin(History history, int group, long from, long to) {
        return history.calls().stream()
                .filter(call -> call.isDone() && call.start() >= from && call.end() <= to)
                .anyMatch(call -> group == 0
                        ? call.is(LoadNames.LEASE, "contact")
                        : LoadNames.callsCluster(call.load()) && call.shard() == group);
    }
}
