package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;

import java.util.function.Consumer;

/** When one program makes its calls. It does not wait long for one that is stuck, so an outage never stops the load. */
final class Pace {
    private static final long PATIENCE_NS = 120 * MS;
    private static final int MAX_CALLS = 48;

    private final Program program;
    private final Habits habits;
    private final Consumer<Program> play;
    private int burstLeft;
    private boolean stopped;
    private long lastCallNs;

    Pace(Program program, Habits habits, Consumer<Program> play) {
        this.program = program;
        this.habits = habits;
        this.play = play;
        program.onOutcome(this::goOnWithBurst);
        rest();
    }

    void burst() {
        burstLeft = habits.burst();
        goOnWithBurst();
    }

    private void goOnWithBurst() {
        if (burstLeft == 0) return;
        burstLeft--;
        program.process().schedule(program.dice.below(MS), this::call);
    }

    private void rest() {
        program.process().schedule(program.dice.below(habits.thinkNs()), () -> {
            boolean impatient = program.process().nanoTime() - lastCallNs > PATIENCE_NS;
            for (int lane = 0; lane < habits.lanes(); lane++) {
                if (program.calls() < habits.lanes() || impatient) call();
            }
            if (!stopped) rest();
        });
    }

    private void call() {
        if (stopped || program.hasEnded() || program.calls() >= MAX_CALLS) return;
        lastCallNs = program.process().nanoTime();
        play.accept(program);
    }

    void stop() {
        stopped = true;
    }
}
