package io.driftwood.simulator.world;

import io.driftwood.wire.Message;

/** What one host has sent and received. A packet is all that one turn sends on one link. */
public final class HostTraffic {
    final long[] frames = new long[Message.values().length];
    long packets;
    long bytes;
    int connections;

    public long frames(Message type) {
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
