package io.driftwood.client;

/** A reference names no object. Unless it is a {@link LostException}, a program never sees this for a handle: it would be a bug in Driftwood. */
public sealed class FreedException extends DriftwoodException permits LostException {
    private static final long serialVersionUID = 1;

    public FreedException(String message) {
        super(message);
    }
}
