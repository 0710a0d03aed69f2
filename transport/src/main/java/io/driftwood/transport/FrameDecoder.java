package io.driftwood.transport;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.MalformedException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into frames. Whole frames are passed on where they lie; only one that spans two reads is copied.
 *
 * <p>M1: a frame for which there is no room is read and dropped, and its sender sends it again. To stop reading instead
 * would hold up the lease's renewals behind it.
 */
final class FrameDecoder {
    private static final byte[] NONE = {};

    private final FrameHandler handler;
    /** Null until the hello, which is small. */
    private @Nullable BufferCharge charge;

    private byte[] partial = NONE;
    private int filled;
    private int skippingBytes;
    private long receivedBytes;
    private boolean used;

    interface FrameHandler {
        int maxFrameBytes();

        void frame(byte[] bytes, int offset, int length);

        void droppedFrame();
    }

    FrameDecoder(FrameHandler handler) {
        this.handler = handler;
    }

    void chargeTo(BufferCharge next) {
        charge = next;
    }

    void take(byte[] bytes, int end) {
        receivedBytes += end;
        int at = 0;
        while (at < end) {
            if (skippingBytes > 0) {
                int count = Math.min(skippingBytes, end - at);
                skippingBytes -= count;
                at += count;
                continue;
            }
            int length = filled == 0 && end - at >= 4 ? length(bytes, at) : Integer.MAX_VALUE;
            if (length <= end - at - 4) {
                handler.frame(bytes, at + 4, length);
                at += 4 + length;
            } else {
                at += gather(bytes, at, end - at);
            }
        }
    }

    private int gather(byte[] bytes, int at, int available) {
        int wanted = filled < 4 ? 4 : 4 + length(partial, 0);
        int count = Math.min(available, wanted - filled);
        if (filled + count > partial.length) {
            // A length alone reserves nothing. But then all of it at once: if frames grew side by side, none would
            // finish.
            int capacity =
                    filled + count <= BufferCharge.FREE_BYTES ? Math.min(wanted, BufferCharge.FREE_BYTES) : wanted;
            if (charge != null && !charge.admits(capacity, partial.length)) {
                dropFrame();
                return 0;
            }
            setBuffer(Arrays.copyOf(partial, capacity));
        }
        System.arraycopy(bytes, at, partial, filled, count);
        filled += count;
        used = true;
        if (filled >= 4 && filled == 4 + length(partial, 0)) {
            int length = filled - 4;
            byte[] frame = partial;
            filled = 0;
            if (charge != null && charge.isScarce()) setBuffer(NONE);
            handler.frame(frame, 4, length);
        }
        return count;
    }

    private void dropFrame() {
        skippingBytes = 4 + Bytes.i32(partial, 0) - filled;
        filled = 0;
        setBuffer(NONE);
        handler.droppedFrame();
    }

    private void setBuffer(byte[] next) {
        partial = next;
        if (charge != null) charge.hold(next.length);
    }

    private int length(byte[] bytes, int at) {
        int length = Bytes.i32(bytes, at);
        if (length < 0 || length > handler.maxFrameBytes())
            throw new MalformedException("a frame of " + Integer.toUnsignedString(length) + " bytes is too long");
        return length;
    }

    /** Whether it has been given room for a large frame, which is still arriving. */
    boolean awaitsMuch() {
        return filled > BufferCharge.FREE_BYTES && Bytes.i32(partial, 0) > ReadBudget.READ_BYTES;
    }

    boolean isDropping() {
        return skippingBytes > 0;
    }

    boolean isMidFrame() {
        return filled >= 4 || isDropping();
    }

    /** Gives up a buffer that has not been needed since the last sweep, or that a stalled frame keeps from others. */
    void sweep() {
        boolean isStalled = charge != null && charge.isStalled(receivedBytes);
        if (filled >= 4 && isStalled) dropFrame();
        else if (filled < 4 && (!used || isStalled) && partial.length > 4)
            setBuffer(filled == 0 ? NONE : Arrays.copyOf(partial, 4));
        used = false;
    }

    /** Frames that are still given to it are ignored, and it keeps nothing more. */
    void close() {
        filled = 0;
        skippingBytes = Integer.MAX_VALUE;
        setBuffer(NONE);
    }
}
