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
 * @param holder the program that holds what it points to, or held that until it ended; or {@link #NOBODY}
 */
public record StrandedMessage(
        long channel, byte @Nullable [] image, @Nullable SentWrite unanswered, boolean isReported, int holder) {
    static final int NOBODY = 0;

    static StrandedMessage of(long channel, byte[] image, @Nullable SentWrite putBack, int holder) {
        return new StrandedMessage(channel, image, putBack, false, holder);
    }

    static StrandedMessage ofTake(long channel, SentWrite take, boolean isReported) {
        return new StrandedMessage(channel, null, take, isReported, take.program());
    }

    StrandedMessage heldBy(int program) {
        return new StrandedMessage(channel, image, unanswered, isReported, program);
    }

    /** Whether a successor has any chance of getting it back into its channel, or of finding that it is there. */
    public boolean needsSuccessor() {
        return canBeAskedAfter() || outlivesProgram();
    }

    boolean canBeAskedAfter() {
        return unanswered != null && !unanswered.equals(SentWrite.FORGOTTEN);
    }

    /** Whether a successor can give it out: the channel can't have it too, and what it points to is not known to have been let go. */
    boolean outlivesProgram() {
        return unanswered == null && isInHand();
    }

    /** Whether it is known to be a message, and one that a successor could put back if the channel turned out not to have it. */
    public boolean isInHand() {
        if (image == null || SentWrite.FORGOTTEN.equals(unanswered)) return false;
        return holder != NOBODY || !pointsToObjects();
    }

    public boolean pointsToObjects() {
        if (image == null) return false;
        for (int field = ObjectLayout.refs(Bytes.i64(image, 0)) - 1; field >= 0; field--)
            if (Bytes.i64(image, ObjectLayout.refOffset(field)) != Refs.NULL) return true;
        return false;
    }
}
