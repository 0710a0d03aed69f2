package io.driftwood.simulator.world;

/**
 * What the network does to every frame.
 *
 * @param latencyNs the most that an ordinary frame takes; the least is a quarter of that
 * @param latePerMille frames that arrive out of order, up to seconds late
 * @param jitterNs for each type of message, the most that it takes besides, overtaken by the others
 */
public record NetworkProfile(
        long latencyNs, int lossPerMille, int duplicatePerMille, int latePerMille, long[] jitterNs) {
    public static NetworkProfile fair(long latencyNs) {
        return new NetworkProfile(latencyNs, 0, 0, 0, new long[256]);
    }
}
