package io.driftwood.client;

/**
 * The program was silent past its lease, or was evicted. All its scopes and handles are void (T3). The client joins again by
 * itself, so open a new scope. If a write {@link #mayHaveTakenEffect}, read before you repeat it:
 * once this client has read an object, no write from before the expiry can still land on it (T5).
 */
public final class ExpiredException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    public ExpiredException(String message, boolean mayHaveTakenEffect) {
        super(mayHaveTakenEffect ? message + ". This write may have taken effect" : message, mayHaveTakenEffect);
    }
}
