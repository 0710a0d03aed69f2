package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;

import java.util.function.Consumer;

/** When one program makes its calls. It does not wait long for one that is stuck, so an outage never stops the load. */
final class CallPacer {
    private static final long PATIENCE_NS = 120 * MS;
    private static final int MAX_CALLS = 48;

    private final SimulatedProgram program;
    private final WorkloadMix mix;
    private final Consumer<SimulatedProgram> play;
    private int burstLeft;
    private boolean stopped;
    private long lastCallNs;

    CallPacer(SimulatedProgram program, WorkloadMix mix, Consumer<SimulatedProgram> play) {
        this.program = program;
        this.mix = mix;
        this.play = play;
        program.onOutcome(this::goOnWithBurst);
        rest();
    }

    void burst() {
        burstLeft = mix.burst();
        goOnWithBurst();
    }

    private void goOnWithBurst() {
        if (burstLeft == 0) return;
        burstLeft--;
        program.process().schedule(program.random.below(MS), this::call);
    }

    private void rest() {
        program.process().schedule(program.random.below(mix.thinkNs()), () -> {
            boolean impatient = program.process().nanoTime() - lastCallNs > PATIENCE_NS;
            for (int lane = 0; lane < mix.lanes(); lane++) {
                if (program.calls() < mix.lanes() || impatient) call();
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
