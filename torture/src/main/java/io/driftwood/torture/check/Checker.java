package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayList;
import java.util.List;

/** Runs every check on one round's record after another, and keeps only totals between them. */
public final class Checker {
    private final TimingCheck timing = new TimingCheck();
    private final long clockErrorUs;

    /** @param clockErrorUs how far apart the clocks of the registers' callers may be; 0 on one machine */
    public Checker(long clockErrorUs) {
        this.clockErrorUs = clockErrorUs;
    }

    public List<Violation> check(History history) {
        List<Violation> violations = new ArrayList<>();
        for (History timeline : RestoreBranches.of(BackupReads.backdate(history)))
            violations.addAll(checkObjects(timeline));
        violations.addAll(OutcomeCheck.check(history));
        for (List<Call> calls : history.byKey(LoadNames.FOLLOW))
            WatchCheck.check(calls).ifPresent(violations::add);
        violations.addAll(LeaseCheck.check(history));
        violations.addAll(GarbageCheck.check(history));
        violations.addAll(TicketCheck.check(history));
        violations.addAll(ScenarioCheck.check(history));
        violations.addAll(OverloadCheck.check(history));
        violations.addAll(timing.check(history));
        for (Call door : history.of(LoadNames.WATCH, "door")) {
            String what = door.key() + (door.result() == 0 ? " was kept out" : " was let in");
            if (door.result() != door.expect()) violations.add(new Violation(Promise.CREDENTIALS, what, door));
        }
        // Torture itself notices a node that died, or a cluster that never recovered, and writes it down.
        for (Call seen : history.of(LoadNames.WATCH, "broken"))
            violations.add(new Violation(Promise.valueOf(seen.key()), seen.note()));
        return violations;
    }

    private List<Violation> checkObjects(History history) {
        List<Violation> violations = new ArrayList<>();
        for (String load :
                List.of(LoadNames.REGISTER, LoadNames.REPLAN, LoadNames.BOOKING, LoadNames.BATCH, LoadNames.MAP)) {
            for (List<Call> calls : history.byKey(load))
                RegisterCheck.check(calls, clockErrorUs).ifPresent(violations::add);
        }
        for (List<Call> calls : history.byKey(LoadNames.COUNTER))
            CounterCheck.check(calls).ifPresent(violations::add);
        CounterCheck.check(history.of(LoadNames.LIST).stream()
                        .filter(call -> !call.op().equals("get"))
                        .toList())
                .ifPresent(violations::add);
        for (List<Call> calls : history.byKey(LoadNames.MAIL))
            ChannelCheck.check(calls).ifPresent(violations::add);
        ParcelCheck.check(history.of(LoadNames.PARCEL)).ifPresent(violations::add);
        violations.addAll(new RepeatCheck(history).check());
        violations.addAll(LedgerCheck.check(history));
        violations.addAll(ShellCheck.check(history));
        return violations;
    }

    public TimingCheck timing() {
        return timing;
    }
}
