package io.driftwood.client.internal.channels;

import io.driftwood.client.internal.rpc.SentWrite;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import org.jspecify.annotations.Nullable;

/**
 * A message that a program took, or may have, and that it could neither give to a receive nor put back (T2).
 *
 * @param image null if its take was not answered, so that there may be no message at all
 * @param unanswered that take; or if there is an image, the request to put it back; or null if there is no doubt
 * @param isReported whether a receive has been told of that take's doubt
 */
public record StrandedMessage(
        long channel, byte @Nullable [] image, @Nullable SentWrite unanswered, boolean isReported) {
    static StrandedMessage of(long channel, byte[] image, @Nullable SentWrite putBack) {
        return new StrandedMessage(channel, image, putBack, false);
    }

    static StrandedMessage ofTake(long channel, SentWrite take, boolean isReported) {
        return new StrandedMessage(channel, null, take, isReported);
    }

    /** Whether a successor has any chance of getting it back into its channel, or of finding that it is there. */
    public boolean needsSuccessor() {
        return canBeAskedAfter() || outlivesProgram();
    }

    boolean canBeAskedAfter() {
        return unanswered != null && !unanswered.equals(SentWrite.FORGOTTEN);
    }

    /** Whether a successor can give it out: the channel can't have it too, and it points to nothing that may have been collected. */
    boolean outlivesProgram() {
        return unanswered == null && isInHand();
    }

    /** Whether it is known to be a message, and one that a successor could put back if the channel turned out not to have it. */
    public boolean isInHand() {
        if (image == null || SentWrite.FORGOTTEN.equals(unanswered)) return false;
        for (int field = ObjectLayout.refs(Bytes.i64(image, 0)) - 1; field >= 0; field--)
            if (Bytes.i64(image, ObjectLayout.refOffset(field)) != Refs.NULL) return false;
        return true;
    }
}
