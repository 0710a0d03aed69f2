package io.driftwood.transport;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.MalformedException;
import java.util.Arrays;

/** Cuts a stream into frames. Whole frames are passed on where they lie; only one that spans two reads is copied. */
final class FrameDecoder {
    private static final byte[] NONE = {};

    private final FrameHandler receiver;
    private byte[] partial = NONE;
    private int filled;
    private boolean used;

    interface FrameHandler {
        int maxFrameBytes();

        void frame(byte[] bytes, int offset, int length);
    }

    FrameDecoder(FrameHandler receiver) {
        this.receiver = receiver;
    }

    void take(byte[] bytes, int end) {
        int at = 0;
        while (at < end) {
            int length = filled == 0 && end - at >= 4 ? length(bytes, at) : Integer.MAX_VALUE;
            if (length <= end - at - 4) {
                receiver.frame(bytes, at + 4, length);
                at += 4 + length;
            } else {
                at += gather(bytes, at, end - at);
            }
        }
    }

    private int gather(byte[] bytes, int at, int available) {
        int wanted = filled < 4 ? 4 : 4 + length(partial, 0);
        int count = Math.min(available, wanted - filled);
        // It grows with what has arrived, so a length that lies cannot make us allocate.
        if (filled + count > partial.length)
            partial = Arrays.copyOf(partial, Math.max(filled + count, Math.min(2 * partial.length, wanted)));
        System.arraycopy(bytes, at, partial, filled, count);
        filled += count;
        used = true;
        if (filled >= 4 && filled == 4 + length(partial, 0)) {
            int length = filled - 4;
            filled = 0;
            receiver.frame(partial, 4, length);
        }
        return count;
    }

    private int length(byte[] bytes, int at) {
        int length = Bytes.i32(bytes, at);
        if (length < 0 || length > receiver.maxFrameBytes())
            throw new MalformedException("a frame of " + Integer.toUnsignedString(length) + " bytes is too long");
        return length;
    }

    boolean isMidFrame() {
        return filled >= 4;
    }

    /** Gives up the buffer if it has not been needed since the last call. */
    void trim() {
        if (!used && filled == 0) partial = NONE;
        used = false;
    }
}
