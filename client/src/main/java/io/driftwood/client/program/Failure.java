package io.driftwood.client.program;

/**
 * Why a piece of work has ended without a result.
 *
 * @param mayHaveRun whether it is a write that was sent and will now never be answered
 */
public record Failure(Kind kind, String message, boolean mayHaveRun) {
    public enum Kind {
        REFUSED,
        HEAP_FULL,
        CHANNEL_FULL,
        CONFLICT,
        BAD_ARGUMENT,
        WRONG_TYPE,
        FREED,
        NO_TICKET,
        EXPIRED,
        CLOSED,
        /** A node's reply made no sense. */
        BROKEN
    }

    public Failure(Kind kind, String message) {
        this(kind, message, false);
    }

    static Failure refused(String message) {
        return new Failure(Kind.REFUSED, message);
    }

    static Failure badArgument(String message) {
        return new Failure(Kind.BAD_ARGUMENT, message);
    }

    Failure afterSending() {
        return new Failure(kind, message, true);
    }
}
