package io.driftwood.client;

/** A handle, a scope or the whole client was used after it had been closed. */
public final class ClosedException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    public ClosedException(String message, boolean mayHaveTakenEffect) {
        super(message, mayHaveTakenEffect);
    }
}
