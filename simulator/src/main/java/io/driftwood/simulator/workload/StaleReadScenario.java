package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.SECOND;

import io.driftwood.client.Ref;
import io.driftwood.simulator.check.RegisterHistory.Kind;
import io.driftwood.simulator.world.SimulatedHost;
import java.util.ArrayList;
import java.util.List;

/**
 * A reader and a writer with a register of their own, which call only when they are told to. A stale read needs a
 * program that has noticed nothing of a failover, and the busy ones notice at once. Each step runs the world a little.
 */
public final class StaleReadScenario {
    private final Workload workload;
    private final RegisterWorkload registers;
    private final List<SimulatedProgram> pair = new ArrayList<>();

    StaleReadScenario(Workload workload, RegisterWorkload registers) {
        this.workload = workload;
        this.registers = registers;
        for (int i = 0; i < 2; i++) workload.launch(Workload.LONG_LEASE_MS, 2000, pair::add);
    }

    /** Returns the register's shard, or 0 if there was no room for it. */
    public int prepare() {
        if (!workload.world.runUntil(() -> pair.size() == 2, 5 * SECOND)) return 0;
        for (int i = 0; i < 4; i++) {
            step(pair.getLast(), Kind.GET);
            read();
        }
        Ref register = registers.spare(pair.getFirst());
        return register == null || registers.spare(pair.getLast()) == null ? 0 : register.homeShard();
    }

    public SimulatedHost reader() {
        return pair.getFirst().host();
    }

    public void read() {
        step(pair.getFirst(), Kind.GET);
    }

    public void write() {
        step(pair.getLast(), Kind.SET);
    }

    private void step(SimulatedProgram program, Kind kind) {
        workload.runUntilIdle(program, () -> registers.playSpare(program, kind));
    }

    public void close() {
        pair.forEach(SimulatedProgram::close);
    }
}
