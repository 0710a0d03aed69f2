package io.driftwood.simulator.world;

import static io.driftwood.simulator.world.World.US;

/**
 * How long work takes, for runs that measure time. Without one, work is free and a turn takes a random while.
 * journal/simulated-latency.md says where each figure comes from.
 *
 * @param packetNs the processor time that a packet takes of its sender's loop, and again of its receiver's
 * @param syncNs the mean time of a write to the disk
 * @param frameNs what a loop spends on each frame that comes, even one that it only passes on
 * @param requestNs what a node spends on each of a program's requests, with all its replication and collection
 * @param replanNs what a planner spends on each replan, besides its packets and frames
 */
public record CostModel(
        Delays delays, Overheads overheads, long packetNs, long syncNs, long frameNs, long requestNs, long replanNs) {
    /** A data centre's network, which we have not been able to measure on. It has no overheads, until they are added. */
    public static final CostModel ORDINARY =
            new CostModel(new Delays(200 * US, 0, 0), Overheads.NONE, 10 * US, 500 * US, US, 12 * US, 25 * US);

    /** The virtual machines of results/scale.csv, which are joined by a tunnel in user space. */
    public static final CostModel TUNNEL = ORDINARY.with(new Delays(2000 * US, 0, 50 * US));

    /**
     * @param roundTripNs the network's mean, when idle
     * @param zoneRoundTripNs the same between hosts in different zones, of which there are three; or 0 if there is only one
     * @param tunnelNs the time that a packet takes of one further thread on each machine, through which all its packets queue
     */
    public record Delays(long roundTripNs, long zoneRoundTripNs, long tunnelNs) {}

    /**
     * The processor time that a loop loses when it has little to do at once.
     *
     * @param turnNs for each turn, even one that finds nothing to do
     * @param wakeNs for going to sleep and being woken
     * @param diskWriteNs for handing a write to the disk, and taking its completion
     * @param tlsNs what TLS adds to a packet, at each end
     */
    public record Overheads(long turnNs, long wakeNs, long diskWriteNs, long tlsNs) {
        public static final Overheads NONE = new Overheads(0, 0, 0, 0);
        public static final Overheads MEASURED = new Overheads(10 * US, 20 * US, 16 * US, 5 * US);

        public Overheads withoutTls() {
            return new Overheads(turnNs, wakeNs, diskWriteNs, 0);
        }
    }

    public CostModel with(Delays other) {
        return new CostModel(other, overheads, packetNs, syncNs, frameNs, requestNs, replanNs);
    }

    public CostModel with(Overheads other) {
        return new CostModel(delays, other, packetNs, syncNs, frameNs, requestNs, replanNs);
    }

    public CostModel withWork(long requestNs, long replanNs) {
        return new CostModel(delays, overheads, packetNs, syncNs, frameNs, requestNs, replanNs);
    }

    /** All that a packet takes of the loop at either end. */
    long wholePacketNs() {
        return packetNs + overheads.tlsNs;
    }

    /** A frame takes between a quarter of a profile's latency and all of it. */
    NetworkProfile network() {
        return NetworkProfile.fair(delays.roundTripNs * 4 / 5);
    }
}
