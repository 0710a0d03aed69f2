package io.driftwood.simulator.world;

import io.driftwood.wire.MessageType;

/** What one host has sent and received. A packet is all that one turn sends on one link. */
public final class HostTraffic {
    final long[] frames = new long[MessageType.values().length];
    long packets;
    long bytes;
    int connections;

    public long frames(MessageType type) {
        return frames[type.ordinal()];
    }

    public long packets() {
        return packets;
    }

    public long bytes() {
        return bytes;
    }

    /** Connections made, in either direction. */
    public int connections() {
        return connections;
    }
}
