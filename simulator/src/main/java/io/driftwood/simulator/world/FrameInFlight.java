package io.driftwood.simulator.world;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import java.util.HexFormat;

/** A frame on its way. Do not change the bytes. */
public record FrameInFlight(SimulatedHost from, SimulatedHost to, byte[] bytes) {

    private static final int HEADER_BYTES = 3;

    public MessageType type() {
        return MessageType.of(bytes[0]);
    }

    public int group() {
        return Bytes.u16(bytes, 1);
    }

    public Reader body() {
        return new Reader().wrap(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
    }

    @Override
    public String toString() {
        String body = HexFormat.of().formatHex(bytes, HEADER_BYTES, Math.min(bytes.length, 64));
        return from + " -> " + to + " " + type() + " group " + group() + ", " + bytes.length + " bytes: " + body;
    }
}
