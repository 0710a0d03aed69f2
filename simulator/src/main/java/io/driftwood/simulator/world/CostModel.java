package io.driftwood.simulator.world;

import static io.driftwood.simulator.world.World.US;

/**
 * How long work takes, for runs that measure time. Without one, work is free and a turn takes a random while.
 * journal/simulated-latency.md says where each figure comes from.
 *
 * @param roundTripNs the network's mean, when idle
 * @param packetNs the processor time that a packet takes of its sender's loop, and again of its receiver's
 * @param tunnelNs the same, of one further thread on each machine, through which all its packets queue
 * @param syncNs the mean time of a write to the disk
 * @param frameNs what a loop spends on each frame that comes, even one that it only passes on
 * @param requestNs what a node spends on each of a program's requests, with all its replication and collection
 * @param replanNs what a planner spends on each replan, besides its packets and frames
 */
public record CostModel(
        long roundTripNs, long packetNs, long tunnelNs, long syncNs, long frameNs, long requestNs, long replanNs) {
    /** A data centre's network, which we have not been able to measure on. */
    public static final CostModel ORDINARY = new CostModel(200 * US, 10 * US, 0, 500 * US, US, 12 * US, 25 * US);

    /** The virtual machines of results/scale.csv, which are joined by a tunnel in user space. */
    public static final CostModel TUNNEL = ORDINARY.withNetwork(2000 * US, 50 * US);

    public CostModel withNetwork(long roundTripNs, long tunnelNs) {
        return new CostModel(roundTripNs, packetNs, tunnelNs, syncNs, frameNs, requestNs, replanNs);
    }

    public CostModel withWork(long requestNs, long replanNs) {
        return new CostModel(roundTripNs, packetNs, tunnelNs, syncNs, frameNs, requestNs, replanNs);
    }

    /** A frame takes between a quarter of a profile's latency and all of it. */
    NetworkProfile network() {
        return NetworkProfile.fair(roundTripNs * 4 / 5);
    }
}
