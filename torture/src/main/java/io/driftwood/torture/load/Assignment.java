package io.driftwood.torture.load;

/**
 * What a program is to do for one round. It is sent as a line of JSON.
 *
 * @param run names this run, among those on other machines
 * @param root the name from which the round's objects hang
 * @param sharedRoot the same for registers that other machines use too, or empty
 * @param probeOnly whether it sends the millisecond probe instead of the loads
 * @param intensity scales every rate
 */
public record Assignment(
        ClusterAccess access,
        long leaseMs,
        String run,
        String root,
        String recordDirectory,
        String sharedRoot,
        String sharedDirectory,
        long clockOffsetUs,
        boolean probeOnly,
        double intensity) {}
