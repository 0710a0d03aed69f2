package io.driftwood.client;

/** An expectation of a batch did not hold, so none of the batch happened. */
public final class ConflictException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    public ConflictException(String message) {
        super(message);
    }
}
