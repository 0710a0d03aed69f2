package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayList;
import java.util.List;

/** Checks each call by itself: that it ended in a way that is allowed, and in time. */
public final class OutcomeCheck {
    /** The deadline that torture's programs ask of the client. */
    public static final long DEADLINE_MS = 2_000;

    /** For the program's own threads to be scheduled. */
    private static final long SLACK_US = 500_000;

    /** For a shard that has lost a member to elect a leader, and for programs to find it. */
    private static final long FAILOVER_US = 2_000_000;

    private final List<Call> faults;
    private final HostStalls stalls;
    private final List<Violation> violations = new ArrayList<>();

    private OutcomeCheck(History history) {
        faults = history.of(LoadNames.FAULT);
        stalls = new HostStalls(history);
    }

    public static List<Violation> check(History history) {
        OutcomeCheck check = new OutcomeCheck(history);
        List<Call> blackouts = history.of(LoadNames.WATCH, "unreachable");
        List<Call> spared = history.of(LoadNames.WATCH, "spared");
        List<Call> maintenances = history.of(LoadNames.WATCH, "maintenance");
        for (Call call : history.calls()) {
            if (!LoadNames.callsCluster(call.load())) continue;
            check.outcome(call);
            check.deadline(call);
            for (Call blackout : blackouts) check.unreachable(call, blackout);
            for (Call shard : spared) check.goesOn(call, shard);
            for (Call maintenance : maintenances) check.undisturbed(call, maintenance);
        }
        return check.violations;
    }

    private void outcome(Call call) {
        switch (call.outcome()) {
            case FREED -> add(Promise.NEVER_FREED, "a held reference was reported freed", call);
            case WRONG -> {
                if (call.load().equals(LoadNames.BATCH)) add(Promise.LINEARIZABLE, "a batch was seen in part", call);
                else if (call.op().equals(LoadNames.WRITE_IMMUTABLE))
                    add(Promise.IMMUTABLE, "an immutable object took a write", call);
                else if (call.load().equals(LoadNames.TRANSACTION)
                        || call.load().equals(LoadNames.BOOKING))
                    add(Promise.TRANSACTIONS, "a transaction was seen in part: " + call.note(), call);
                else if (call.load().equals(LoadNames.YARD) || call.load().equals(LoadNames.FOLLOW))
                    add(Promise.COLLECTIONS, "collections disagreed in one transaction", call);
                else add(Promise.NEVER_FREED, "an object did not hold what was put in it", call);
            }
            case ERROR -> add(Promise.OUTCOMES, "a call ended in an error that no promise allows", call);
            case UNKNOWN -> {
                if (call.op().equals("read") || call.op().equals("survey"))
                    add(Promise.REFUSAL, "a read ended in \"unknown\"", call);
            }
            case PENDING, DONE, REFUSED, EXPIRED -> {}
        }
    }

    private void deadline(Call call) {
        long overUs = call.waited() - DEADLINE_MS * 1000 - SLACK_US;
        if (overUs <= 0 || !LoadNames.isOneCall(call.load())) return;
        for (Call fault : faults) {
            boolean stopped = fault.op().contains("pause") && fault.key().equals(call.who());
            if (stopped && call.waitedDuring(fault.start(), fault.latest())) return;
        }
        // The larger and not the sum, since both may have seen the same freeze.
        if (overUs > Math.max(stalls.cpuUs(call.start(), call.start() + call.waited()), stalls.callerStoppedUs(call)))
            add(Promise.REFUSAL, "a call waited " + call.waited() / 1000 + " ms, past its deadline", call);
    }

    private void unreachable(Call call, Call blackout) {
        boolean inside = call.start() > blackout.start() && call.end() < blackout.end();
        if (inside && call.shard() == blackout.shard() && call.outcome() == CallOutcome.DONE)
            add(Promise.REFUSAL, "a shard with no majority running answered", blackout, call);
    }

    private void goesOn(Call call, Call spared) {
        boolean inside = call.start() > spared.start() + FAILOVER_US && call.start() < spared.end();
        if (inside && call.shard() == spared.shard() && failed(call))
            add(Promise.REFUSAL, "a call failed at a shard that had a majority within reach", spared, call);
    }

    private void undisturbed(Call call, Call maintenance) {
        if (call.waitedDuring(maintenance.start(), maintenance.end()) && failed(call))
            add(Promise.MAINTENANCE, "a call failed while nodes were being restarted in turn, or drained", call);
    }

    private static boolean failed(Call call) {
        boolean refused = call.outcome() == CallOutcome.REFUSED && !needsNoFault(call);
        return refused || call.outcome() == CallOutcome.UNKNOWN || call.waited() < call.end() - call.start();
    }

    /** A lost race and a spent ticket. Any other refusal counts, whatever its kind. */
    private static boolean needsNoFault(Call refused) {
        return !refused.note().matches("(?s)\\w+Exception\\b.*")
                || refused.note().startsWith("NoTicketException");
    }

    private void add(Promise promise, String what, Call... witnesses) {
        violations.add(new Violation(promise, what, witnesses));
    }
}
