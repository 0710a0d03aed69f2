package io.driftwood.client;

/** The view server has no such {@link HeapView}, or has it no longer. It will not come back, so begin again with another. */
public final class ViewEndedException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    public ViewEndedException(String message) {
        super(message);
    }
}
