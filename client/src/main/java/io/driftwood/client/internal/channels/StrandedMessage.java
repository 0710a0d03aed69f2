package io.driftwood.client.internal.channels;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;

/**
 * A message that the program still had when it ended (T2).
 *
 * @param mayBeBack whether a request to put it back had left, and was not answered
 */
public record StrandedMessage(long channel, byte[] image, boolean mayBeBack) {
    /** Whether a successor can give it out: the channel can't have it too, and it points to nothing that may have been collected. */
    boolean outlivesProgram() {
        for (int field = ObjectLayout.refs(Bytes.i64(image, 0)) - 1; field >= 0; field--)
            if (Bytes.i64(image, ObjectLayout.refOffset(field)) != Refs.NULL) return false;
        return !mayBeBack;
    }
}
