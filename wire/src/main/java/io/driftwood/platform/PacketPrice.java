package io.driftwood.platform;

/** What a process has lately found of its links as a whole. It decides only how frames are sent, so no rule of safety rests on it. */
public enum PacketPrice {
    /** Its frames share packets as they are, or are too few to matter. */
    CHEAP,

    /** N8: the network is not congested, but nearly every frame would be a packet, and those would take most of the loop's time. */
    DEAR,

    /** N2, N3: nearly every frame would be a packet, and the network bears so few that it has a budget of them. */
    SCARCE;

    private static final long SCARCE_TURN_SPACING_NS = 500_000;

    /**
     * How far apart the loop's turns had better be. Where packets are scarce, frames wait milliseconds for their links' turns anyway.
     * To wake for each packet then gains nothing, and takes the cores that the network needs (journal/hundred-machines.md).
     */
    public long turnSpacingNs() {
        return this == SCARCE ? SCARCE_TURN_SPACING_NS : 0;
    }
}
