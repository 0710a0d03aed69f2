package io.driftwood.client.internal.common;

/**
 * Why a piece of work has ended without a result.
 *
 * @param mayHaveRun whether it is a write that was sent and will now never be answered
 */
public record CallFailure(Kind kind, String message, boolean mayHaveRun) {
    public enum Kind {
        REFUSED,
        OVERLOADED,
        HEAP_FULL,
        CHANNEL_FULL,
        CONFLICT,
        BAD_ARGUMENT,
        WRONG_TYPE,
        FREED,
        LOST,
        NO_TICKET,
        LEASE_ENDED,
        EXPIRED,
        CLOSED,
        /** A node's reply made no sense. */
        BROKEN
    }

    public CallFailure(Kind kind, String message) {
        this(kind, message, false);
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
