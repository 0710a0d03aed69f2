package io.driftwood.torture.fault;

import io.driftwood.torture.load.StatusPoller;
import io.driftwood.torture.machine.ProgramProcess;
import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Programs are paused, and then killed, while their records show a commit under way. In about half of those instants a
 * program has locks and no decision.
 */
public record MidCommitScenario(Recorder recorder, Path records) {
    private static final int PAUSES = 10;
    private static final int KILLS = 3;
    private static final int STRIKE_MS = 1_800;
    private static final int REST_MS = 300;
    private static final int AIM_MS = 15_000;

    public void perform(List<ProgramProcess> programs) {
        for (int strike = 0; strike < PAUSES + KILLS; strike++) {
            boolean kills = strike >= PAUSES;
            ProgramProcess victim = programs.get(strike % programs.size());
            Recorder.Entry fault =
                    recorder.begin(LoadNames.FAULT, kills ? "kill-mid-commit" : "pause-mid-commit", victim.name());
            if (pauseInCommit(victim)) {
                Recorder.Entry watch = recorder.begin(LoadNames.WATCH, "mid-commit", victim.name());
                if (kills) victim.replace();
                Clock.sleepMs(STRIKE_MS);
                watch.done(0);
                if (!kills) victim.resume();
            } else {
                recorder.begin(LoadNames.WATCH, "skipped", "a strike in mid-commit")
                        .note(victim.name() + " was never found committing")
                        .done(0);
            }
            fault.done(0);
            Clock.sleepMs(REST_MS);
        }
    }

    /** False, with the program running, if it was never caught at it. */
    private boolean pauseInCommit(ProgramProcess victim) {
        for (BooleanSupplier aiming = StatusPoller.within(AIM_MS); aiming.getAsBoolean(); Clock.sleepMs(10)) {
            victim.pause();
            if (isCommitting(victim)) return true;
            victim.resume();
        }
        return false;
    }

    /** On several objects, and so most likely in two rounds. */
    private boolean isCommitting(ProgramProcess victim) {
        return History.readTail(records.resolve(victim.name() + ".jsonl")).of(LoadNames.LEDGER).stream()
                .anyMatch(call ->
                        call.outcome() == CallOutcome.PENDING && call.key().contains(","));
    }
}
