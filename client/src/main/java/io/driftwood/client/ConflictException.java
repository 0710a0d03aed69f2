package io.driftwood.client;

/** What a transaction had read, or a batch expected, was no longer so. None of it happened. */
public final class ConflictException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    public ConflictException(String message) {
        super(message);
    }

    /** Losing a race is routine, and the loop's stack would say nothing. A blocking call adds its caller's. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
