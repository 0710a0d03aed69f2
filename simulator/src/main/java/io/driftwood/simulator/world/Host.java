package io.driftwood.simulator.world;

import io.driftwood.platform.Link;
import org.jspecify.annotations.Nullable;

/** A machine at one address. It outlives the processes that run on it, one at a time. */
public final class Host {
    final Net net;
    final Link.Role role;
    private final String name;
    private final Traffic traffic = new Traffic();

    @Nullable
    SimulatedProcess process;

    /** Whether connections to a dead process are refused at once, or meet silence as when the power is off. */
    boolean refuses = true;

    Host(Net net, String name, Link.Role role) {
        this.net = net;
        this.name = name;
        this.role = role;
    }

    public String address() {
        return name + ":7000";
    }

    public Traffic traffic() {
        return traffic;
    }

    /** A fresh process, which must be given its actor before the next event. */
    public SimulatedProcess start(Dice dice) {
        process = new SimulatedProcess(this, dice);
        return process;
    }

    @Override
    public String toString() {
        return name;
    }
}
