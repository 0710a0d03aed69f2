package io.driftwood.client.internal.common;

import io.driftwood.wire.activity.Culprit;
import org.jspecify.annotations.Nullable;

/**
 * Why a piece of work has ended without a result.
 *
 * @param mayHaveRun whether it is a write that was sent and will now never be answered
 */
public record CallFailure(
        Kind kind,
        String message,
        boolean mayHaveRun,
        @Nullable Obstacle obstacle,
        @Nullable Culprit culprit) {
    public enum Kind {
        REFUSED,
        /** A transaction is refused, since it has lost a race and has no time for another. */
        OUTRUN,
        OVERLOADED,
        HEAP_FULL,
        CHANNEL_FULL,
        CONFLICT,
        OUT_OF_BOUNDS,
        BAD_ARGUMENT,
        WRONG_TYPE,
        FREED,
        LOST,
        NO_TICKET,
        LEASE_ENDED,
        EXPIRED,
        /** As EXPIRED, but the cluster has yet to hear of it, so a write may still be on its way. */
        LOOP_FAILED,
        CLOSED,
        VIEW_ENDED,
        /** A node's reply made no sense. */
        BROKEN
    }

    public CallFailure(Kind kind, String message) {
        this(kind, message, false, null, null);
    }

    public CallFailure(Kind kind, String message, boolean mayHaveRun) {
        this(kind, message, mayHaveRun, null, null);
    }

    public CallFailure at(Obstacle met) {
        return new CallFailure(kind, message, mayHaveRun, met, culprit);
    }

    public CallFailure blaming(@Nullable Culprit found) {
        return new CallFailure(kind, message, mayHaveRun, obstacle, found);
    }

    /** The same, for a caller that knows that its work has had no effect. */
    public CallFailure withNoEffect() {
        return new CallFailure(kind, message, false, obstacle, culprit);
    }

    public static CallFailure refused(String message) {
        return new CallFailure(Kind.REFUSED, message);
    }

    public static CallFailure badArgument(String message) {
        return new CallFailure(Kind.BAD_ARGUMENT, message);
    }

    public CallFailure afterSending() {
        return new CallFailure(kind, message, true);
    }
}
