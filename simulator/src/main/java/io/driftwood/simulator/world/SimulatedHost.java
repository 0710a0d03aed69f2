package io.driftwood.simulator.world;

import io.driftwood.platform.Link;
import io.driftwood.wire.VersionRange;
import org.jspecify.annotations.Nullable;

/** A machine at one address. It outlives the processes that run on it, one at a time. */
public final class SimulatedHost {
    final SimulatedNetwork net;
    int requestCostFactor = 1;
    int requestStarvationFactor = 1;
    final Link.Role role;
    private final String name;
    private final String zone;
    private final HostTraffic traffic = new HostTraffic();

    @Nullable
    SimulatedProcess process;

    /** Whether connections to a dead process are refused at once, or meet silence as when the power is off. */
    boolean refuses = true;

    /** Those of the build that is installed on it. */
    VersionRange versions;

    long delayNs;

    private long tunnelFreeNs;
    private double tunnelCostFactor = 1;

    /** 0 if its link has no limit. */
    private long bytesPerSecond;

    private long outFreeNs;
    private long inFreeNs;

    SimulatedHost(SimulatedNetwork net, String name, Link.Role role, String zone) {
        this.zone = zone;
        this.net = net;
        this.name = name;
        this.role = role;
        versions = net.versions;
    }

    /** Empty if the network has no zones. */
    public String zone() {
        return zone;
    }

    public String address() {
        return name + ":7000";
    }

    /** When a packet that reaches the host's tunnel at this time is through it. */
    long passTunnel(long atNs, long takesNs) {
        tunnelFreeNs = Math.max(tunnelFreeNs, atNs) + (long) (takesNs * tunnelCostFactor);
        return tunnelFreeNs;
    }

    /** From now on each packet takes its tunnel so many times as long, as when the machine is short of processor time. */
    public void slowTunnel(double times) {
        tunnelCostFactor = times;
    }

    /** Its tunnel passes nothing between these times, and drops nothing. */
    public void stallTunnel(long nowNs, long ns) {
        tunnelFreeNs = Math.max(tunnelFreeNs, nowNs) + ns;
    }

    /** How long a packet would wait for its tunnel. */
    public long tunnelWaitNs(long nowNs) {
        return Math.max(0, tunnelFreeNs - nowNs);
    }

    /**
     * From now on all its packets wait in one queue for each direction, which drops nothing, however long it grows. Only for a
     * network with costs.
     */
    public void limitLink(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** From now on each of its packets takes so much longer, either way. */
    public void delayPackets(long ns) {
        delayNs = ns;
    }

    boolean hasLimitedLink() {
        return bytesPerSecond != 0;
    }

    /** When a packet that is sent at this time has left. */
    long passOut(long atNs, int bytes) {
        if (bytesPerSecond == 0) return atNs;
        outFreeNs = Math.max(outFreeNs, atNs) + bytes * World.SECOND / bytesPerSecond;
        return outFreeNs;
    }

    /** When a packet that reaches its link at this time has come in. */
    long passIn(long atNs, int bytes) {
        if (bytesPerSecond == 0) return atNs;
        inFreeNs = Math.max(inFreeNs, atNs) + bytes * World.SECOND / bytesPerSecond;
        return inFreeNs;
    }

    /** For the next process that starts on it. */
    public void install(VersionRange build) {
        versions = build;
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

    /** With costs: each request takes this node so many times what the model says. */
    public void makeRequestsCostlier(int times) {
        requestCostFactor = times;
    }

    /** The same, but the further time is taken from it by its machine's host, and is no work. */
    public void starveRequests(int times) {
        requestStarvationFactor = times;
    }
}
