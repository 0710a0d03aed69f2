package io.driftwood.client;

/** A reference names no object. A program never sees this for a handle: it would be a bug in Driftwood. */
public final class FreedException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    public FreedException(String message) {
        super(message);
    }
}
