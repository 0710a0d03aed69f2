package io.driftwood.client;

/** The program was silent past its lease, or was evicted. All its handles are void; connect again (T3). */
public final class ExpiredException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    public ExpiredException(String message, boolean mayHaveTakenEffect) {
        super(message, mayHaveTakenEffect);
    }
}
