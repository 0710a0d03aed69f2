package io.driftwood.simulator.world;

import io.driftwood.platform.Link;
import org.jspecify.annotations.Nullable;

/** A machine at one address. It outlives the processes that run on it, one at a time. */
public final class SimulatedHost {
    final SimulatedNetwork net;
    final Link.Role role;
    private final String name;
    private final HostTraffic traffic = new HostTraffic();

    @Nullable
    SimulatedProcess process;

    /** Whether connections to a dead process are refused at once, or meet silence as when the power is off. */
    boolean refuses = true;

    private long tunnelFreeNs;

    SimulatedHost(SimulatedNetwork net, String name, Link.Role role) {
        this.net = net;
        this.name = name;
        this.role = role;
    }

    public String address() {
        return name + ":7000";
    }

    /** When a packet that reaches the host's tunnel at this time is through it. */
    long passTunnel(long atNs, long takesNs) {
        tunnelFreeNs = Math.max(tunnelFreeNs, atNs) + takesNs;
        return tunnelFreeNs;
    }

    public HostTraffic traffic() {
        return traffic;
    }

    /** A fresh process, which must be given its actor before the next event. */
    public SimulatedProcess start(SeededRandom random) {
        process = new SimulatedProcess(this, random);
        return process;
    }

    @Override
    public String toString() {
        return name;
    }
}
